# The OpenAPI description lacked fields of 503 replies

**How it showed.** An overloaded read also has `outcome` and `reason`, and a mutation that was not accepted has `error`. A strict generated client rejected both.

**Cause.** The test of the description provoked no 503.

**Fix.** The description has those fields. The replies are unchanged, since clients of 0.4 read them.

**Test.** `test_overloaded_reads_return_their_described_response` in `tests/e2e/test_openapi.py`.
