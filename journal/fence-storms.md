# Fences that keep a fleet overloaded

## Problem

An id within an inherited [claim lease](claim-lease.md) needs a fence, which is a claim in every shard (S110). On 300 nodes that were short of CPU time, fences rose from 193
to 1,555 a second. With about 100 shards, they were the [3.4 million repeated operations](fleet-after-packs.md#300-nodes) of that run.

## Causes and changes

| Cause | Change | Test |
|---|---|---|
| One of many slow shards outlasts the timeout of a call, and each retry repeated the whole fence. | `FenceCache` remembers the shards that have the claim. | `ARetryDoesNotRepeatTheClaimsOfAFence` |
| A round with the witnesses failed after 2 s, which made the lease count as inherited. | Its timeout is 10 s. Pings still detect a witness that has failed. | None of its own |
| A slow leader kept extending its lease, so each failure covered all ids in flight. | It does not extend it for 5 s after a round of 500 ms. Claims then wait for their writes, and need no rounds. | `ASlowNetworkEndsTheLeasesWithoutAFence` |
| A release keeps the lease up to the newest reserved id (S139), and claims arrive during its round. So almost every move of a busy shard made all older ids need a fence. | A closed lease reserves no id. `claim_witness.pml` has that rule. | `AHandoverBesideRunningClaimsCausesNoFence`, which had 10 fences before |
| A fence grows with the number of shards. | See [split-policy.md](split-policy.md#on-300-nodes). | |

With the first three changes and 32 shards, a later fleet had no fence in most seconds. Its rolling restart still had 280 to 1,400 a second, beside only a few failed rounds
and seals. That led to the fourth change, which no fleet had run when this was written. The first three were not measured apart.

The first guess was that a call repeats its fence after an error. It does not: each claim is repeated until the deadline, so only the retries of clients do.

## Not built

| Option | Why not |
|---|---|
| A lease also has a lower bound, so that a backlog needs no fences | Inherited leases would become a list of intervals, and raising the bound needs the precautions of a release. |
| One recovery for each takeover, which collects the executed ids from all shards | Each shard would have to store the terms whose grants it rejects, and search its archived receipts. |
| A fence replaces the claim while the id's shard has no leader | That shard may have executed another use of the id itself. So a plain id still waits for that shard, and the p99 of the other shards rises 4 to 11 times while one leader is replaced. Aligned ids do not wait. |
