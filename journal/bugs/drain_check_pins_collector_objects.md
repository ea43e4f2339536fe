# The drain check kept the objects that it waited for

**Found by** CI, once, in the fault run on 32 nodes.

**How it showed.** After 180 s and about 50 rounds, the pool had one pack and 107 objects under `gc/`, with a limit of 20.

**Cause.** While a pack of receipts remained, each poll ran `deed fsck`. A round that is announced during its pin deletes no earlier root or run, so the polls could cover every round. This follows from the code and the counts; that run recorded no pins.

**Fix.** The poll now counts the collector's objects first, and runs no fsck while there are too many. It passes on the same conditions, with the same timeout.

**Test.** The fault runs.
