# A replaced leader behind a caching proxy reported an acknowledged part as absent

**Found by** the model-run tester `stores`.

**Symptom.** A proxy starts to answer each GET with its last reply. A replaced leader then proved reads by its old head, until the periodic check of the store stopped it.

**Cause.** A read proof assumes that a read sees every acknowledged write, and nothing tied a reply to its request.

**Fix.** Each GET of a control object or a slot asks for the reply header `Cache-Control: no-store, deed-read=NONCE`, with the parameter `response-cache-control` (S28).

| Cache | Effect |
|---|---|
| It obeys `no-store`, or its key includes the query | It never answers such a read. |
| It ignores both | Its reply has the nonce of an earlier read, and counts as `unavailable`. |

A 404 has no such header, which is why a unique parameter was rejected at first. That does not matter while the cache also holds objects: each read proof, commit and load ends with a read of a head, which exists.
The emulator, MinIO and SeaweedFS return the header, also with 206. A reply without a nonce is accepted, since a store may ignore the parameter. The probe sends none, so a process still refuses a cache.

**Cost.** No request. Each read needs its own signature and 8 random bytes from the kernel, so the cache of signatures was removed. That CPU time was not measured.

## What has no fix

A store may take a fresh request to an outdated replica, and a cache may ignore the query and keep only 404s, or replace the header. The node then gets exactly the replies of a correct store in which the later commit
has not happened yet. In that run it must answer `not_found`, so it does in both. `REACH_STALE_HEAD_LOSES_SEGMENT` in `model/unsafe_store.pml` shows that such a head can also lose a commit.

| Other remedy, by argument | What remains |
|---|---|
| A conditional write in each read proof | Read-only nodes, loads and sealers still read. A proof would cost a PUT. |
| A limit on the reply's `Date` | A proxy may set that header, and a paused machine has no clock to compare it with. |

**Tests.** `S3ResponseTest.RejectsTheReplyToAnEarlierRead`, and the script, whose cache ignores the query and `no-store`. The script used to pass in some runs without the fix, probably because the leader heard from its successor.
With nodes that cannot reach each other, it failed in 12 of 12 runs.
