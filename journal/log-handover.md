# Handing over a whole log, and tables without a binding

**This is a design with two Spin models. Nothing of it is built.** Figures marked (E) are estimates.

## Problem

Ownership is stored for each table, so every change of ownership costs store writes for each table. Three symptoms have that one cause.

| Symptom | Simulated or measured | Writes |
|---|---|---|
| A takeover grows with the tables. | About 1 s for 28 tables, and 4.9 s for 3,000 | A binding and then a marker for each table. The slowest of those decides. |
| A restart pauses each table for about 250 ms. | The p99 of a rolling restart is 644 ms on the fleet. | A release, a binding and a marker, one after another |
| A rarely written table costs 16 to 21 requests for each part. | A p99 of 0.7 to 1 s with 100,000 tables | A binding, a marker, a pack, a release and an unloaded term |

The design makes ownership *implied* in two ways. A log's end implies the next term of all its shards, and a name's hash implies the leader of a table that has no binding.
The first is useful alone, and should be built first. The second needs it, since each log will then lead some ranges.

## Part 1: a log names its successor

### Rules

1. **The fence decides the successor, once.** The write that fences a head also stores the id and address of the fencer's log, or none. No later write changes that. A collector, a command and a repair store none.
   So every head of formats 1 to 6 has none, and keeps its meaning.
2. **A writer may name its successor in its last record.** It stops serving all shards when it appends that record, and appends no other. If the record is in the log, it overrides the head. Checkpoints keep it.
3. **A term that ends with its log continues in the successor.** If term *t* has no release in log A, and A is sealed or has such a record, then term *t* + 1 is in A's successor. That term is *implied*.
   A search starts at the binding's last term, and follows the successors. It stops at an open log, at a release, at a log without a successor, or before a log that it has visited.
4. **A node binds a term only where the search has stopped at an ended term.** It writes the implied terms before its own. So an explicit and an implied term never compete, although different registers store them.
5. **A successor serves an implied term without a write.** If the ended log shows the term as open, it needs no read of the binding either, and takes each such term once. Otherwise it rereads the binding after the logs, as S11 does.
   The check of S99 follows the fence instead of the binding, so it runs beside the walk.
6. **Bindings are rewritten in the background,** with the marker, after a named checkpoint has the shard's state. That is the write that drops the earlier terms today. A log forgets a term only once the binding starts at a later one.
7. **A successor outlives the log.** The retirement copies it from the record into the head, which is never deleted. A late binding can still name that log.

A successor that dies is itself succeeded, so no pointer needs to change. Two nodes that fence each other form a cycle, and their shards get explicit bindings as today.

### The chains

| Step | Killed leader | Graceful exit |
|---|---|---|
| 1 | The head is read and fenced, beside the load. | The successor loads the checkpoint and follows the tail, while the leader serves. |
| 2 | The seals, and a read of the head | The last record. Calls wait from here. |
| 3 | The first commit. The callers replace all routes to the old log at once. | The leader tells the successor and its callers, and the first commit follows. |
| Serial writes until that commit | 3 instead of 5, and none for a table | 2 instead of 4 |
| (E) | 0.55 s, and 0.7 s for the slowest table | A pause of 80 ms instead of 250, so a p99 near 300 ms in a rolling restart |

The loads remain, and they are reads. The successor loads a shard at its first call, and the others in the background, so 3,000 idle tables delay no busy one. The sections of a checkpoint should be read once for all shards that they hold.
One node gets the whole log, so the successor is the least loaded of the first few ranked ones. The planner spreads the shards later, if they need that.
A leader whose own key range is slow opens a new log, and hands over to itself.

### One state machine

`src/recovery` replaces `LogRecovery`, and the states of `Takeover` that end and bind terms. It has one machine for each log, which maps events to actions without I/O.

| State | Event | Next state and actions |
|---|---|---|
| Suspected | The writer answers, directly or through a relay. | Ended |
| Suspected | The writer has exited, or the log has stood still. | Fencing: read and write the head, load, ask the witnesses |
| Suspected | The writer offers its log. | Following: load, and reply when current |
| Fencing | The head names this log; another; none. | Sealing; ended, with that route; sealing, and then explicit bindings |
| Following | The last record is in effect; the writer fails. | Serving; suspected |
| Sealing | The view is sealed, and the check has passed. | Serving: adopt shards on demand |
| Serving | Every binding has dropped the log's terms. | Ended |

Evacuation plans, several successors, the limits on concurrent moves and the adoption by restarted servers can then be deleted. A restarted server inherits its own earlier log by rule 1.
Release requests remain only for a complete partition, until calls can pass through the store.

## Part 2: ranges of names

The hashes of the names form 1,024 fixed *ranges*. A range is led like a shard, with a binding, terms and part 1. Its state has an *entry* for each of its tables that was ever written.

8. **The range's leader leads each table whose entry is not detached.** The first write is one record, which creates the entry. It needs no binding, marker or term.
9. **Idle tables stay in shared runs.** A checkpoint of a range flushes the small tables into catalog runs whose keys start with the table's name, and receipts likewise. A write after an idle hour reads one or two blocks. Nothing is unloaded.
10. **Only a record of the range detaches a table.** It acts as a release, and states the last term. A node then overwrites the binding if that has no later term, and continues as today. The planner detaches a table that is busy, large or about to be split.
11. **A detached table returns by a term in its binding** that names no log, after a release. The range takes it back only if that term is later than its entry's. This replaces the unloaded term.
12. **A binding of an earlier format counts only once the range has logged it.** The first use of a name without an entry reads its binding, and logs the table as detached if there is one. That read runs beside the wait for the batch.
    So a late create by an old process cannot hide a table. The next leader marks the binding as confirmed, and nobody asks the range again.
