# Scoped access, rotation and visibility

## Where scopes are checked

The gateway's only key deleted a native table and its snapshot. The checks could be in `NodeService`, which both servers call, or
in the servers. The library calls the service too and has no caller to check, and the gateway uses namespaces of its own, so they
are in the servers: in the router, and in the S3 server beside `CheckBucket`, which also sees the source of a copy.

A route needs the path's namespace by default. A mutation with a body needs all namespaces until it states otherwise, because
the body may name any. The visitor of mutations has no generic overload. So a forgotten route or mutation fails closed, or does not compile.

Writing includes reading: a rename or a refusal reveals a part anyway. Views need `write`, since a release can end the undo of a drop.

## The peer secret

| Option | Cost |
|---|---|
| Two secrets in three phases, with nodes that poll | A wait of several poll intervals, during which the leaked secret works. The old connections must be closed in the end anyway. Not built. |
| Reload on SIGHUP | Embedded nodes have no signal. Not built. |
| One secret, read again after a failed handshake | Calls fail until both sides have read it. Chosen. |

Three rotations in 20 s at 400 parts/s on the `s3` model, one run each, at a load average above 100 on 32 cores:

| Nodes | p99 without, with | Maximum without, with | Leaders fenced |
|---|---|---|---|
| 3 | 139, 143 ms | 0.2, 0.3 s | 0 |
| 30 | 164, 212 ms | 0.4, 2.1 s | 0 |

The cause of the 2.1 s was not examined. The least interval of 1 s between two reads of the secret is a candidate.

## Usage

`deed du` lists the parts. That needs no new peer request, is exact for split and idle namespaces, and obeys scopes, but takes
4 s per million parts. The metrics use running totals in the leader's part table instead. Their bytes include dropped parts,
because a drop moves its parts without reading them, and reading 3 million sizes would stall the leader.

## Ceph RGW 16.2

0.2.0's probe ended with "no write was applied": RGW compares `If-Match` with the ETag without quotes. The client now sends that form
to every store, instead of detecting RGW. MinIO and SeaweedFS accept it, and a store that does not fails the check at the start.
