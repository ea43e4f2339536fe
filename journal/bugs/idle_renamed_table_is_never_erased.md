# An idle renamed table was never erased

**Found by** the model-run tester `catalog`, on version 0.5.0.

**How it showed.** A table was renamed while a view of it was open, and then got no call. Its removed part stayed stored after the view had ended, and `deed gc erase` timed out.

**Cause.** Only the shards with recent calls asked their sources whether an inherited view was still needed.

**Fix.** `IntentResolver::ScanShards` asks for every shard that has a view.

**Tests.** `TransferTest.AnErasureEndsTheInheritedViewOfAnIdleTable`, and the idle phase of `deed-sim --transfers` and `--drops`.
