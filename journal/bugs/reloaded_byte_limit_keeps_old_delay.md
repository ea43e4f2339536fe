# A raised `bytes-per-second` had no effect

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** Reads got 503 for up to an hour after the reload.

**Cause.** The limiter stored the transferred bytes as a time at the old rate.

**Fix.** It stores both rates too, and converts the remaining times when a rate changes.

**Test.** `test_reloaded_byte_limit_applies_to_earlier_transfers` in tests/e2e/test_credential_bounds.py.
