# Tries whose client has left (S92)

Two tries without a common id are two operations. If the first is late, it undoes what its client wrote after the second. One paused gateway
was enough to show that. The only evidence that needs no clock is the closed connection. The options were compared by reading the code, not by measurement.

## Where to check

| Option | Result |
|---|---|
| Once, before the submission | It misses a node that pauses afterwards, loses its log, and sends the operation again to the new leader. |
| Only a cancellation when the loop reports the closed connection | After a pause, a timer or another socket may be handled first. |
| A `poll` of the socket before each send, after the wait for a credit, together with the cancellation | Chosen. It costs one system call for each send. |
| Comparing `x-amz-date` with the time of the current version | Rejected: it refuses correct writes of a client whose clock is behind. |
| Reading the key's version, checking the connection, and writing on the condition of that version | Not built. It would also cover most of the remaining case, but adds a sequential store read to every write and makes writers of one key retry. |

## The abort

A copy that was sent in time can be delayed on its way to the leader. So the node aborts the operation in the background when its client leaves or
gets 503 from the gateway. Waiting for the abort before the 503 would rarely help, because the leader has just failed to answer for 25 s.

The HTTP API does not abort an operation with an id of the client, who can retry, wait or abort with that id.

The gateway at first did not abort calls with an invocation id either, since each abort uses one of the call's eight generations. A fault run then showed such a call
after a later write ([the bug](bugs/gateway_abandoned_call_with_id_replaces_later_write.md)). An S3 client cannot abort, so the gateway now does. A call whose
eight generations were all aborted gets 503 and has no effect, which we prefer to an unprotected last generation. A try that cannot reach the leader uses no further generation.
An unknown SDK that states `attempt=1` in every try has only one. Letting it pass all eight failed two tests, because a refusal must then abort all of them.

## The fence

The abort alone was not safe. A copy could overtake it, and it was lost when the node crashed, when it timed out, and when 4,096 were pending. So the order of two
events now replaces it: the sender has a position of the leader's recent writes (`WriteHistory`), and only then checks its client. A write that starts after the client has left
is after that position, so the leader sees it and returns the try unexecuted. Only a sender whose client still waits sends it again.

| Option | Result |
|---|---|
| Repeating the abort until it has an outcome | It ends with the process, and a copy can still overtake it. |
| A deadline in the request | It needs two clocks, and does not cover a short delay. |
| Comparing the version of the name | It misses a later deletion of an absent name, and a create with a deletion. So the history has the names of operations, and not their changes. |
| A fence without locks | A name that others write within each round trip, or a drop in a busy table, would never commit. So the second check runs under a lock in the leader's memory. |
| A fence in each participant of two phases | Not built. Such a try usually waits for its locks behind writes of the same names, so its fence would be outdated. Its sender instead checks the client between the intents and the decision. |

The costs: one more round trip to the leader, with the payload, if the name was written since the node's last reply from that shard, if over 1,024 other names were, or if the operation has
two phases. If the sender fails during a check under locks, the names stay locked for 0.5 s, and that time doubles with each check of one try. A shard that has had such a write keeps 4 KiB.
None of these was measured. The abort stays, since it usually keeps a delayed copy from taking effect at all.

## What no node can fix

**A delay before the gateway.** Let the network, or a proxy, delay a request together with its FIN. The client times out and writes the key again. Then the request arrives
before the FIN. The gateway receives the same bytes in the same order as if a live client with a slower clock had sent the request after that write, and it must execute that one.
The later write does not name the abandoned call, so it cannot fence it. A client that needs the order uses `If-Match`. `REACH_HIDDEN_DEPARTURE` in `model/abandoned_try.pml` shows the state,
and `gateway_write_behind_proxy_replaces_later_write` shows it on the real programs.

**A retry without an id.** Each of these pairs of histories gives every node the same requests, with the same replies sent. They differ only in whether a reply reached the client.

| Requests | As a retry after a lost reply, the last must | As a new call, it must |
|---|---|---|
| PUT x; another client's PUT y; PUT x | leave y | store x |
| DELETE or a drop; another client's PUT; the same DELETE or drop | leave the object | remove it |
| Create x; another client's DELETE; create x | leave the key absent | create it, as when a lock with constant content is taken again after it was broken |

A retry is signed again, so its date and signature equal those of a new call. A node can only refuse both. For the create, the write marker would permit that, but a correct lock would then be
unavailable for an hour after each release. For the HTTP API, it would mean refusing every drop and overwrite without `Idempotency-Key`, which correct clients that never retry send today.
A retry with an invocation id after `receipt-retention` is the same case: it states no time of its first try, so once the receipt is gone, it equals a retry whose first try never arrived. Keeping receipts for ever would only move the limit to the store's size.
What exists is built: ids of the client (`Idempotency-Key`, `x-amz-meta-deed-call-id`), the markers of conditional writes, and the fence for a try that is still on its way.

## Clients that close only their own side

`close()` and `shutdown(SHUT_WR)` send the same FIN, and some clients of the HTTP API shut down their output and still read.

| Option | Result |
|---|---|
| Every FIN is a departure | Chosen for the gateway. A TCP proxy forwards the close of its client as a half-close, and would pass a probe. |
| An interim `100 Continue` as a probe | Simple clients take the first status line for the answer. |
| A keepalive probe | A socket that was closed recently acknowledges it too. |
| Sending `HTTP/1.1 `, the start of every response, early | Chosen for the HTTP API. A closed socket answers with a reset, and an open one with an acknowledgement. |

A `close()` after the shutdown sends nothing, so each check needs a new probe. The nine bytes are sent one at a time, and after the ninth the node sends the operation no more.
