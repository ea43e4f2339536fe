# An abort outside the operation's home crashed the node

**Found by** the model-run `history` test of 2027-01-09. Commit 8cb347e introduced it.

**How it showed.** After a rename from `table` to `detached`, an abort of it in `table` made a later write of that node end with SIGSEGV.

**Cause.** `Submitter::Submit` passed `home` by reference to `TrackPayload`, and changed it when the abort followed a claim. `ReleasePayload` then wrote through the end iterator of its map.

**Fix.** The tracked name no longer changes, and `ReleasePayload` asserts that its entry exists.

**Test.** With that assertion, `IdClaimTest.AnyMutatedNamespaceReportsTheOutcome` covers it, and so does
`test_wait_and_abort_outside_the_home_return_the_home` on real nodes. Three nodes also survived 7,417 renames of the Python client that raced with such aborts. The script is `tests/reproductions/abort_outside_home_crashes_node.py`.
