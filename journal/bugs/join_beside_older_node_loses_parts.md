# A join beside a node of 0.5.0 lost the parts of the upgraded nodes' shards

**Found by** the model-run tester test-operator, in a build that was never released.

**How it showed.** During a rolling upgrade, a join lost 104 of 200 parts, and fsck exited with 0.

**Cause.** A participant had begun to answer the first lock request of a split or a join with only a token. A coordinator of 0.5.0 took that reply for an empty shard. The format version was unchanged, so both could run together.

**Fix.** The format version is 5, so the upgrade fences every earlier process. A flag in the request would have fixed this message, but several other rules of the protocol have changed too.

**Cost.** The upgrade from 0.5.0 is no rolling restart.

**Tests.** `tests/upgrade` with 0.5.0, and the sample pool of that release in `test_stored_format.py`.
