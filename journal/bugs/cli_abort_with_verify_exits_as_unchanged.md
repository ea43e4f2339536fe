# `deed operation --abort --verify` exited with 2 after it had aborted

**Found by** the model-run `clients` test, on 0.3.0.

**Symptom.** With `--node` and no pool, the id was refused for good, but the exit code said that nothing had changed.

**Cause.** The verification followed the abort, and its error became the command's.

**Fix.** The pool's options are checked first. If the verification still fails after an abort, the command prints the outcome with
`verified: false`, and exits with 4.

**Cost.** None.

**Test.** `test_failed_verification_of_an_abort_claims_no_absence_of_changes` in `tests/e2e/test_cli_edge_cases.py`.
