# A retry executed twice across the upgrade

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it showed.** A PUT or a DELETE with the Rust SDK's headers committed on 0.3.0. Its retry on 0.4 replaced a later write.

**Cause.** For the SDKs of S80, version 0.4 derives the operation id from the request's digests too, and so missed the receipt.

**Fix.** A retry also looks up the first id that 0.3.0 derives. A commit there counts as one under the shared id.

**Rejected.** An abort of those ids would also stop a try that is still running. By the code, it takes up to eight more writes for every call of a CRT client.

**Open.** That try, a delayed first try that reaches 0.4, a lookup that fails, and a retry that reaches 0.3.0 after a first try on 0.4. The last needs a receipt under the id without digests, which is
what lets 0.3.0 acknowledge the call of a forked process without executing it.

**Cost.** One more lookup for each retry of those SDKs, and for each write of their CRT client.

**Test.** `test_a_call_executes_once_if_version_0_3_has_stored_its_receipt`, and the script of this name, which needs 0.3.0.

**Since 0.5.0.** Format 4 fences the older gateways, so the fix was deleted before the release. That was wrong: the fence does not cover a first try that
committed before the upgrade, and the script failed again. The lookup of the older receipt is back.
