# A repeated DELETE got 204 in a renamed bucket

**Found by** the model-run tester `connectors`.

**Symptom.** The third try of a DELETE from the SDK for C++ or Rust, or the same call of a forked worker, got 204. The object remained in the renamed bucket.

**Cause.** A try with a colliding id that is not executed succeeds if the pool has the state that it asks for (S80). Every name is absent in a deleted bucket.

**Fix.** If no identical request has committed, such a try gets `NoSuchBucket`. Otherwise it succeeds only if the bucket has existed from before the resolve until after it, and else gets 503. That costs two reads of the properties on this rare path.

**Tests.** `test_colliding_delete_is_not_acknowledged_in_a_renamed_bucket`.
