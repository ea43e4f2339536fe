# An `Admin` took the cache directory from the server of the same program

**Found by** the model-run tester `leads`.

**Symptom.** A program opened an `Admin` and then a `Node` with the same options. The node ran without its disk cache.

**Cause.** The nodes of an `Admin` kept `cache_directory`, and the first one locked it.

**Fix.** `OpenNode` in `src/library/admin.cc` clears that option.

**Tests.** `EmbeddingTest.AdminLeavesTheCacheDirectoryToTheNode`, which fails without the fix.
