# The printed undo command lacked store options

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** After `deed drop --ca-file FILE`, the printed command failed on the store's certificate.

**Cause.** Its list of flags was incomplete.

**Fix.** It also has `--ca-file`, `--addressing-style`, `--sse` and `--sse-kms-key-id`, whether they came from flags or from
`--config`.

**Cost.** None.

**Test.** `test_undo_command_has_the_store_options` in `tests/e2e/test_cli_edge_cases.py`.
