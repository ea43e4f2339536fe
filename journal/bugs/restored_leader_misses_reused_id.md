# A leader that resumed from a memory snapshot missed a reused id

**Found by** the design of the [claim lease](../claim-lease.md), which stated that only a store request could close this gap. That was wrong: another process's memory can.

**Cause.** The restored leader had forgotten the claims that it granted after the snapshot, and granted the same ids again until its first write failed.

## Options

Only the last two were built.

| Option | Result |
|---|---|
| A read proof (S15) before each grant | It adds a serial read, and misses a claim whose segment was never sent. |
| Callers compare the log positions that they have heard (S97) | It is free, but two callers need not have heard the same. |
| A claim in two shards | Two concurrent uses can each win one, so neither commits. If one process leads both, the claim needs a serial write. |
| One peer counts the leader's rounds | Its failure stopped a healthy shard. In `one_table_killed_leader`, the p99 of the independent shards rose 5.9 times. |
| Two of three peers count them, and the third is asked after 3 ms (S139) | Chosen. That ratio is 0.93. A claim waits for one more network round trip, which concurrent claims share. |

`claim_witness.pml` has three rules that the first design lacked or had wrong:

- An id is reserved before its round. Otherwise a snapshot between the round and the grant has the right count, but not the claim.
- A release keeps the lease of the reserved ids. The model found this.
- A claim whose round has failed waits for its write, since the witness may not have counted that round.

## Cost

If two witnesses fail, a leader's claims wait until the ping times out, and the ids of its current lease, about one second of them, need fences.

## Remaining gap

A restore of both the leader and a witness may go undetected. A leader therefore prefers witnesses on other hosts. The model has one witness, which stands for the one that two majorities share. No protocol without a serial write can survive a restore of
all processes: the first use is then stored only in the log of its home, or is still on its way there, and the second use cannot stop it without a write to that log.

**Test.** `IdClaimTest.ALeaderThatIsRestoredFromAMemorySnapshotDetectsAReuse`, `deed-sim --operation-ids`, and the mutants of S139. The simulator cannot copy a process, so it produces what
such a restore leaves: a counted round, and a commit without a claim.
