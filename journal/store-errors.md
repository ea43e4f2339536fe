# Replies of the store that were misread

A model-run comparison of version 0.4.0 with the documentation of S3 found these cases. Nothing here ran against AWS.

## A 503 without a known code

Only `SlowDown` and similar codes lowered the request rate. One node published 133 parts a second for 20 s, through a proxy that
admitted 20 PUTs a second to `deed-emulator --latency s3`. The machine was shared and heavily loaded.

| Version, with the code `ServiceUnavailable` | Runs | Publish p50, ms | p99, ms | New connections |
|---|---|---|---|---|
| 0.4.0 | 2 | 165 to 260 | 2,491 to 2,705 | 168 to 204 |
| Every 503 counts as throttling | 2 | 103 to 106 | 2,121 to 2,183 | 43 to 48 |
| Chosen: it counts only beside other replies, and the limiter paces its retry | 3 | 95 to 97 | 202 to 243 | 51 to 64 |
| For comparison, the code `SlowDown` | 1 | 95 | 219 | 26 |

Counting every 503 was wrong in two ways. An outage drove the limit to its floor, and the backlog then drained so slowly that
20 cases of `FailoverTest` failed. And p99 hardly fell, because the retry of a failed write needed a spare permit, which a limit
rarely leaves. Now each other reply lets up to three earlier 503s count, which needs no timer, and an outage starts no limit.
A 409 is no such reply, since the store has not executed its request.

The write is still read back, because a proxy may answer 503 after the store has applied it. The connection is still closed,
because that is how a node leaves one failed server behind a load balancer. Under a limit, few requests get a 503.

## A permanent 400

A 400 is now `misconfigured`, unless its code shows a damaged or delayed request, or it has no code. With `InvalidArgument` for
every PUT, the publish of a large part became `unresolved` after 0.07 s instead of 8 s. That of a small part still waits for its
timeout, because a log cannot skip a slot. It sent 14 PUTs in 8 s instead of 30.

## Lifecycle rules

A denied `GetBucketLifecycleConfiguration` passed the check for good, although a rule might delete live objects. A writer now
refuses to start. The documented policy has that permission, and a 501 or `NoSuchLifecycleConfiguration` still means no rules.
A timeout or a 5xx only gives a warning, since the node checks again every ten minutes. A running node only logs a denial,
which may come from expired credentials. `INTELLIGENT_TIERING` and `ONEZONE_IA` give a warning and no error, because
their objects are normally readable.
