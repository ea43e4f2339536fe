# The simulator

## Problem

The promises depend on orders of events that real runs almost never produce: a write that lands after a seal, a reference
that is delayed across three collector rounds. The production code must run through millions of such orders, and each
failure must replay.

## Design

`sim/world` is virtual time and the peer network, `sim/cluster` runs `NodeCore` and the data layer on them, and `sim/` draws
settings, workload and faults from a seed. The store is the emulator's model.

| Decision | Alternative | Reason |
|---|---|---|
| An oracle folds the store's changes as they are applied, besides the history checker. | The history checker alone. | A client sees a lost commit only if a crash hits the window and a read follows. The oracle fails at the acknowledgement: it found the one bug that lost data in seed 8, with no crash. It shares no fold with the product. |
| Each seed enables a random subset of actions and faults. | All of them in every seed. | With everything on, few operations commit and few rounds end. Not compared by measurement. |
| Pauses, crashes and delays also trigger at store requests and replies. | Only at random times. | The windows that matter lie between a reply and the next request. |
| Each record is compared with a specification's execution of its transaction, on the oracle's previous state. | The history checker alone. | The checker searches each name separately, so it cannot place a `Require` at the instant of its transaction, and it sees no attributes. |
| Clients also load namespaces from the store, and compare everything with the oracle. | Only the public calls. | A receipt that a checkpoint lost shows only if a takeover and a retry of that operation follow. A lost version index fails at seed 2. |
| Seeds run in forked workers, with the current seed in shared memory. | Threads. | A failed `DEED_CHECK` or an endless loop fails one seed and reports it. |
| Timeouts are drawn too, down to 1 ms. | Default timeouts. | Timeouts must never decide what is true. A short `claim_timeout` exposed a livelock. |

After the faults end, every operation must settle, every node must commit and list, all data must read back, and fsck must
agree with the index in 15% of the seeds. Then every namespace is dropped, and all garbage must go.

## What made it blind

Counters showed three paths that no seed reached, because a constant assumed production sizes: checkpoint deltas, checkpoints
built on a worker, and repacking. Each constant is now a tuning value. Repacking then ran in 5 of 1,500 seeds, and in 126 of
3,000 once the workload had transactions of several puts.

Temporary one-line mutants measured the rest. Each ran on seeds 1 to 4,000, until its third failure.

| Mutant | Seeds per failure |
|---|---|
| A 412 is a conflict; holds are not logged | under 10 |
| A continued segment is acknowledged; the cut is one round early; the binding is not reread (S11) | about 20 |
| Any id in the history counts as the own one; no floor check after a walk; a read ignores unproven edits | about 50 |
| A blob is condemned one round early | about 400 |
| A read has no head proof; a brief reference does not count | about 700 |
| A hold survives its log; a hold accepts a stale pin | 2,000 to 4,000 |
| The leader ignores a stale pin | none in 4,000 at first; about 400 with the collector focus |
| A remote copy takes no pin; a hold is renewed without a head proof; deduplication uses an old index; a load skips its early check for pruned terms | none in 4,000 |
| A history overflow is a conflict | none; equivalent, because `UpdateRegister` rereads in both cases |

The collector focus is 15% of the seeds: rounds of about 100 ms, no retention, mostly blobs, and long delays of peer messages
other than pings. Hedged reads defeat the delay of a single GET, and a delayed ping ends the call that it watches, so delays
alone rarely hold a reference back for three rounds. [mutation-check.md](mutation-check.md) has the later faults that catch
the survivors, except the skipped early check, which has no mutant there.

## Slow steps, and the rest of the API

A yield (a sleep of zero) took no virtual time, so no timer or reply could fall between two steps of a large append, a scan or a
load. In half of the processes, a drawn share of the yields, and of the two halves of each worker job, now takes up to 1 s. The
mean stays below 25 ms, so that collector rounds still end. `checkpoint_within_record` had survived 100,000 seeds, and now fails at
seed 294 with no delay of its own.

The workload gained what the S3 gateway uses: `Require`, attributes, overwriting clones and concatenations, `ignore_missing`, drops
of a prefix, delimiters, and derived ids whose timestamp changes with each try. It also commits without an id.

| Finding | How |
|---|---|
| An abort of a derived id could refuse a committed operation. | Writing the workload: the abort had no way to state the first try's time. |
| A late seal in a collected slot made reads of data fail with `corrupt`. | Seed 20970, the only failure in the first 30,000. The million seeds below had missed it. |

[bugs.md](bugs.md) has both. The mutant that replaces an id after a retry survived 6,000 seeds at first, because the receipt must expire within
one call. It fails at seed 305 now that such calls have long timeouts, and are frequent in the seeds with a short retention.

