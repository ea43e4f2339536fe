# After an upgrade from 0.2 and a drop, `restore --at` gave the state before the drop for any earlier time

**Found by** the second model-run `history` test of 2027-01-08, on commit 88ec309.

**How it showed.** The first change of a table after the upgrade was a drop. A restore to a time before its last changes under 0.2 succeeded with the later parts.

**Cause.** A state of 0.2 has no timeline, so the view of the drop stated 0 as the time of the previous change. The search took that for 1970.

**Fix.** No time selects a view with that value. This also covers the views that are already stored.

**Cost.** Such a drop is undone with `--before`, not with `--at`.

**Test.** `DropViewTest.NoTimeSelectsADropAfterAChangeOfUnknownTime`.
