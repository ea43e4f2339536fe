# Unloading idle namespaces

## Problem

A namespace that was ever written stayed with a leader for ever: in its memory, in the metadata of each checkpoint, and
in each handover. The collector's node adopted all namespaces of dead servers.

## Roofline

An idle namespace must cost its former leader nothing, so its state must be reachable from its own keys. Unloading needs at
least one PUT, a linearizable read one GET, and the first write one PUT for the binding and one for the segment.

## Designs

| Design | Result |
|---|---|
| The binding names a snapshot object that the collector counts | Rejected on paper. The reference must be released exactly once by whichever later term first has a checkpoint, and a snapshot that shares a pack with others keeps their removed names. The index, fsck and repair would each need a new case. |
| The state is in the binding | Rejected on paper. Every route lookup would carry up to 16 MiB until the successor's first checkpoint, and a damaged binding would no longer be repairable. |
| The state is in the marker, and the binding flags its last term as unloaded | Rejected before it ran. A takeover binds if the term that it loaded is still the last, so it would not notice that the log has forgotten that term. |
| The state is in the marker, and the binding gets a further term without a log | Chosen. S11 and the collector are unchanged. The marker is already raised before predecessors are dropped, and that write also removes the snapshot. |

Three duties of a leader needed another owner:

- **Erasure and repacking.** The leader moves the small files into packs that the namespace fills, before the release.
  Erasure would make the same copy within a day. After it, no removal elsewhere can leave garbage in those objects.
- **Receipts.** Waiting for their expiry would keep a namespace for 24 hours. Instead its entry in `unloaded/` has a wake time.
- **fsck** found every namespace through some log, and so tolerated a LIST that omits keys. A rebuilt index that missed an
  unloaded namespace would delete its data. The same directory closes that gap.

A leader also kept one entry for each released term, to tell a release from a late binding. It now forgets the entry, and
refuses a late adoption whose load is older than the newest forgotten release.

## Limits

Unloading costs 3 PUTs and about 6 GETs for a namespace with small files, by the code. A state above 16 MiB stays loaded,
because a register is read and written whole. A namespace that was active within the retention period is still handed over.

## Measurements

`bench/operations/measure_volume.py idle 100000`, on real processes with the `express` model, `--gc-retention 5`, and a load
average of about 70 on 32 cores. One run each. Half of the namespaces are dropped.

| | Before | After |
|---|---|---|
| Led namespaces | 100,001 | 1 |
| Resident memory; its peak while they are written | 405; 412 MiB | 51; 126 MiB |
| Metadata of a checkpoint | 4,432,978 bytes | 280 bytes |
| Exit on SIGTERM | 13.8 s | 0.25 s |
| Median first and later resolve | 5; 6 ms | 12; 4 ms |
| Median first and later publish | 9; 10 ms | 28; 9 ms |

The remaining memory was not profiled. The node has bounded caches of routes and of register revisions, and the allocator keeps some.

The 15 mutants of S36 to S38 are all caught. `marker_term_ignored` is the hardest: its first failing seeds were near 4,200.
