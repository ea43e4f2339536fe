# The memory of concurrent resolves

A manifest is a few kilobytes for most parts, and 100 MB for the largest. A resolve learns the size only from
its reply. Each one in flight held about two copies on its node and one or two on the leader, so 24 resolves
of the largest part ended two nodes that had 4 GiB each.

## Options

| Option | Result |
|---|---|
| A limit on concurrent resolves | Rejected: a limit that is safe for 100 MB starves ordinary parts |
| One query for concurrent resolves of a name | Rejected: it does not help with different parts, and under S15 a resolve waits for the next query |
| A budget on the leader alone | Rejected: the replies of several leaders add up on one node, and a slow reader would delay the others |
| The request states a size limit, and the leader shares its stored bytes | Chosen |

The rejected options were not built.

## Design

- The leader holds a pointer to the stored part during the proof, and the reply is a Cord over those bytes.
- A resolve takes, without a wait, 1/256 of what is free of 128 MiB, and at least 16 KiB: 512 KiB on an idle node,
  and the minimum from about 900 concurrent resolves. The leader answers for a larger part with its size, at once
  and without a proof. The node reserves that in a second budget of 128 MiB, in arrival order, and sends a new
  request. So the extra cost is one round trip between nodes, and no result is shared (S15).
- The read of a replaced version's segment reserves its size in the same budget.
- The results for one large version share their decoded locations, which also covers the gateway and the library.
- An HTTP request may hold its part for as long as its client reads. A large part counts once toward 640 MiB.
  A request whose part does not fit frees it, waits for its size, and resolves again. This budget is not in the
  node, because a library caller that holds parts would block its own next resolve.

A leader of version 0.1 ignores the size limit, so the bound on transfers starts when the leaders are upgraded.

## Measurements

Two nodes and the emulator's `s3` model shared a 32-core AMD EPYC machine with other work. The other node, not the
leader, got the requests. No case raised the leader's peak. A 503 came at the 30 s timeout.

| Concurrent resolves of 100,000 files | Peak before | Peak after | Result |
|---|---|---|---|
| 100, with short paths | 1.3 GB | 464 MiB | All 200, in 8 s |
| 24, with paths of 1,024 bytes | Above 4 GiB | 1,132 MiB | All 200, in 26 s |
| The same, of 8 different parts | Not measured | 1,617 MiB | 20 with 200, 4 with 503 |
| The same, of a replaced version | Not measured | 856 MiB | 16 with 200, 8 with 503 |
