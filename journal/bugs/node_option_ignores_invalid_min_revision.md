# With `--node` and `--version`, an invalid `--min-revision` was ignored

**Found by** the model-run tester leads.

**How it showed.** The command exited with 0, but with 2 without `--node`.

**Cause.** The request had only the first of `version`, `revision` and `min_revision`.

**Fix.** It always has `min_revision`.

**Test.** `test_min_revision_is_checked_beside_a_version`.
