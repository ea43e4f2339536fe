# The load simulator's `seals` counts objects, not logs

**Found by** the `one_table_congested_link` scenario, on commit c72b95e.

**How it showed.** Seed 1 failed `seals <= 2` with 3, although one log was sealed. Seed 2 passed with 2, although three were.

**Cause.** The metric counted seal objects at the end of a log. A copy behind a seal moves the end, so a log can have several. A last seal
that was created beyond the end was not counted.

**Fix.** `seals` counts the logs for which the store applies a fence or a seal in the measured period. The limits are unchanged, and every
scenario with `seals <= 0` keeps the former count too, as `seal_objects <= 0`.

**Failed attempt.** The first fix counted the fences that a node had proven. A model-run review found that this misses a fence that stays
unresolved or precedes the measured period, and proposed the count at the store.

**Open.** Seeds 1 to 6 give 1, 3, 1, 2, 1 and 1. So seed 2, which CI does not run, misses the target. In seed 1, the leader behind the congested link
found its store path slow, and asked its successors to seal its log. The seals of seed 2 are not explained.
