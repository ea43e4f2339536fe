# One operation id commits in two namespaces that share no operation (open for plain UUIDs)

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471. It is what [claims](operation_id_reused_in_other_namespace.md) leave of that bug.

**How it shows.** The id of a publish in one namespace also commits a publish in another, instead of giving 422. An abort in a namespace that the operation does not mutate answers `refused`.
That answer holds for the operations of that namespace only.

**Attempt.** Two operations in disjoint namespaces have different leaders and logs. For only one to commit, each must pass a shard that the id alone selects. A prototype claimed
every id in one of 16 pool-wide namespaces. The reuse then got 422. It did not route aborts there. It also showed this:

- A token that could write only `a.` published with an id. A publish with that id in `b.t`, by another token, then got 422. It commits in 0.3.0.
- In the load simulator's `healthy`, the publish p50 rose from 80 to 145 ms, the p99 from 140 to 220 ms, and the cost from $0.87 to $1.54 per million parts.

**Why no fix keeps the other promises.** The first result follows from any fix. If at most one use of an id commits, then the first use stops the second, and an abort that truthfully
answers `refused` for the whole pool stops every use. So a token for one prefix could stop operations outside it, against SEC3, as in
[a bug that was fixed](restore_key_blocks_operation_in_readable_namespace.md). Ids cannot be scoped by token instead, because a retry may have a rotated token, or none in the library.
S13 of 0.3.0 also identifies an operation by its id and its home, and its manual defines a wait only in the home. So a program of 0.3.0 may use one id in two tables, and any fix rejects it.

**Second attempt, for 0.6.0.** A prototype added one of 16 pool-wide namespaces to the id claims of every plain id that is not derived. With seed 1 of `deed-load-sim`, `healthy` then had a publish p50 of 192 ms and a p99 of 274 ms,
and missed five targets that it had met. `brownout` missed two, and `killed_leader` and `paused_leader` none. Seven of 62 tests of ids and receipts failed, for reasons that were not traced. That cost would be acceptable.
The prototype was not completed, and nothing shows that it cannot be. It still needs these parts:

- An abort must take that claim too, and must neither report nor stop the operation of a home that its token cannot use.
- The operations of earlier releases have no such claim, so an abort in an upgraded pool must search all namespaces.
- Listings, backups and erasures must treat these namespaces as internal.
- The manual's promise that two operations with one plain id and no common namespace are independent must be withdrawn, with an upgrade step. Derived ids need a decision of their own, since one key may serve several tables.

**Rejected.** An error for an abort in an unrelated namespace. That request is identical to the abort of an operation that is still on its way to this namespace, which must be `refused` (OUT3).

**Why a plain id needs a second write.** Take two uses of one plain id in namespaces with different leaders. The first is acknowledged after one write, to its own leader's log, and all
processes then stop. The id says nothing about that log. So the second use must either read every log of the pool, or each use must also write to a key that the id selects. The abort of
an id in namespace N has the same limit: its request and N's state are identical whether the operation is on its way to N or has committed elsewhere.

**Fix (S111).** An [aligned id](../operation-ids.md) contains a hash of its home, and all clients create such ids by default. Another home answers 400 and writes nothing. For a plain id,
the refusal of an abort now states what it proves, and names no home. It used to name the namespace of the request, so two outcomes of one operation could differ in that field.

**Tests.** `IdClaimTest.AnAlignedIdIsRejectedInAnotherHomeWithoutAWrite`, `AnAlignedIdIsAbortedOnlyInItsHome` and `AnAbortBeforeTheClaimsReportsNoHome`. The script for plain ids is
`tests/reproductions/operation_id_reused_in_unrelated_namespace.py`, which is expected to fail.

## A failed attempt: id records

Commits 6b901b6e to 4e7d4274 built the second write, and were reverted. The first use of a plain id created an object under a key that the id selects, with the digests of its namespaces. The script then passed, and so did
5,893 races of the model-run tester `client_interfaces`. But no two operations can share that PUT, so every limit of the store on writes became a limit on commits:

| Case | Without records | With them |
|---|---|---|
| [A store that admits 100 PUTs a second](plain_ids_collapse_commits_on_throttled_store.md) | 497 commits a second | 70, and 21 as bulk traffic |
| `test_promises_hold_when_replies_are_lost`, 30 publishes a second | Passes, with a publish p50 of 0.3 s on MinIO | Failed in 3 of 4 runs. A further run on MinIO had a publish p50 of 67 s. |
| The slowest publish of an `every-fault` run on 12 nodes | 18 s | 53 s |
| Publish p50 of `deed bench --nodes 4` | 103 ms with aligned ids | 169 ms |

As control traffic, the records delayed bindings and heads. As bulk traffic, they waited behind slow reads. They also let a token that knows an id stop that operation outside its scope, and did not cover derived ids.
Those failures hit correct clients after an ordinary fault, whereas this bug needs a client that reuses an id or aborts it in the wrong table.

A fix must therefore batch its second writes in a log. Claims in 16 pool-wide namespaces do that. Two prototypes raised the publish p50 from 80 to 145 and 192 ms, and failed 7 of 62 tests of ids for reasons that were not traced.
