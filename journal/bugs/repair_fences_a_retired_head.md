# A repair made a retired head fenced, and then failed

**Found by** damage seed 7001043, in a model-run search.

**Symptom.** A head was rolled back, and the collector retired and unregistered its log. `deed repair` rebuilt the head as fenced, failed with
"cannot rebuild the index of a damaged pool", and left the collector stopped.

**Cause.** The retired head was outdated, because it named an old checkpoint. The repair rebuilt such a head as fenced, but registered a log
again only if the survey had found its head not retired. So the repair itself created an unregistered log that was not retired.

**Fix.** The retired head of an unregistered log stays retired, and gets the number of the last stored checkpoint.

**Test.** `LostRecordsTest.HeadThatWasRetiredAfterItsRollbackStaysRetired`.
