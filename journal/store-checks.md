# Checking the store

## Problem

The probe ran only when a pool was created. After a restart on a store that ignored conditions, both
creates of one name committed. The probe also read each key only once, after its writes, so a cache
never held an older reply to give it.

## Design

One key goes through the life of a register: read, create, read, overwrite, read. Each read is sent both
whole and as a suffix range, and a write with a false condition runs beside each of the last two. That is
five round trips and a DELETE, or 11 requests.

| Option | Verdict |
|---|---|
| One elected node checks for the fleet | Rejected. Proxies are often per machine, so each node must check its own path. |
| Check with a false write to `pool` or to the node's head | Rejected. On a defective store the check itself would damage the pool. |
| Check while the log opens, to hide the latency | Rejected. A starting server seals its earlier logs, and on such a store a seal replaces a segment. |
| A key per round and node, about every 60 s | Chosen. Computed at S3's prices: $0.00002 a round, or 0.4% of the target cost at 300 nodes and 40,000 parts/s. |

A false alarm stops a healthy node, so the monitor stops only on proof.

- A 412 for the current version is no proof (S2). Sixteen of them refuse a start, but a running node only
  logs them.
- The sweep deletes a probe key after 5 minutes, and a paused node would then see a 404 for its own write.
  So a verdict counts only within the round's 30 s.
- A restored snapshot can resume a round without any elapsed time, so a second round must confirm.

The simulator ends 5% of its seeds by making the store ignore conditions. It catches both mutants of S28.

## Costs and limits

- Each writing command pays the six round trips, and needs the store to accept writes even if it would
  only forward. A check before the first write of a transient process would avoid both, and is not built.
- A store that turns unsafe has up to 90 s before a node notices.
- The size check sends one chunk. A limit above that can still reject a larger checkpoint or segment.
