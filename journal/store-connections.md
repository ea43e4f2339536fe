# Connections to the store

All figures are single runs on a shared 32-core machine. The new code was an unoptimized build, and 0.2.0 a
release build.

## Progress instead of deadlines

A request's deadline depended on its size alone, so requests that shared a slow link all timed out and
restarted. `TransferProgress` now carries the bytes that the peer has acknowledged. Bytes written to the
socket would not do, because its buffer hides megabytes, so the client polls `SIOCOUTQ`. A proxy's buffer
hides the last bytes too, so a transfer may be silent for as long as it has run, up to 30 s.

| Through a proxy that limits the link, with the congestion controller | Link time | Measured | Bytes moved |
|---|---|---|---|
| Publish of 192 MiB at 4 MiB/s (0.2.0, as reported: unresolved after 579 MiB) | 48 s | 49 s | 1.01x |
| Publish of 768 MiB at 16 MiB/s | 48 s | 50 s | 1.04x |
| Read of 96 MiB at 4 MiB/s, and of 384 MiB at 16 MiB/s | 24 s | 24 s | 1.00x |

An adaptive limit on concurrent transfers was considered and not built. The link is already full, and a
commit waits for all buffered bytes whatever their order, so the caller's timeout must cover them anyway.

## Failed connections

The pool reuses its most recent connection, which after a 5xx was the one that had just failed. After a
silent failure, each hedge took the next dead idle connection. One time per origin now covers both failed
and overdue exchanges: an idle connection that has received nothing since then is closed. A flag on retries
was rejected, because a fifth of the segments are hedged, and each would open a connection.

MinIO closes a connection after a 412 without notice, so every 412 closed one. The connection now rests for
250 ms, after which the usual check sees any FIN.

## DNS

Publish p99 with three nodes, while `getaddrinfo` misbehaves:

| Lookups | 0.2.0 | With the last addresses and the changes above |
|---|---|---|
| Healthy | 190 ms | 360 ms (during a parallel build) |
| One stalls for 5 s | 363 ms | 211 ms |
| All fail for 15 s | 10,128 ms | 214 ms |

The gains of the reuse after a 412 and of TLS resumption were not measured by themselves.

## Handshakes on the fleet

On the standard fleet, whose machines lack CPU time, handshakes took 14% of the nodes' CPU time. The nodes opened 800 to 1,900 store connections and 1,000 peer connections
a second. Each stall of a machine causes a burst of requests, and the connections of the last burst had expired after 4 s. A request waited 91 ms at the median for its new connection.

| Option | Verdict |
|---|---|
| Use the oldest idle connection once it is 2 s old, for a minute after the pool has grown | Chosen. It sends no further request. |
| Always use the oldest idle connection | A pool would never shrink, and every large upload would start with a small congestion window. |
| Give a call the first connection that becomes free during its handshake | Not built: each later arrival would then start another handshake. |
| Select X25519 in the code | Those hosts' OpenSSL configuration prefers P-384, which takes 0.74 ms instead of 0.03. That choice belongs to the host's administrator, so the node keeps following it. |
| One peer connection for both directions | Not built. It would halve the 90,000 handshakes of a full mesh, which happen once. |

The peer connections were first blamed on the witnesses of a takeover, and then on gossip. Both guesses were wrong: the workload reads at random nodes, so the mesh simply fills
during the first minute. Its keepalives, every 4 s on 90,000 connections, now start after 45 s. With the old values, one lost probe also closed a connection.
