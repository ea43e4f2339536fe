# A copy through the gateway inherited a hidden TTL

**Found by** a model-run test of the gateway.

**How it showed.** `aws s3 cp` of a part with a TTL succeeded, and the copy disappeared one TTL later.

**Cause.** CopyObject was a plain clone, which keeps the TTL.

**Fix.** The gateway's operations ask the leader to bind their clones without a TTL. The flag is outside the digest of the mutations, so a retry across the upgrade still matches its receipt. An object with a TTL also no longer counts as the state that an unexecuted write asks for.

**Test.** `CallerFenceTest.ACopyGetsNoTtl`.
