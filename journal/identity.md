# The identity of a pool and of a process

## Problem

0.2.0 proved the authorship of writes, but guessed about everything around them. Each of these was reproduced:

- `deed drop --pool COPY` emptied the table in the original pool. The copy's binding named the original's leader, and both had the
  same secret.
- A node whose pool was deleted or restored kept acknowledging, and one name got two owners.
- A missing register read as its default value, and the next update created it.
- A process whose memory was restored acknowledged a second body under an attempt id that it had drawn before the snapshot.

## Pools

| Option | Verdict |
|---|---|
| Compare endpoints or bucket names between peers | Breaks one store under two names, and a moved pool. |
| A challenge object for each pair of nodes | 90,000 writes at 300 nodes. |
| Each process has a random id in `members/`, and both sides of a call find the other there (S25) | **Chosen.** One cached read per member shard. A process that started after the copy is in only one of the two pools. |

A command without a log is not a member, so it stores one introduction for the node that it calls.

A missing register needs evidence that it should exist. Format 3 creates `gc/state` and the member shards before `pool`,
and a marker with each binding (S26). That is why the upgrade stops all nodes once.

A restore need not change a register, if the copy is newer than the last checkpoint. So a writer also samples its recent
segments (S27). The simulator found two gaps in the first version, which read only the newest segment: the writer could add a
segment after the lost ones, or a checkpoint could raise the floor past them first.

## Processes

A snapshot can be taken at any instant, so only a request that is sent after a batch closes can show whether an earlier run
has used its slot. The PUT itself shows that, unless the collector has emptied the slot. A read of the head shows that.

| Option | Verdict |
|---|---|
| Acknowledge while a head read of the last 2 s was good | A restored process has such a read in its memory, and its clock may be restored too. |
| Detect the restore from the store's `Date` header, or from broken connections | Timing, not proof. |
| Read the head beside each segment, and the open slot for each read proof (S5, S15) | **Chosen.** |

The head read takes 25 ms at the median and ends before the PUT, and any later one serves as well. It adds 8% to the cost of a
segment. A read proof takes two GETs instead of one. In a throttled bucket the head reads compete for the read limit;
[store-congestion.md](store-congestion.md) has that cost. [repeated-segments.md](repeated-segments.md) has the further checks that
copies need.

The simulator clones a process by running two simulations with one seed, and then gives one the other's store. The clone has the same
random generator, which a kernel would reseed. That exposed equal ids for different bodies, so an id now also depends on the
checksum of its records.
