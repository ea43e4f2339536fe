# A change under a wrong store clock made restores give other states

**Found by** the second model-run `history` test of 2027-01-08, on commit 88ec309.

**How it showed.** A node started while the store's clock was 60 s off, and committed one change.

| Script | Result |
|---|---|
| `slow_store_clock_backdates_removal` | `--at` a time before a removal lacked the part. |
| `slow_store_clock_breaks_restore_before` | `--before` in a split table had a later removal without an earlier one. |
| `fast_store_clock_drop_hides_later_states` | `--at` a time after a drop gave the state before it. |

**Cause.** Such a node follows the store's clock (S83). The timeline noticed only a step between two of its entries, and ended the ambiguous range at the earlier entry. The view of a drop was selected
by its times alone.

**Fix.** A leader whose clock needs a correction of over a second stores its own time with each change, since either clock may be the wrong one. The times between the two select no position and no view.
The previous change bounds that range, and so does the next one for which both clocks agree. A shard keeps its ambiguous ranges while it has a view, which outlasts the timeline.

**Cost.** While a leader's clock is wrong by over a second, the times within that error of its changes cannot be restored, in a split table also not with `--before`. An error that both clocks share is not noticed
until the timestamps go back.

**Test.** `RetentionTest.ATimeBetweenTwoClocksThatDisagreedSelectsNoState`.
