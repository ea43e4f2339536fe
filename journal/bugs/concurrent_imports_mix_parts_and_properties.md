# Two concurrent imports into one new table both succeed, and one part gets the other's schema

**Found by** the model-run tester review; the tester backups had the same lead.

**How it showed.** Both imports exited with 0, and the target had the parts of both under one schema.

**Cause.** The properties were compared once, and `already_exists` counted as a success.

**Fix.** An import reads them again after it has set them, and each put requires the version that was compared.

**Test.** `test_concurrent_imports_do_not_mix_schemas`.
