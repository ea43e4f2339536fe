# A node that lagged in the upgrade destroyed the unloaded tables

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** One of two upgrading nodes was paused until the other had finished and unloaded ten tables. After it
resumed, all ten were `corrupt` for good.

**Cause.** The upgrade raised each marker to the oldest term of its binding, and `RaiseBindingMarker` removed the snapshot
for any caller with a higher term. For an unloaded table, that snapshot is the only copy. The repair's `Rebind` and the
checkpointer also raised a marker before they had checked the binding.

**Fix.** S36 and S72. The upgrade only creates markers. `RaiseBindingMarker` takes the log that wrote the checkpoint, and
first checks that the binding gives the term to that log. A repair uses `RestoreBindingMarker`, which leaves the marker alone
while the binding starts unloaded. My first version used that function in the upgrade too. It took a marker that a first
leader had yet to create for a lost one, and the simulator's check of revisions failed. Stopping the pass once `pool` is
upgraded was rejected, since it races with a pause.

**Cost.** The checkpointer reads the binding before the marker instead of after it, so the marker gets a new term one read
later.

**Test.** `UpgradeTest.LateUpgrade*` and `UpgradeTest.MarkerIsRaisedOnlyToATermThatTheBindingGivesToTheLog`. The simulator
repeats the upgrade at random times, and checks at each write of a marker that a named checkpoint replaces a removed snapshot
(mutant `late_upgrade_raises_marker`).
