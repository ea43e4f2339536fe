**Open.**

# Delta Lake and Lance report a committed append as failed

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** After one lost reply, all retries of the commit file got 503.

**Cause.** These clients send no invocation id, so the gateway finds an identical write, and reports the retry as unresolved.

**No fix exists.** The gateway has committed a create, and has sent its 200. Then a create with the same bytes and no id arrives. Either that reply was lost and this is a retry, or it arrived and this is a second writer.
The gateway has sent and received the same bytes in both histories. An answer of 200 would tell two writers that they have won (B7), and 412 would report a committed write as a conflict (B3). So 503, which means that the write may have taken effect,
is the only answer that is true in both. The client turns it into a failure, and only the client can send `x-amz-meta-deed-call-id` or read the object back.

| Rejected without a build | Reason |
|---|---|
| Trust equal bytes under `_delta_log/` or `_versions/`, or by a setting | It guesses the author. Nothing in the request shows that the content has a unique value. |
| Answer 200 once if the first connection was seen to close before the reply | A second writer could get that answer, with the winner's ETag. A reply that a proxy loses is not seen at all. |

**Test.** tests/reproductions/gateway_lost_reply_fails_committed_append.py, an expected failure.
