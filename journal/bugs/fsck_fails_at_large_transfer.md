# One rename of a large table failed `deed fsck`

**How it showed.** In 32 of 76 seeds of `deed-sim --transfers`, a check failed with `unavailable`. Its message could also advise `--resume`, which would keep the divided trace.

**Cause.** Each namespace is traced at its own instant, and a transfer moves runs without a record of their parts (S155).

**Fix.** The check discards that trace and its checkpoint, and starts another, within the five tries that it has for a lost pin.

A transfer during each try [still failed it](fsck_starves_beside_transfers.md).

**Test.** `tests/reproductions/fsck_fails_at_large_transfer.py`.
