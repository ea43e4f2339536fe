# Two checks of the damage scenario rejected a correct repair

**Found by** damage seeds 4000211 and 4004089, in a model-run search. With the corrected checks, both pass with unchanged digests.

## A repair replaced a term

One node was unloading term 1, while another bound term 2 and acknowledged a part in it. The binding was rolled back, so the first
node's conditional write succeeded 18 ms later, and bound term 2 without a log. Both nodes stopped (S27), and loads failed with `corrupt` (S78).
The repair bound term 2 to the log that had served it. Keeping the stored term would have lost the part.

The check of S73 took each binding that a server wrote for intact. If such a write contradicts the term that the rollback removed, it
now requires the repair to keep that term. `LostRecordsTest.RestoresAServedTermThatALateUnloadReplacedAfterARollback` has the scenario.

## A dry run left a probe object

The dry run deleted its probe key, and the store applied an earlier PUT of that key 67 ms later. No client can revoke a request that it has
sent, so the sweep deletes such objects: `ReclamationTest.SweepRemovesOnlyOldProbesAndNoForeignKey`.

The check now requires a deletion of each key after the last PUT for it was sent.
