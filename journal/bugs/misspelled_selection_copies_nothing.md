# A misspelled prefix or namespace gives an empty backup or export

**Found by** a model-run review of commit e178afc.

**How it shows.** `deed backup --prefix`, `deed export` and the import of an export with `--prefix` copy nothing, and exit with 0.

**Fix.** They fail and name `--allow-empty`. A backup checks before it opens the destination, so it neither creates a pool nor supersedes a running backup. An export
checks before it opens its view. It also refuses an empty namespace that the pool lists, because an earlier misspelled export has made the pool list that name.

**Limit.** An import of one share of an export in shares reads only that share's index, so it accepts a prefix that matches nothing.

**Test.** `test_prefix_that_matches_no_namespace_needs_a_flag` in `tests/e2e/test_backup.py`, and `test_selection_that_matches_no_part_needs_a_flag` in `tests/e2e/test_export.py`.
