**Open.**

# A throttled store limits the commits with plain ids

**Found by** the model-run tester `core_records`, in the [fix of reused ids](operation_id_reused_in_unrelated_namespace.md). Version 0.5.0 keeps the full rate.

**How it shows.** On a store that admits 100 PUTs a second, transactions with plain ids fell from 480 to 70 a second. Those with aligned ids kept their rate.

**Cause.** Each plain id needs its own PUT, for its id record, so the node's write limit is also its limit of commits. That limit rises only gradually after the throttling.
In the fault run `every-fault` with 12 nodes and 400 parts a second, the slowest publish took about 53 s with plain ids, and 18 s with aligned ones.

**Partial fix.** The records were control traffic, so they also delayed bindings and heads, and a throttled `ids/` limited all writes of the node. They are now bulk traffic, with a limit for each directory. The slowest publish of that run was unchanged, and one run of the script on a busy machine had only 21 commits a second.

**A slow store.** These PUTs also add to the load of a store that is slow without answering 503. On a machine with a load average above 50 on 32 cores, `tests/stores/test_real_stores.py` failed in three of four runs, with operations that did not settle in time.
Runs with aligned ids, and one without id records, had timeouts of the store too, but fewer unresolved tries.

**Why the records stay.** Without them, an abort answers `refused` for an operation that commits. Two ids cannot share an object, since each must be found by its id alone. Claims in pool-wide namespaces would share segments, but their prototypes were not completed.

**Tests.** `IdRecordTest.ThrottledRecordsLimitNoOtherWrite`. `tests/reproductions/plain_ids_collapse_commits_on_throttled_store.py` is expected to fail.
