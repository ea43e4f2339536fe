# The undo of an update failed for a deleted table without properties

**Found by** the model-run tester `backups`.

**How it showed.** The manual's import failed with `unavailable` for a permanent refusal.

**Cause.** An import created a deleted target again only if its export had properties.

**Fix.** Any export does so, with empty properties if it has none, as a restore does. Plain files need `--restart`, which the refusal names.

**Test.** `test_import_creates_a_deleted_table_again`.
