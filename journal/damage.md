# Damage

## Problem

0.2.0 took a missing object for a new one. Without `gc/state`, the collector restarted at round 1 and deleted live blobs.
Without a binding, or with an older one, a table loaded as empty and a name got two owners. A new part was committed
against a blob that fsck had reported as lost. One truncated checkpoint lost ten tables at a graceful restart, although
the leader had them in memory.

## Design

Checksums cannot show that an object is missing or old, so each kind needs evidence in another object. Most existed:
the cut, proven positions, seals, and the rounds in collector keys. Two pieces are new.

- A *registration* for each log shows that a member shard is outdated or a head is missing. It costs one PUT when a log opens,
  and a LIST in each round. It also carries a copy of `pool`.
- The marker of a binding holds the newest checkpointed term. It costs a read and a write for each takeover, after the
  takeover has ended. A load reads it only if the last term has ended or has no checkpoint, since only then can a later term exist.

Writing the marker before a new term serves would close the window of about 3 s after a takeover, but adds a round trip to
every failover. It was not built.

Damaged blobs are listed in `gc/state`, which every node polls anyway, so an upload pays nothing while the list is empty.
Verifying every reused blob would cost a whole read for each duplicate. That is only the fallback for a full list.

A repair never edits a damaged log. It asks the writer for a full checkpoint, or else replays what is intact into a new
term of a new log. Then it retires the old log and rebuilds the index. So loaders need no code for repaired logs.

## What the simulator found

The first version passed 149 of 150 seeds of the damage scenario, and failed 20 of the first 2,151 in a longer run.

| Fault | Fix |
|---|---|
| A blob that lacked only its trailer was listed as lost, so `--discard-lost` removed readable parts. | A kind of problem of its own. The repair appends a trailer. |
| Before the first round, fsck skipped the older checkpoints, so it passed while the collector was blocked. | It traces from the empty cut. |
| A dry run promised a replay from condemned segments, and the collector deleted them before the repair. | An unreadable namespace stops the collector. |
| A dry run omitted the lost parts of an unreadable namespace. | It checks the objects of the salvaged state. |
| Confirming a head of 6 bytes as corrupt took 12 reads and about 5 s of backoff, so callers got a timeout. | Those reads are at most 50 ms apart. |

Reading the code found two more. After a discard, an abort could refuse a committed operation whose receipt was lost, so a
discard now raises the horizon. Only the first piece of a snapshot holds the version index, so it is now derived from the parts.

Two failures were the scenario's own: a running node overwrote the damaged register before fsck read it, and a rollback
of `gc/state` restored a pause.

A mutant that takes a missing head for a new log survived a short run, and was dropped. The probable reason is that the cut or a seal
shows the same damage, and that without a cut no segment has been deleted yet. `LogEvidenceTest` catches it now.

## Not built

A lost receipt run cannot be discarded. Dropping it is safe only with a horizon above its ids, which gives the same
`unresolved` outcomes as keeping it until it expires.
