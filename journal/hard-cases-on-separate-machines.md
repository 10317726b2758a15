# The hard cases on separate machines

All runs used shared AMD EPYC virtual machines, whose network tunnel runs on their own cores and whose speed varies by up to a factor of 2. Each figure is from one run, in which the harness checked every answer.

## A true zone outage

**The question.** So far the herd's own authorities stayed up, and its mirrors were honest. What happens when six authorities return with it, so that the zone has no source and the committee no margin,
while a fifth of all mirrors attack? The simulator predicts 1.46 times the floor. One machine cannot carry 100 links of 1 Gbit/s, and its scaled-down runs do not show what a busy host does to timeouts.
`scenarios/scale/zone-outage-200.toml` is the smallest form with a tail: 192 machines with 576 cores. Profiles of the slowest machines should also show where a mirror that is short of CPU spends its time.
