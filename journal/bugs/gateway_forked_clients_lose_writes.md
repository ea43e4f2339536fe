# The gateway acknowledged the writes of forked pyarrow processes without executing them

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** Two `multiprocessing` workers made the same call on one key. The second copy and the second delete
succeeded without an effect, and the second upload failed.

**Cause.** The AWS SDK for C++ draws `amz-sdk-invocation-id` from a generator that `fork()` copies. The gateway took
an equal id for a retry, and answered from the other call's receipt.

**Fix.** S80, in `src/gateway/colliding_invocations.cc`, for a `User-Agent` of the SDKs for C++ and Rust. The Rust SDK
was not tested; it is listed as a precaution. The operation's key includes the mutations and the content. Each try
adds a mutation without effect that has a random name, so the receipt of any other try has another digest, and a try
knows whether it has executed the operation. A first try that finds the commit of another second is a new call. A retry that finds one is
never executed, and succeeds only if the object has the requested state.

| Rejected option | Reason |
|---|---|
| Ignore the ids of the C++ SDK | Each pyarrow retry could overwrite a later write. |
| Let only `attempt=1` start a new call | If that try is lost, `attempt=2` finds the other process's receipt. |
| Compare the receipt's timestamp with `x-amz-date` | It has whole seconds, and workers start together. |
| Look the receipt up before the commit | It adds a round trip to each write, and a failed lookup looks like a missing receipt. |

ClickHouse 26.7 sends `User-Agent: ClickHouse 26.7.2.1`, so it keeps the earlier rules.

**Cost.** If pyarrow loses the reply to a write, and another client changes the object before the retry, the call ends with 503
although it has committed. The gateway receives the same requests when a forked process repeats the call and loses its first try, so no
answer is right for both. Conditional writes and CreateMultipartUpload of these SDKs have no id. The first try of the second of two identical calls
can take effect after its retry was answered. Each write searches the archived receipts. A
call executes twice if one try reaches a node of 0.3.0 and another a newer one, because their keys differ.

**Test.** `tests/e2e/test_gateway_invocation_ids.py`, and the pyarrow case of `test_the_retry_of_an_sdk_does_not_overwrite_a_later_write`.
