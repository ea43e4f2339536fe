# `--option=` took the next argument as its value

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** `deed restore --to= --dry-run` wrote the namespace `--dry-run`, and `drop --permanent=` was accepted.

**Cause.** CLI11 treats `--option=` like `--option`, so no validator saw the empty value.

**Fix.** Each such argument before `--` is rejected before the parsing.

**Cost.** A value of that form must be joined to its option, as in `--prefix=--a=`.

**Test.** `test_empty_value_is_rejected` in `tests/e2e/test_cli_edge_cases.py`.
