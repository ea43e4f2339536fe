# The independent check of the first changes for 0.7.0

A model that wrote none of these mechanisms read them where they meet other features, ran the history checker on real processes, and ran new seeds of the [combined simulation](combined-simulation.md).
The machine had 32 cores and a load average of 45 to 68. No acknowledged commit was lost, and no recorded answer broke one of the five promises.

## Promises and their checks

The codes are those of the [history checker](../tests/history_checker/README.md), which checks all of its promises in each run.

| Mechanism | What the manual promises | Codes | Faults that forced the order |
|---|---|---|---|
| Commit witness | Commits are durable, and reads are current, without the later read of the head. | B1, B5, OUT1, RD1 | Kills of two nodes, power losses, pauses, partitions in one direction, late writes |
| Tombstones | They read as collected segments, contradict no evidence, and keep no erased byte. | B4, OUT6, RD3, DMG3, DMG7 | A retention of 3 s, `deed gc run`, `fsck` and `repair` beside the load, an erasure with kills |
| No id claim in the home | A retry returns the first outcome. An id and a first name are executed once. | OUT1 to OUT3, B2 | 80% plain ids, four racing clients, splits and joins |
| Zonal mirrors | All promises hold while a bucket is cut off or lost. | B1, B5, RD1, REC1 | Outages and losses of buckets, switches of the log type, pauses |
| Fence-first takeovers, relay | Every call settles, and the feed skips nothing. | B2, FEED1 to FEED3, REC1 | Kills, failed handovers, split brain, dead connections |
| Timestamps as labels | A restore selects a state that existed. No TTL ends early, and each one ends. | VIEW3, VIEW4, VIEW7, ENG3, ENG4 | Clocks that are up to 400 s wrong, exchanges |
| Format 6, pool periods | The upgrade keeps all parts and the periods, and an older node commits nothing after it. | UPG3, RD3, VIEW3 | An upgrade from 0.6.0 under load, with one paused older node |

## Runs on real processes

Each has five nodes and 50 or 60 s of load.

| Code | Seed and options | Operations | Faults | Violations |
|---|---|---|---|---|
| Witness, relay | 11; S3's latency | 3,988 | 7 | None |
| The same | 12; exchanges | 4,176 | 26 | None |
| The same | 13; MinIO | 2,538 | 18 | None |
| Also ids and timestamps | 21; wrong clocks | 4,139 | 23 | Two kinds, both false alarms |
| The same, with the checker corrected | 21; more clock faults | 5,436 | 20 | None |
| Also zonal mirrors | 31; zonal | 2,453 | 29 | None |
| The same | 32; zonal, lost buckets | 1,203 | 24 | None |
| Also pool periods | 41; upgrade | 4,469 | 16 | One kind, a false alarm |
| The same, with the checker corrected | 41; upgrade | 4,003 | 17 | None |
| The same | 42; upgrade of zonal logs | 2,366 | 14 | None |
| Also the request windows and the fixes below | 51; wrong clocks, exchanges | 4,123 | 27 | None |
| The same | 52; zonal, throttling | 3,443 | 13 | None |

The run with seed 12 had 14 seals, 5 missed witnesses, 260 tombstones and 2,350 relayed calls. [The list of changed tests](changed-tests/checks.md) explains the false alarms.

## Finds of the combined simulation

| Find | State |
|---|---|
| [A transfer staged parts that were not in effect](bugs/transfer_stages_unproven_parts.md), as in 0.6.0 | Fixed |
| A node aborted in 1% of the seeds, because an excision started after another task had reserved its tiers. A spawned task starts only when its caller suspends. | Fixed: the excision repeats its check. Only those seeds cover it. |
| The undo of a drop in a split table, just after its undo period, succeeded with an earlier logged cut. The main simulation found it too. | Fixed: it is `expired`. |

After the first two fixes, 1,200 new seeds passed. So did 600 more with the third fix and the request windows.

## Not checked

No run changed a period with `deed settings set` under load, restored a real process from a memory snapshot, or used more than one machine.
