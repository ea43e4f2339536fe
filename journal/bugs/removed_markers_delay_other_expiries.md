# Markers that were removed early delayed other expiries

**Found by** the model-run tester `leads`, on version 0.5.0.

**How it showed.** After 60,000 stored markers were removed before their TTL, a lease of that table ended 9 to 16 s late. The resident parts of a deferred drop had the same effect until their purge.

**Cause.** A pass ended once 1,000 due entries yielded no removal, and the next one came 250 ms later.

**Fix.** A pass continues until no entry is due. It takes resident parts and timers before the entries of runs, and does not count dropped or locked names.

**Test.** `RemovedMarkerTtlTest` in `tests/node/ttl_test.cc`.
