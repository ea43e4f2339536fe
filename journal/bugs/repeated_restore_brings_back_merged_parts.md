# A repeated, failed-over or abandoned restore bound names twice

**Found by** the model-run `backup` and `clients` tests of 2027-01-08, on commit 6958471.

**How it showed.** `repeated_restore_brings_back_merged_parts`: an undo was killed, a server merged two restored parts, and the
repetition bound the sources again. `python_restore_executes_again_after_failover`: a paused node executed the abandoned request
after the client had finished on another node. Both left duplicate rows without an error.

**Cause.** `Restorer` inferred its progress from the target, which cannot tell "never restored" from "restored and merged".

**Fix (S90).** `RestoreRecord` is a part without files in `.deed-restore`, named by a digest of the pool, source, revision, target and prefix. It has the
last processed name. Each transaction of a restore replaces it on the condition of its version, so the transactions of all requests form one sequence.
A second part stores the revision that `before` or `time_ms` selected, because another search can give another token.

The record stays when the restore has finished. A repetition then succeeds if the target still has every name, and otherwise fails with
`precondition_failed`. `restart`, or an empty target, starts again. Both clients send one `Idempotency-Key` with all requests of a call. A call that has committed [leaves a marker](restore_record_forgets_calls.md), and its
request never starts again, so an abandoned one does not refill a table that was dropped since.

**Rejected.**

- Removing the record with the last transaction. A command that is killed after that commit, or a node that finishes after its client's timeout, would make the advised repetition bind names again.
- A first request that only returns a run id. Programs that send one request for a small restore would get no parts, and clients of 0.3.0 would have no protection.
- Operation ids that derive from the page. The mutations differ between tries, and a deliberate second restore would silently do nothing.

**Cost.** The transactions are sequential instead of eight at a time, and span two namespaces. `bench/operations/measure_views.py table 100000` gave 43 s for the undo
in one run, against 6.5 s in the manual of 0.3.0. A deliberate second restore of the same state into a
target that is not empty needs `restart`. Each restore leaves one or two records. A node of 0.3.0 that serves a restore keeps no record.

**Tests.** `RestoreTest` in tests/node/restore_test.cc, tests/e2e/test_restore_progress.py, and `CheckedViews::Restore` in the simulator.
