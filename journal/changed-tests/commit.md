# Tests that the commit witness has changed

| Test | Change and reason | What now shows that its bug cannot occur |
|---|---|---|
| `SealingTest.DeadLogIsKeptUntilItsNamespaceIsAdoptedAndThenRetired` | It expected only the head and the seal of a retired log. It now also expects one tombstone for each slot of the tail (S203). | The same test, which lists the exact keys and their sizes |
| The garbage check of `deed-sim` | A tombstone is no garbage. | The store oracle checks each tombstone like a deletion, and reports a deletion in the tail of a log with a witness. |
| `ChurnTest` | With a retention period of 0, the bytes that were removed in the last 3 s count as retained, since no object may be deleted sooner (S204). The limits are unchanged. Without this, the ratio of the first test was 2.014 against a limit of 2. | The same tests, and `SealingTest.NoOverrideShortensTheMinimumDeletionDelay` |
| `ReclamationTest.SweepRemovesWhatLatePutsRecreateDespiteIncompleteListings` | It recreates all keys that four rounds have deleted. Since the rounds now take 3 s longer, those included a key under `probe/`, which only an actor that has run for 5 minutes deletes. The test omits such keys, which it never had before. | `ReclamationTest.SweepRemovesOnlyOldProbesAndNoForeignKey` |
| `S3ResponseTest.ErrorsHaveTypedDetails` | It also expects the new field of `StoreError`. | The same test |
| `SlotTrackerTest` | Only the names and arguments of the calls | The same tests |
| 13 entries of `sim/mutants/` | Their text follows the code into its new files. Each breaks the same rule as before. | The same tests and seeds |
