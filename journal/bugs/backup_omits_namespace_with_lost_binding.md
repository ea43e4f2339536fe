# A backup succeeded without a namespace whose binding was lost

**Found by** the model-run `backup` test of 2027-01-08, on commit 6958471.

**How it showed.** After one binding was deleted, `deed backup` exited with 0 and lacked that table, although a read of it
failed with `corrupt`.

**Cause.** `ListBoundNamespaces` listed only the bindings. `deed du`, `deed ls`, the HTTP API and ListBuckets use it too.

**Fix.** The listing is the union of bindings and markers, so the backup opens the namespace and fails.

**Cost.** A page needs two LISTs, in parallel. A name is still omitted if both objects are lost.

**Test.** `NamespaceListingTest.HasANamespaceWhoseBindingOrMarkerIsLost`.
