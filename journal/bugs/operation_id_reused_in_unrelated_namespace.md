# One operation id committed in two namespaces that share no operation

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471. It is what [claims](operation_id_reused_in_other_namespace.md) leave of that bug.

**How it showed.** The id of a publish in one namespace also committed a publish in another, instead of giving 422. An abort in a namespace that the operation does not mutate answered `refused`.

**Cause.** Two operations in disjoint namespaces have different leaders and logs, and nothing else knew their id.

**Why a plain id needs a second write.** Take two uses of one plain id in namespaces with different leaders. The first is acknowledged after one write, to its own leader's log, and all
processes then stop. The id says nothing about that log. So the second use must either read every log of the pool, or each use must also write to a key that the id selects. The abort of
an id in namespace N has the same limit: its request and N's state are identical whether the operation is on its way to N or has committed elsewhere.

**First fix (S111).** An [aligned id](../operation-ids.md) contains a hash of its home, and all clients create such ids by default. Another home answers 400 and writes nothing. For a plain id,
the refusal of an abort now states what it proves, and names no home. It used to name the namespace of the request, so two outcomes of one operation could differ in that field.

**Second fix (S215).** The first use of a client's plain id creates an *id record* in the store, with the digests of the operation's namespaces, or with none if it is an abort. An operation with other namespaces
gets 422, or is aborted. An abort in another namespace gets 400. So all operations that pass share their namespaces, in which the claims decide. The record has no digest of the mutations, which leaves all
answers within one table as they were. An operation that already has a receipt keeps it, whatever the record says. The collector deletes the records after `receipt-retention`.

| Option | Verdict |
|---|---|
| A claim in one of 16 pool-wide namespaces | Two prototypes. In the load simulator's `healthy`, the publish p50 rose from 80 to 145 ms, and in 0.6.0 to 192 ms. Seven of 62 tests of ids failed, for reasons that were not traced. It shares PUTs, but each publish depends on a second leader, and listings, backups and erasures need exceptions. |
| An error for every abort in an unrelated namespace | Rejected. That request is identical to the abort of an operation that is still on its way to this namespace, which must be `refused` (OUT3). |
| A record with only the home | Rejected. An abort in another namespace of the transaction would get 400 until the claim arrives there. |

**Costs.**

- Each such operation or abort takes one more PUT in sequence, which no other operation shares, also with zonal logs. A retry takes a PUT and a GET. In `deed bench --nodes 4 --duration 12 --warmup 4` on a busy machine, the publish p50 was 169 ms with plain ids and 103 ms with aligned ones.
- A token that knows an id before its first use can stop that operation, even outside its scope. Any fix has this cost: if at most one use commits, then the first stops the second. Ids cannot be scoped by token, because a retry may have a rotated token, or none in the library.
- Earlier releases permitted one plain id in two tables. The changelog has the upgrade step.
- `deed bench` now sends aligned ids, as the clients do. The fault runs keep their plain ones. The load simulator calls the node below its interfaces, so its plain ids get claims but no records.

**What remains** (`derived_id_reused_in_unrelated_namespace`). A derived id has no record: all timestamps of its key name one operation, so no listing could find its expired record, and the gateway uses one key for several buckets.
The fresh plain ids of backups and imports have none either, nor have those of earlier releases. An aligned id passes in one home of 65,536.

**Tests.** `IdRecordTest`, `test_plain_id_takes_effect_once_in_the_pool` in tests/e2e/test_http_api.py, and every third seed of `deed-sim --operation-ids`, with two mutants. The races of the history checker now require one commit in the pool.
For aligned ids: `IdClaimTest.AnAlignedIdIsRejectedInAnotherHomeWithoutAWrite`, `AnAlignedIdIsAbortedOnlyInItsHome` and `AnAbortBeforeTheClaimsReportsNoHome`.

**A changed check.** The fault runs accept id records in an emptied pool, like the packs of receipts, which last as long.
