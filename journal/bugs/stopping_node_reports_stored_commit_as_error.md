# A node that stopped after a store check reported stored commits as errors

**Found by** the model-run `clients` test, on 0.3.0.

**Symptom.** The periodic check of the store failed while 16 publishes were in flight. All raised `misconfigured`, which means that
nothing changed, and all 16 parts existed.

**Cause.** `NodeCore::RunUntilClosed` replaces every result of a stopped process with the guard's error. `NodeCore::Submit` turned
that into an unresolved outcome only for `corrupt`, the code of the guard's first use. The store check stops with `misconfigured`.

**Fix.** `Submit` asks whether the process is stopped, instead of inferring that from the code. That includes calls that arrive
later, since an earlier try with the same id may have committed. Commits and aborts of every interface pass through it, and
`WaitForOperation` was already right.

**Cost.** None.

**Test.** `StoppedNodeTest.StoredOperationIsUnresolvedAfterAFailedStoreCheck` in `tests/node/stopped_node_test.cc`.
