# A reader created namespaces and shards with a view id

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** The renewal or the release of an invented id created its namespace, and up to 256 shards.

**Cause.** `ViewClient` established a leader for each shard that the id names, and the first leader of a shard creates its binding.

**Fix.** Only an opening calls a shard without a binding. For the other steps, such a shard has no view.

**Cost.** A node that has no route to a shard reads its binding first.

**Test.** `test_view_id_creates_no_namespace_and_no_shard` in tests/e2e/test_credential_bounds.py.
