# A node with a slow path to the store took its tables back

**Found by** the model-run test `NodeWithASlowStorePathIsDegradedUntilThePathRecovers`, with 100 seeds instead of one.

**How it showed.** In 3 seeds, the node declared itself healthy while its requests still took 30 times as long.

**Cause.** It compares its write with one write of each witness. If a witness was slow by chance, that one sample ended the degradation.

**Fix.** A recovery needs two samples in a row. All 100 seeds then stay degraded until the path recovers.

In 5 other seeds, the table leaves the node only after the test's 3 s, and the slowest call takes up to 3.2 s. Traces show the same cause: a witness needed 200 to 260 ms
instead of about 110, which extends the first check. That is within the "few seconds" of the manual, so the check, whose margin protects against brownouts, is unchanged.

**Test.** `PlacementTest.OneSlowSampleOfTheWitnessesEndsNoDegradation`.
