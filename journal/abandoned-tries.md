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

**What remains.** A delayed copy can reach the leader before its abort, and the abort is lost if the node crashes, if it times out, or if 4,096 are
pending. A node can also pause between its check and its send. `REACH_COPY_OVERTAKES_ABORT` in `model/abandoned_try.pml` shows the state. A proxy that keeps its connection open hides the departure altogether.

**No complete fix exists.** Let the network, or a proxy, delay a request together with its FIN. The client times out and writes the key again. Then the request arrives
before the FIN. The gateway receives the same bytes in the same order as if a live client with a slower clock had sent the request after that write, and it must execute that one.
The later write does not name the abandoned call, so it cannot fence it. A client that needs the order uses `If-Match`.

## Clients that close only their own side

`close()` and `shutdown(SHUT_WR)` send the same FIN, and some clients of the HTTP API shut down their output and still read.

| Option | Result |
|---|---|
| Every FIN is a departure | Chosen for the gateway. A TCP proxy forwards the close of its client as a half-close, and would pass a probe. |
| An interim `100 Continue` as a probe | Simple clients take the first status line for the answer. |
| A keepalive probe | A socket that was closed recently acknowledges it too. |
| Sending `HTTP/1.1 `, the start of every response, early | Chosen for the HTTP API. A closed socket answers with a reset, and an open one with an acknowledgement. |

The probe is sent once, so a half-closed client that reads it and leaves later is not noticed.