13. **A reader trusts a confirmed binding that has not returned.** Otherwise it loads the range, between two equal reads of the binding.

A first write then costs one GET and a share of a segment, and takes one commit and at most one read: 85 / 170 ms (E). A caller needs the routes of 1,024 ranges, which gossip carries, instead of one for each table.
The price is that a light table is led by an arbitrary node, so two thirds of its payloads cross a zone until it is detached. A damaged range affects a thousandth of the light tables, instead of one.

## Effect on the other features

| Feature | Part 1 | Part 2 |
|---|---|---|
| Takeovers | See above. A planned move of one shard keeps its release and binding. | A range is taken over as one shard. |
| Splits and joins | Locks end with their term, implied or not, so S40 and S41 hold. The shards of one table that shared a log still do afterwards. | Only a detached table splits. Its shards have bindings, and never belong to a range. It returns only as a sole shard. |
| Drops and undos | None. The purge continues in the next term. | Dropped parts stay in the shared runs until the undo period ends, so a range needs an index of due times. A deferred drop detaches first. |
| Renames and exchanges | None | Parts move between tables as today, with one lock for each table and not for the range. A transfer of a namespace passes whole runs (S152), so both tables detach first, unless all their parts are in memory. |
| Views and revisions | A revision names a log, and continues across terms as today. | A view keeps former runs (S117), which would pin the other tables' removed parts. So it detaches its table. Version indexes stay per table. |
| Backups | They read through the loader, which follows rule 3. | The listing of namespaces merges the ranges' entries with the bindings. It reads 1,024 ranges instead of listing a million keys. |
| Repairs | A repair fences with no successor, but must follow an existing one (S73). A lost head also loses its pointer, so a successor logs that it inherits, and the repair searches for that record. If it finds none, it seals all logs before it binds. | A lost entry looks like a new table. So lost records make the whole range `corrupt`, and its salvage lists every table that it mentions. |
| Damage (S30, S78) | The marker follows the first commit instead of preceding it. A rollback of the binding alone is harmless for an implied term, since the heads still lead to it. A rollback of the head shows as a seal in an open log. | The range has a marker, and its tables have none. A detached entry shows that a binding must exist, once the range has recorded its first term. |
| Erasures | A log that is not retired still holds removed data. So an erasure forces the background loads and rewrites. | A range rewrites its runs and repacks once in each period, for all its tables. No table needs waking. Names stay for ever, as today. |
| Unloading | A released term is not inherited, so an unloading that a crash interrupts ends as today. | It is replaced by rules 9 and 11. Existing unloaded tables return at their next use, or when their receipts expire. |
| The collector | It must follow the pointers to take over the shards of a dead log. The references of a shard stay counted in any log. | A shared run is an ordinary reference. |
| The commit witness (S200 to S204) | The successor is the witness, so its revocation is a local call. A writer that ends its own log needs none. | None |
| Zonal logs | The pointer is in the head, in the standard bucket. Mirrors do not need it. | None |
| Upgrades | Both need an entry in the feature table. An older node would bind despite a pointer, which is the mutant `BINDS_DESPITE_POINTER`. | An older node would bind without a detachment. |

## The models

| Model | States | Mutants, which all fail |
|---|---|---|
| `model/designs/log_handover.pml` | 12.2 million | Rule 1: `POINTER_REPLACED`. 2: `FENCE_OVERRIDES_RECORD`. 3: `SERVES_BEFORE_SEAL`, `INHERITS_RELEASED_TERM`. 4: `BINDS_DESPITE_POINTER`. 5: `INHERITS_TWICE`, `BINDING_NOT_READ_AGAIN`. 6: `IMPLIED_TERM_FORGOTTEN`. 7: `RETIREMENT_DROPS_POINTER`, `RETIREMENT_DROPS_RECORD`. |
| `model/designs/name_ranges.pml` | 239,000 | Rule 10: `BINDS_BEFORE_DETACHMENT`, `LATE_BINDING_REPLACES_RETURN`. 11: `OLD_RETURN_COUNTS`. 12: `OLD_BINDING_NOT_READ`, `OLD_BINDING_NEEDS_NO_DETACHMENT`. 13: `OLD_BINDING_OVERRIDES_RANGE`. |

The first has three terms and one slow search. With four terms, or with any log ending by a record, the search did not finish in minutes. The models do not cover each other, damage, an unsafe store, a restored memory snapshot,
or how long a range keeps the state of a table that it has detached. A restored writer forgets which terms it has inherited, so rule 5 relies on S5 to stop it. Add that case to `restored_writer.pml` before building.

## Options that were rejected by reasoning

| Option | Why not |
|---|---|
| Write the bindings in batches, or with more connections | It lowers the constant, but the slowest of thousands of writes still decides, and a restart still needs three in a row. |
| Let a later fencer replace a pointer to a dead successor | The first successor may have served. `POINTER_REPLACED` shows it. |
| Set the pointer after the seal | It costs another serial write. Until then, nobody could bind a term either. |
| Bind tables to a server id instead of a log | The mapping from ids to logs is the same pointer, but it cannot move a dead server's tables. |
| A binding always overrides the range | The range's leader would have to read it for every commit, or miss a concurrent create. |
| Ranges by name instead of by hash | Listings would be cheaper, but the ranges would need their own splits. |
| A warm standby | The fence already hides most of the load, and a standby reads every tail while nothing fails. |
