# An abandoned restore request bound parts again after 32 later calls

**Found by** a model-run review of the restore fixes of 2027-01-09.

**How it showed.** One state was restored and dropped 40 times. A delayed request of the first call then filled the table again, against S90.

**Cause.** The record kept the latest 32 call ids. A restart with another revision also overwrote that list without a condition, which could lose the id of a concurrent call.
That second case was found by reading, and not reproduced.

**Fix.** The first transaction of each call stores a marker of its own, and records list no calls. A request that finds no marker looks again after it has read the record,
and starts over if the marker has appeared.

**Cost.** One more part in `.deed-restore` for each call, and one or two more resolves for each request.

**Test.** `RestoreTest.AbandonedRequestBindsNothingAfterManyLaterCalls`.