`read_within_record` survived 3,000 seeds with slow yields alone, since a listing must arrive between two steps. So 3% of the seeds now
have only slow steps, changes of one or two parts, and many listings. `sealer_ignores_floor` survived 12,000 once false seals had become
rarer. A new fault seals a log from an old view, and checks where the sealer believes that the log ends: seed 82.

Seeds ran on the main branch while the fast paths landed. One in 40,000 found the late seal again, after a merge had dropped
its fix. One exceeded the CPU limit with checkpoint objects of a few bytes. At commit `f49eb59`, seeds 1,100,001 to 1,160,000 pass and reach
every probe; the rarest are `repack.stale_pins` (1 seed), `node.late_bindings_adopted` (2) and `fsck.collected_parts` (3). About one seed
in 6,000 takes more than 6 s of CPU on a loaded machine, and the slowest of four such seeds took 13 s.

## Cost

Without the collector a seed took 16 ms of CPU, and with it 30 ms. `malloc` and `free` were 30% of the first profile, so
`deed-sim` links mimalloc. The rest is flat: the store model takes about 10%, and the history checker 3%. A third of the time
goes to the final wait for the collector. With the repacker and fsck, `deed-sim --seeds 500000..535000 --jobs 12` took 27 ms of
CPU per seed on a shared 32-core machine. Extrapolated, 1,000,000 seeds take 14 minutes on 32 cores.

That run left five counters at zero. `data.missing_objects` and `gc.stops` need a damaged pool, so a seed now fails if they
are not zero. `fsck.collected_parts`, `repack.failed_reads` and `repack.stale_pins` need a background read or upload that
spans several rounds. Random delays did not reach them in 8,000 focused seeds, because a hedged read passes a delayed one.
Stalling all of a node's bulk reads together did: 3, 4 and 1 of 4,000 focused seeds.

## A million seeds

Commit `6b5cc79`, seeds 10,000,001 to 11,000,000, on 40 machines of 8 cores in under 4 minutes: no failure in 7,702 virtual
hours. All 107 probes were reached. The rarest were `repack.stale_pins` (8 seeds), `fsck.collected_parts` (17),
`repack.failed_reads` (20) and `node.late_bindings_adopted` (31).

For 0.2, with slow steps and the larger workload, it took three runs. [bugs.md](bugs.md) has each failure.

| Commit | Seeds | Failures |
|---|---|---|
| `cb41b10` | 360,000 from 20,000,001 | 2, both of liveness checks |
| `ddfcfed` | 1,000,008 from 21,000,001 | 3: one bug, and two of liveness checks |
| `68c6e84` | 1,000,008 from 23,000,001, 7,875 virtual hours | No violation. 4 seeds exceeded the CPU limit inside the garbage check, and pass at `a082bab`, which changes only that check's speed. |

The check of the final commits was tightened after the last run, and has passed 40,000 seeds since.
The last run reached all 129 probes. The rarest were `repack.stale_pins` (14 seeds) and `node.late_bindings_adopted` (22).

## Seeds before the release of 0.5.0

Each failing seed was replayed on the commit where it failed, without and with its fix.

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| 5868c0e5 | 50,000 from 910,000,001 | 2 | Oracle: [former runs expire](bugs/listing_oracle_ignores_former_runs.md) |
| | | 1 | Oracle: [an erasure behind a backlog](bugs/erasure_oracle_ignores_backlog.md) |
| | | 1 | Product: [limited zonal deletes fail an erasure](bugs/limited_zonal_deletes_fail_erasure.md) |
| | | 1 | Product: [an abandoned shard blocks all erasures](bugs/shard_bound_during_unloading_blocks_erasure.md) |
| 5868c0e5 | 30,000 with `--damage`, from 920,000,001 | 5 | Product: [a repair misses a loss that one mirror shows](bugs/repair_misses_loss_in_one_mirror.md) |
| | | 1 | Product: [a repair fails on the shadows of lost runs](bugs/repair_fails_on_shadows_of_lost_runs.md) |
| 34b82957 | 8,127 from 930,000,001, of 10,000 planned | 1 | Product: [a node aborts in a takeover](bugs/takeover_aborts_without_zonal_description.md) |

The older seeds [6081998](bugs/short_garbage_lists_delay_erasure.md) and [6098639](bugs/fast_clock_wakes_idle_shards_in_every_pass.md) fail at 3e158511, and pass there with their recorded fixes.

## Not covered

Damaged or lost objects, permanent store errors, a derived id whose timestamp falls between tries, a concatenation onto one of its
sources, a snapshot in a larger transaction, and everything above `NodeCore`. At first any clock jump ended the check of how long
a replaced version stays resolvable, which hid a bug that the independent check found. It now holds for every clock error.
A pause or a crash falls between two batches of resumed Tasks, not inside one.
