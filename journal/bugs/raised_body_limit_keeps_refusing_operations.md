# A leader kept refusing large operations after a limit on the body size was raised

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** After one segment had got 413, a part of 10,000 files got `upload_lost` and a transaction of 2,000 puts `store_error`, until the node restarted.

**Cause.** The next log fixed its `max_operation_bytes` at a quarter of the rejected size, and the leader refused larger operations without a request to the store.

**Fix.** Before it refuses an operation that has no payload left to pack, the leader writes a probe object of that size plus the rest of a segment (`OperationSizeLimit`). A success raises the
limit. A refusal needs the rejection of a probe that began after the operation arrived. A zonal log probes the standard bucket, which holds its checkpoints, and a quorum of its own buckets.

**Cost.** While the limit lasts, a refusal takes one PUT and waits for the second after the previous rejected probe. The log keeps its smaller batches. A zonal bucket that lags by over a second can keep its probe object.

**Test.** `StoreLimitTest.LargeOperationCommitsOnceTheLimitIsRaised` and `ZonalTest.LargeOperationCommitsOnceAQuorumAcceptsItsSize`.
