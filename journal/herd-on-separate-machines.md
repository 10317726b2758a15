# The herd on separate machines, with the rebuilt data path

## The question

On one machine, a herd of eight shares one kernel, one disk and a proxy, and its stolen CPU time is emulated. That cannot show:

1. Does the long tail shrink when each returning mirror has its own three virtual cores, a tunnelled 1 Gbit/s link and a busy host?
2. Does the wire encoding's 12% reach the median, or does the cost of decoding take it back there?
3. Are we ahead of libtorrent on the same machines?

The smallest cluster that answers them has `scenarios/scale/herd-200.toml`: 100 returning mirrors, since a tail needs enough machines to include slow ones,
and the full load and backlog, since the time limit and the memory budgets depend on them. That is 192 machines with 576 cores.
