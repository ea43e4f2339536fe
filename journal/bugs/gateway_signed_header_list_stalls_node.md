# A request with a wrong signature blocked the node for 0.5 s

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** 80 requests with 8,000 headers and 16,000 signed names each delayed a valid PUT by 40 s.

**Cause.** Each header was compared with each signed name, before the signature check.

**Fix.** The names are in a hash set. Other checks also search all headers or parameters for each one, so a request may have at
most 1,000 headers, and an S3 request 100 parameters. The same 80 requests now take 0.1 s of CPU.

**Test.** `GatewayTest.LimitsHeadersAndParametersBeforeAuthentication`.
