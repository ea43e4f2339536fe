# A restore that continued with `before` got 422

**Found by** a model-run triage of 0.4.0.

**How it showed.** The second request of a call had the same key and `before`, and a `start_after`. It was rejected as a restore of another state.

**Cause.** The record that held the revision of a `before` had `start_after` in its name.

**Fix.** The run of the call holds its key, its selector and its revision, so either selects it.
[restore-progress.md](../restore-progress.md) has the design, the rejected options and the costs.

**Tests.** `RestoreTest.CallContinuesWithItsSelectorAndRepeatsAnyRequest`.
