# Scrubbing an authority's logs, and naming their owner

## Problem

The scrub covered the checkpoint log only. One flipped bit in `signing/` of f + 1 running authorities went
unnoticed until a restart of all, which fenced them together and halted the ledger. No log named its writer either:
the consensus library asserts that replayed votes are its own, and a copied signing state was trusted.

## Finding damage

The rejected options were not built or measured.

| Option | Verdict |
|---|---|
| Run the start's recovery periodically | It reads whole 16 MiB segments while votes wait, and takes a truncated tail with a lost `head` for a torn one. |
| Rewrite every log on a timer | It costs fsyncs all the time, and never tells the operator that a disk is failing. |
| Keep a CRC-32 of each synced 256 KiB in memory, and compare 1 MiB a second | Chosen. It finds any change, at 4 MiB/s of reads at most. |

A read through the page cache would verify memory, so the range is evicted first. The repair is each log's existing
compaction, which already writes the needed content from memory to a new segment and removes the older ones.
A crash between the damage and its repair still fences.

## Naming the owner

An owner file in the root would miss a copied subdirectory, so the records carry the index. A foreign log counts as
missing rather than as an error, which makes a peer's copy a valid start for a replacement.

For logs of version 0.1.0 there are two clues: the signers of the journal's votes, and the record for each *peer* in
`retained/`, which also exists when a new epoch has just emptied the journal. The journal is adopted first, and an
unowned signing state only while that adoption is the journal's last record. A crash between the two writes therefore
does not fence, and an unowned `signing/` that is copied in later does.

A pruned mirror's directory is refused. An authority on it would vote and never hold the older history.
