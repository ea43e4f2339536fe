# A resent UploadPartCopy was refused although it had committed

**Found by** the model-run second client test of 2027-01-08, as a lead from reading the code.

**How it showed.** A request with `attempt=1` copied a part, its source was replaced or deleted, and the same request arrived
again, as from libcurl or a proxy. It got 400 or 404. Conversely, a duplicate of a request that had got 404 copied the part.
By the code, the CRT client was not affected, since the gateway ignores its try numbers.

**Cause.** `PoolClient::AbortEarlierTries` aborted only the generations of the tries with lower numbers.

**Fix.** It aborts every generation that this try may use. The next try still has one more.

**Cost.** A refused part copy with an invocation id waits for one more commit.

**Test.** `GatewayTest.AResentPartCopyGetsTheFirstAnswerAfterItsSourceChanged`.
