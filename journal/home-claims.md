# No id claim in the home

## Problem

On the fleet the shared table had 10% of the publishes and 50 to 88% of the slowest 1%, with a median of 263 ms against 132 in other tables. It is split, so a plain id first logged a
[claim](bugs/known_9_reused_id_commits_twice.md) in the shard that the id selected, and then its record in the shard of its name. The claim only detected a caller's mistake: one id for two requests.

## Options

| Option | Result |
|---|---|
| Keep the claim, and tell users to [align their ids](operation-ids.md) | The state of 0.6.0. Stock clients send plain UUIDs, and each client needed the table's delimiter. |
| Grant claims before they are durable | Release 0.5. It [lost claims](claim-lease.md), and needed leases, witnesses and [fences](fence-storms.md). |
| Key each receipt by the id and the first name, and require that name in waits and aborts | It breaks every caller of a wait, and the stored receipts. |
| Drop all claims | An abort in the source of a rename would answer `aborted` for a rename that commits. |
| **Drop only the claim in the home, and accept the first name** | Chosen. A reuse is an error wherever one shard sees both uses. Otherwise they are two operations. |

## Design

- **A claim in another namespace moved to the shard of the first name.** In the shard of the id, an operation with home `t` and one that only claims `t` could both exist with one first name, and a
  wait could not tell them apart. Now each pair of an id and a first name has one receipt in a namespace, and an id selects no shard at all. The price is that an id can have claims with
  different homes. An abort without a first name could follow only one of them, so it fails instead.
- **A receipt stores 32 bits of a hash of its first name**, which costs 6 bytes. Asking only the shard of the name would need no storage, but a wait would then report the other operation
  whenever both share a shard, so its answer would depend on the number of shards.
- **An abort with a first name still asks all shards.** A wrong name must not turn a commit into `aborted`. If another shard has executed the id, the name is wrong or the id was reused, and the
  error `operation_id_reused` is true of both.
- **A wait stays unresolved** while the shard of its name has no receipt, whatever other shards have. The first draft of the ranks reported a reuse there, which is the mutant `other_shard_rejects_operation`.
- **Aligned ids stay** for the check of their home (S111). Their last 16 bits select nothing, so the clients no longer learn delimiters.

Deleted: the claim lease, the id fence and its cache, the stages of a claim by generation, the claims' term in the split policy, and the delimiter caches of the library and the Python client.

## Effect on other features

| Feature | Effect |
|---|---|
| Splits and joins | None. An id with any receipt keeps its generation (S45), and an id without one has done nothing. So a leader also accepts an operation from a caller with an older map, which the claim forbade. |
| Takeovers, unloading | None. A claim is an ordinary receipt, and is granted only once it is in effect. |
| Drops and undos | Two drops may share an id, which names the view of an undo. The shards' views were grouped by id alone, and could have mixed two drops; they are now grouped by id and prefixes. Of two drops with equal ids and prefixes, `--before` finds the first. |
| Erasures | The planner took a part with the operation's id for one that it had just bound, and skipped its erased epochs. It now asks the draft. A staged upload looks up its outcome with the first name. |
| Renames of tables, views, backups, repairs | None. They relate shares by try id. The version of the properties includes the digest. |
| Restores | Their key is claimed under the empty first name, so an operation in another shard may share it. No abort reports such a key as `aborted`. |
| The gateway | None. Derived ids have their receipts in shard 0, which sees every use, so it states no first name. |
| Receipts of 0.6.0 | They have no hash. One outside the shard of the stated name is another operation's, a claim in any shard is followed, and a claim in the home counts like an abort (S140). |
| Expired receipts | Live parts show only the id, so such an outcome is not compared with the first name. |

## Figures

All are simulated, with seed 1, as p50 / p99 in ms. The later runs also have the commit witness, which alone lowers every publish. So this change's own gain is the distance between the shared table and the others.

```sh
deed-load-sim healthy --nodes 100 --machines 10 --shared-links --link-mib 150 --shared-fraction 0.3 \
    --warmup 12 --ramp 5 --duration 6 --cold-start --settle-timeout 2
deed-load-sim healthy --nodes 300 --shared-links --link-mib 150 --warmup 12 --ramp 5 --duration 5 --cold-start --settle-timeout 2
```

| Run | The shared table | Other tables | Merge p99 |
|---|---|---|---|
| 100 nodes, 0.6.0 | 230 / 397 | 115 / 229 | 1,034 |
| 100 nodes, without the claim | 97 / 211 | 93 / 202 | 700 |
| 300 nodes, without the claim | 93 / 189 | 89 / 190 | 581 |

| `one_table`, on 18 shards | Publish | Merge | $ per million parts |
|---|---|---|---|
| 0.6.0 | 183 / 282 | 513 / 857 | 1.99 |
| Without the claim | 74 / 142 | 320 / 601 | 1.32 |
| Also with `--partitions 64 --properties 1` | 82 / 169 | 124 / 264 | 0.99 |

A publish also no longer waits for a failed shard that only its id selected: `other_shard_p99_ratio` now meets 1.2 in both scenarios that missed it.

## What a merge still waits for

A merge without a shard key is a pack or a temporary publish, a read if it renames, and three writes, two of which wait for the slowest of several logs. On 100 nodes, the counters showed no lock conflict and no aborted
try, so only fewer writes can shorten it. [combined-prepare.md](combined-prepare.md) explains why the wait for the resolutions stays. Writing the decision together with the intents would save one write, but needs a
recovery that asks all shards, and was not built. The simulated p99 has been about 20% too low on 300 nodes, so the real fleet may miss 600 ms.

A shard key removes two of the writes, so the manual and the examples now set one. A default delimiter was rejected: it would put all names of a table like `data/...` into one shard.

A merge that stated a sequence still involved every shard, so that none would assign that sequence later. The sequence of a part that it removes has been assigned already, so its shard now commits alone (S221).
This changes nothing for splits, copies, undos or repairs, since the set of sequences in the table only shrinks. A merge across shards still involves all, because its home chooses the shares before it has read the sources.
