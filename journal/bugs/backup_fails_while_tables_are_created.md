# A backup failed while commands created tables

**Found by** the model-run `review_d` test, on the fix of `known_10_backup_loses_moved_part`.

**Symptom.** While `deed publish` created 5 to 10 tables a second, the backup failed after about a minute: "may divide a
transaction after 10 rounds". No transaction used two namespaces.

**Cause.** S85 lists the namespaces again after each view that may contain a transaction across namespaces. Only a leader of term 1
knew that there was none. A command leads the table that it creates, so the backup met term 2, and each listing found more tables.

**Fix.** That knowledge is stored. A leader sets `is_isolated` on each change that raises the version index, until the shard's first
transaction across namespaces, and the state keeps the greatest such index. A shard is isolated while that equals its version index.
Any change without the field, also one of 0.3.0, ends that for good, so absence is safe. The first attempt set the field only on the
release of a term. It failed because a command seals its log without a release.

Imports that created 8 tables a second failed the backup too: each commits with its marker, so its table is not isolated. The
markers' namespace now gets a fence, although it is not copied, and that pauses those imports.

The error of a busy namespace with a leader of 0.3.0 now names only that cause, and the remedy.

**Cost.** Three bytes in each change of an isolated shard. Tables that are created without a pause can still fail a run: by
clones or snapshots, by nodes of 0.3.0, or by imports if `--prefix` excludes the markers.

**Test.** `NamespacesThatCommandsCreateNeedNoFurtherListing` and `LaterTermKnowsOfTransactionAcrossNamespaces` in
`tests/node/pool_views_test.cc`. `test_backup_completes_while_imports_create_tables` in `tests/e2e/test_backup.py`.
