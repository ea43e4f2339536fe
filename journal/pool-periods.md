# The periods belong to the pool

## Problem

In 0.6.0 each server had its own `gc-retention` and `gc-undo-period`. A drop got the undo period of whichever process led its table, and the pool's retention followed the greatest of all servers, with a delay of one whole period before it fell.
A trial as a new user showed two effects. An idle DuckDB process with default options led all eight unrelated tables after a rolling restart, and cut their undo period from seven days to one. Another, attached for 4 s with `GC_RETENTION '720h'`, delayed all reclamation by 30 days, and no command could reset that.

## Decision

`gc/state` stores both periods, and `deed settings set` changes them. Every leader reads that object before it opens a log, and then every 5 s or less, so this needs no further request. The rounds no longer compute the periods, and the members no longer state them.

The hard part was the meaning of the existing options, which about 130 tests and scripts pass, as does every configuration of 0.6.0.

| Option | Why not |
|---|---|
| They are initial values, and a difference is a warning, as for `chunk-size` | An operator who raises `gc-undo-period` in the configuration, as the manual of 0.6.0 says, would believe in seven days and have one. |
| A longer value raises the pool's, and only the command lowers it | Any process could still delay reclamation by 30 days, now for good. A node with an old configuration would also revert the command at its next restart. |
| Every longer value is refused | After the command has lowered a period, no node with the old configuration could restart. A pool that was first tried with defaults would refuse its real configuration. |
| **Each period has an origin: default, configuration or command.** A server may extend a default once. A longer value than a configured one is refused, with the command to run. After the command, a difference is a warning. | Chosen |

An option that equals its default counts as not configured, because `CollectorOptions` cannot tell the two apart without breaking its users. One gap remains: in a pool that has only defaults, the first server with a longer value sets it. That is visible in `deed settings show`, and the command reverts it.

**A shorter retention.** The first idea was to apply the new value only after one old period, as 0.6.0 did. That keeps the promise for every replaced version, but a mistaken 30 days would again block reclamation for 30 days.
Instead the state records the old value and the round up to which it applies (S251). Markers are deleted in order, so those markers delay later ones, and one `deed gc run --retention` ends that. Leaders keep resolving replaced versions for the old period until a later marker is deleted.
A version that was replaced before the change, but is condemned after it, gets the shorter period.

**Tables.** A table can only extend the undo period. A shorter one would let a token without the permission for permanent drops make one. The retention has no value for each table, because tables share objects and a marker has one due time; a view keeps one table's state for longer.
`receipt-retention` already belonged to the pool, and stays fixed. `gc-erasure-period` is still an option of each leader.

**DuckDB.** Making it always transient would leave a pool of only DuckDB processes without a collector. A server that drains permanently would still be a witness and a collector actor, and the move planner treats a draining peer as a passing state.
So the attach reads the members, and is transient if another kind of server has an open log. That costs one or two round trips. A process that attaches while no such server runs stays a full server until it detaches, but it can no longer change any period.

## Effect on the other features

| Feature | Effect |
|---|---|
| Drops, undos | The record of a drop holds its lease, so a later change does not touch it. A leader that cannot read `gc/state` applies the last period that it has read. |
| Splits, joins | Every shard has the table's period, which is part of the summary of the properties. |
| Renames, exchanges, backups, exports, restores | The table's period is a property, and goes where they go. A backup pool has its own periods. |
| Views | None. Their leases are explicit. |
| Erasures | None. An erasure overrides the retention for its run, as before. |
| Unloading | The idle timeout follows the pool's retention instead of the node's. |
| Takeovers | The successor applies the same periods. |
| Repairs | A rebuilt `gc/state` has no periods. A running server stores the ones that it last read, and otherwise the first server stores its options. |
| Upgrades | The upgrade takes the greatest values in `gc/state` and the members, or the defaults. It stores them in the write that raises the version of `gc/state`. A separate write came first, and never succeeded against the renewals of the upgrade's claim when the store took 1 s for a reply. |

The periods decide when an unreferenced object is deleted, and never whether it is referenced, so no model changes. The simulator extends and shortens the retention while it interrupts the collector.
