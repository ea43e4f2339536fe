# One version gate

## Problem

Version 0.4.0 changed the protocol and kept format 3, so each feature detected peers of 0.3.0 by itself. Twenty-nine of the 325 bug reports of that time involved
old versions or upgrades. The upgrade to format 3 also listed every segment and wrote one marker for each namespace, so its time grew with the data.

## Decision

One number covers the stored objects, the peer messages and the rules (S105, S106). Every release already refuses an object whose trailer has a later version. So
rewriting the few registers that each writer and collector needs, and sealing the logs, fences them all. Bindings are not rewritten: a table changes only in a new term,
whose binding has the new version, so an old reader sees the current state or an error.

This removes the separate peer protocol version with its negotiation, the greeting on every connection with the transport's connection ids, and the detection of leaders
of 0.3.0 in pool views.

| Option | Result |
|---|---|
| A minimum protocol version in each register, beside the trailer's version | Rejected without a build. Releases up to 0.4.0 ignore a new field, so the trailer is needed anyway. |
| Rewrite every binding | Rejected without a build. It takes one write for each namespace, and prevents only that an old process binds a sealed log, which S10 already tolerates. |
| Fence the heads, and seal nothing | A segment that an old writer sends later takes effect at the next takeover, although it is never acknowledged. |
| Every starting node runs the whole upgrade, as in 0.3 | By calculation, 300 nodes would read 300 logs of 90 segments each, which is 8 million GETs. Now the writer of `gc/state` does it, and the others wait. |
| Any command upgrades the pool, as in 0.3 | A command on a machine that reaches no peer address would fence a running fleet. It now requires that no old server has an open log. |

A later release that wants a rolling upgrade can run with the pool's version, which is a parameter of `PoolGuard`, until all members have it. A process of 0.5 stops with
`unsupported_format` at the first register of a later version, instead of retrying without end.

## Measurements

`bench/operations/measure_upgrade.py` ran all nodes and the emulator's `s3` model on one shared 32-core machine. Each row is one run, from 0.4.0.

| 300 nodes of 0.4.0, with 90 segments each | First node ready | Last node ready |
|---|---|---|
| Stopped with SIGTERM; 300 tables | 4.8 s | 12.8 s |
| Killed; 300 tables | 14.6 s | 25.9 s |
| The same, at a load average of 156 | 15.3 s | 35.8 s |
| Killed; 9,000 tables | 12.7 s | 22.7 s |

The target was 30 s, and the run at a load average of 156, on a later commit, missed it. The upgrade itself ends before the first node is ready. Otherwise the load average was 35 to 114, partly from other work. Ten killed nodes were ready after 2.8 s. In each run, exactly one node ran the upgrade.

## Wrong guesses

- The first version left a damaged log of format 3 to the repair, since its writer acknowledges nothing. A paused node of 0.4.0 with a corrupt head then added a
  segment after the upgrade, and the repair gave it effect. `test_damaged_pool_is_upgraded_and_repaired` found that. Such a log now gets seals after its last listed slot.
  A write that was in flight can still fill a gap before them.
- With two lost zonal buckets, the upgrade cannot seal, and has already fenced the old release that could repair the pool. So `deed zonal` and the step of the
  repair that abandons a set may write once the upgrade has started.
- The type `CONDITIONAL_DROP` looked like code for old peers, but the digests in stored receipts include it.
- The earlier sample pools came from builds between the releases. They are replaced by samples from the programs of the four releases.
