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

## Checks around takeovers

Two owners need a seal or a binding, so S99 checks the store there, and publishes pay nothing.

| Option | Verdict |
|---|---|
| A whole round before and after each takeover | Rejected by computation: twice five round trips are about 0.55 s. |
| A check before a binding | Useless: the binding may be delayed beyond it. `MUTANT_CHECK_PRECEDES_BINDING` in `model/unsafe_store.pml` shows that. |
| A check for cached replies | Written, and then removed. A sealer reads, writes and rereads the head and a slot, so no seal succeeds through a cache: `NoSealSucceedsThroughACache`. |
| A whole round before each deletion | It raised the collector's requests in `ChurnTest` to 0.119 per part, with a budget of 0.1. |
| Two false writes to a key that lives for 10 s | Chosen. They take one round trip, and checks start at most three times per write latency. |
| Waiting for their rejections | With all replies to PUTs lost, no table could be bound. With one write a second per key, a takeover took 3.7 s. A read after 0.5 s then decided, which was [wrong](bugs/condition_check_passes_without_refusal.md). |

These are the seconds until every table of the leader has committed again (`first_commit_max_s` of `deed-load-sim`), as mean / worst.

| Scenario | Seeds | Without S98 and S99 | The seal's check beside the fence | Beside the detection, as built |
|---|---|---|---|---|
| `killed_leader` | 16 | 1.03 / 1.16 | 1.18 / 1.48 | 1.18 / 1.98 |
| `killed_leader_100_tables` | 12 | 1.10 / 1.26 | 1.12 / 1.31 | 1.08 / 1.39 |
| `paused_leader_100_tables` | 12 | 1.61 / 1.75 | 1.58 / 1.74 | 1.59 / 1.71 |
| `killed_leader_3000_tables` | 4 | 4.59 / 4.73 | 4.78 / 4.85 | 4.79 / 4.87 |

Of 20 seeds of `sim/unsafe_takeover_scenario.cc`, 2 to 7 caught each of the four mutants.

## Costs and limits

- Each writing command pays the six round trips, and needs the store to accept writes even if it would
  only forward. A check before the first write of a transient process would avoid both. Only [reading commands](interface-timings.md#the-worst-gaps) have that.
- A store that turns unsafe has up to 90 s before a node notices that takes nothing over.
- The size check sends one chunk. A limit above that can still reject a larger checkpoint or segment.
