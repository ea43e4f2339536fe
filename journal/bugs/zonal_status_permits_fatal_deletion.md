# `deed zonal status` permitted a deletion that destroyed namespaces

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** After `zonal disable`, the status of an idle pool showed no segments, and the buckets were deleted as the manual
allows. After the server's next restart, its namespaces were unreadable for good.

**Cause.** The status listed only segments. A log without any still needs two buckets to prove its end, and to be sealed.

**Fix.** Rule S76. The status counts the registered logs of each set, and an inactive set "holds segments" while it has one, or
while a bucket does not answer. The existing field carries this, so scripts that follow the manual of 0.3.0 become safe. A server
with a cached configuration could still open a log after the status, so `OwnLog::OpenLog` rereads the configuration after the
registration, and seals such a log unused.

Waiting only for seals was rejected: retirement also writes to the buckets, and its deferred cleanups would fail every erasure.

**Cost.** The permission comes a few collector rounds later. Opening a zonal log takes one more GET, beside the others.

**Tests.** `BucketsCanBeDeletedAsSoonAsTheStatusPermitsIt`, `StatusDoesNotTakeAnUnreachableBucketForEmpty` and
`OutdatedConfigurationOpensNoZonalLog` in `tests/node/zonal_test.cc`.
