# A presigned PUT ignored its signed content hash

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** The holder of a URL with a signed `x-amz-content-sha256` stored other bytes.

**Cause.** The body was compared with the hash in the canonical request, which is `UNSIGNED-PAYLOAD` for a presigned URL.

**Fix.** The body is compared with the hash of any such header or parameter. Two different hashes get 400.

**Test.** `GatewayTest.VerifiesAContentHashThatTheCanonicalRequestLacks`.
