# A read-only node listed the namespaces of a deleted or replaced pool

**Found by** the model-run `log` test of 2027-01-08, on commit 6958471.

**How it showed.** Six seconds after the deletion of its pool, `ListNamespaces` succeeded with an empty list, and later with
the names of a new pool.

**Cause.** A reply to LIST states no pool id, and a node without a log polls no register.

**Fix.** The listing ends with `CheckPoolExists`.

**Cost.** One more read for each page.

**Test.** `NamespaceListingTest.FailsAtAReadOnlyNodeWhosePoolIsDeleted`.
