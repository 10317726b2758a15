# The peak on separate machines

## The committee alone

**The question.** Can 40 authorities on 1 Gbit/s links save 150,000 updates/s, and if not, what stops them? Each checks every signature, so the committee needs over
130 cores at that rate, and one machine cannot show it. The feed is being replaced, so this run leaves it out: the load of `scenarios/scale/ramp-105.toml`, with one mirror.
That is 46 machines of 8 cores.

## With stripes

**The question.** Do stripes keep 60 mirrors current at 100,000 and 150,000 updates/s on real 1 Gbit/s links, also while mirrors and authorities fail, and do the authorities still
stall together? The simulator has no TCP, and one machine cannot hold this committee. `ramp-105.toml` and `peak-105.toml` run one after the other on the same 105 machines with 600 cores.
