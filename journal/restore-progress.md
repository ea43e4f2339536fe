# The progress of restores

## The problem

A restore takes many transactions, beside writers that merge its parts. The target alone cannot tell "never restored" from "restored and merged", so
the progress must be stored. Version 0.4.0 had five kinds of records for it: the last name for each revision and prefix, the revision of a `before`, a mark on a superseded record, a
marker for each call, and one for each target. Each had a condition of its own, and most applied only to the first transaction. Each was added for one bug, and a
triage found five more in the gaps between them. It also guessed a drop from an empty target, which was wrong in both directions.

## The design

A target has one record: a guard, and one run for each call. One listing reads it at one instant. A call registers its run, which replaces the guard. Every
transaction then requires the versions of the guard and of the unfinished runs that may overlap it (S90). So every decision is a function of the current runs, in the last transaction as in the first.

| Question | Answer |
|---|---|
| Is this a retry, or the reuse of a key? | A run has the key, with this state or with another |
| Which revision did this `before` select? | That of a run with the same selector |
| Was this name restored before, with any prefix? | It is in the range of a run of the same state, and no later run restarts it |
| Was it merged or dropped since? | The drop history of the target's shards, from the positions in that run (S101) |
| Has another state entered the target? | A run of another state has advanced, so check the target again (S102) |

Runs and drop histories have the size and a digest of each name and prefix, so no name outlasts an erasure. A request hashes the names of its page to locate
them. It searches the listing only for the bound of an unfinished run with another range, or after a lost reply.

## Rejected options

| Option | Why not |
|---|---|
| Refuse a restore while another into its target is unfinished | An abandoned restore would block the target, and concurrent undos of two partitions work in 0.4.0. |
| Let every transaction replace the guard, without a registration | This was built first, on the wrong guess that random delays would make the turns cheap. See the table below. |
| One list of ranges in one attribute | A thousand partitions that are restored one at a time exceed the 16 KiB of attributes. |
| The set of restored source versions | It needs no ranges, but keeps about 3 bytes for each restored part for good. |
| Let a drop remove the record in its transaction | Every drop would take two phases, and have `.deed-restore` as its home. |
| Find drops among the views of their undo | A permanent drop has none, and an erasure ends the others. A transaction in flight would also commit after the drop. |
| Require an earlier restored part in each transaction | Merges remove that part too, and a drop of another prefix does not. |
| A counter of drops without prefixes | The hourly drop of an old partition would end an undo, whose restart then brings merged parts back. |
| Forget the dropped ranges, and bind them again | The retry of a request without a key would undo a later drop. |
| Remove the runs of expired states | The state before the drop of a prefix looks expired to a listing without that prefix, which a run does not store. Runs stay, as the records did. |

## Records of 0.4.0

They are only read. Their names are digests that include the prefix, so a restore hashes every distinct prefix of the absent names of a page, on a worker. That
version kept no history of drops, so a processed name that is absent fails the restore, even if it was merged. At first this missed the names before the
`start_after` of a continued call, which a model-run test showed. Such a request now checks them too.

## Costs

The rules are fewer, but the code is not smaller. The files of restores in `src/service` grew from 892 to about 1,600 lines, of which 160 read the records of 0.4.0. The drop
history adds about 150 lines to the catalog. Most of the growth locates ranges by digests, and shares progress between prefixes.

These are the seconds of undos through HTTP, with two nodes on the `s3` model. Each is one run, or three for one part, on 32 cores with a load average of about 55.

| Case | 0.4.0 | Every transaction replaces the guard | With registration |
|---|---|---|---|
| One part | 0.8 to 0.9 | 0.6 | 0.7 to 0.9 |
| 20,000 parts | 14.7 | 15.7 | 14.9 |
| The same twice, at the same time | 16.3 | 18.5 | 12.0 |
| 4 prefixes of 100 parts at the same time | 1.0 | 3.7 | 1.1 |
| 20 such prefixes | 1.2 | 26.5 | 1.0 |
| 50 such prefixes | 1.5 | 40.5, and some got 503 | 1.8 |

The first check of the simulator reported a restore after a drop in seed 792, which had no drop. A merge that spans two changes leaves the oracle's target empty in between. The check
now recognizes merged parts by their names.
