# A retry of the CRT transfer client executed twice

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** A proxy lost a 200, another client replaced the object, and the leader archived its receipts. The AWS
CLI's retry then replaced the later write.

**Cause.** The CRT client states `attempt=1` in every try. The gateway trusted that number, so the leader skipped the
archived receipts.

**Fix.** A `User-Agent` with `CRTS3NativeClient` has no try number, so each of its tries is treated as a retry. For any other
client that is not known to number its tries, `attempt=1` also searches all receipts and the live object. The first
version also gave CRT the retry window of 10 minutes. With a shorter `receipt-retention`, none of its writes then executed.

**Cost.** Each write of these clients needs one more resolve, and reads the archived key runs.

**Test.** `GatewayTest.ACrtRetryPassesALostUpload` and `InvocationTest.AnUnverifiedFirstTrySearchesArchivedReceipts`.
