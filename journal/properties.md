# Namespace properties and shard keys

An engine's insert puts a part and a deduplication marker, and requires that the schema is unchanged. If the schema is a part, those three names hash to different shards of a split table.
Most inserts then need a transaction across shards, and all of them lock a name in the schema's shard.

## Decision

Each shard stores a copy of the properties (S141), and names with one prefix up to a delimiter share a shard. A guarded insert is then one record in one shard.

| Option | Insert | Change of the schema |
|---|---|---|
| The schema as a part with `require` (still supported) | A transaction across shards, with a shared lock in the schema's shard | One record |
| Shard keys alone | Two shards, since the schema has another key | One record |
| Properties alone | Two shards, since the part and its marker have different names | All shards |
| Both (chosen) | One record | All shards; writes stop for about three store writes |

The two middle rows are reasoned, not measured. The costs: one leader serves a whole shard key, and the delimiter cannot change while the table is split.

Three features use the same mechanisms:

- A deletion is a version of the properties (S144), so refusing a late insert needs no further lock.
- A sequence is the version's index (S142), so it needs no counter. Only [a copy](bugs/copy_loses_sequences.md) stores it in a field.
- An expiry is a record that respects locks (S143), so no read or condition depends on a clock.

## Measurements

Load simulator at da97cd3d, with 64 partitions. It stands for 8,000 guarded inserts a second, as 2,000 with four times the CPU cost.

```sh
deed-load-sim healthy --seed SEED --properties 0|1 --partitions 64 --guarded-fraction 1 --rate 2000 --cpu-slowdown 4 \
  --nodes 24 --shared-links --link-mib 160 --cold-start --shared-fraction 1 --warmup 5 --duration 5 \
  --part-median-bytes 1024 --part-p99-bytes 1024 --settle-timeout 5 --metrics
```

| Schema | Publish p99 in ms, seeds 1 / 2 / 3 | Goodput fraction |
|---|---|---|
| A part | 373 / 371 / 466 | 0.99 / 1.01 / 1.02 |
| Properties, with the partition as shard key | 343 / 408 / 327 | 1.01 / 0.979 / 0.999 |

Both miss the target of 200 ms, and their ranges overlap. The table never split, so every insert was one record in both variants.
These runs therefore show no gain, and do not measure the case for which the design exists. The next measurement needs a table that is split before the load starts.

## Checks

`model/tables.pml` checks S141-S145 in four scenarios, the largest with 2.9 million states. Each of its 10 mutants violates an assertion.
It omits joins, takeovers and changes of the delimiter. `sim/engine_oracle.cc` and `tests/node/property_test.cc` check the code.

Not yet run: the source mutants `expiry_ignores_lock`, `expiry_uses_stale_entry` and `revision_gets_later_properties`, so the simulator may miss them.

The model also caught four mutants that were then removed, because they have no counterpart in `sim/mutants`: a change that ignores a name's lock, a change with a stale shard map,
an expiry by one clock, and the use of a view's copy for a later revision.
