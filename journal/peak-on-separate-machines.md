# The peak on separate machines

## The committee alone

**The question.** Can 40 authorities on 1 Gbit/s links save 150,000 updates/s, and if not, what stops them? Each checks every signature, so the committee needs over
130 cores at that rate, and one machine cannot show it. The feed is being replaced, so this run leaves it out: the load of `scenarios/scale/ramp-105.toml`, with one mirror.
That is 46 machines of 8 cores.
