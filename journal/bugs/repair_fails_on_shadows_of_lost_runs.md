# A repair could not finish after the loss of a snapshot's list of runs

**Found by** `deed-sim --damage --seed 920017808` on 5868c0e5: "the repair failed: corrupt record: it shadows part "part-9", which is not stored".

**Symptom.** One bit of a checkpoint was flipped. Every repair then failed, also with `--discard-lost`, so the table stayed unreadable and the collector stayed stopped.

**Cause.** The cause was in the product. A snapshot lists its catalog runs before their shadows, which mark the removed parts, and the two may be in different sections. The salvage skips a damaged section,
but then rejected a shadow in a table without runs.

**Fix.** After a lost change, a replica omits the shadows of a piece if the table has no runs. The seed passes on 5868c0e5 with this change, and the repair lists the section as lost.

**Test.** `LostRunListTest.SalvageOmitsTheShadowsOfRunsInALostSection`.
