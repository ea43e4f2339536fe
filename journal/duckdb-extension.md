# The DuckDB extension

## Problem

No real database had the promises about parts. A prototype had three table functions, but no ordinary SQL.

## Decisions

Only the chosen option of each row was built.

| Question | Chosen | Rejected |
|---|---|---|
| When is the definition read? | Once in each transaction, linearizably. That adds a read proof to each insert. | A cached definition, checked in the commit. The first insert after another process's `ALTER` would fail, although nothing was concurrent. |
| How does a listing match the definition? | An empty part names the table's id. | A second read of the properties, which adds a round trip to each query. |
| How do deletes and merges share parts? | Claims and pauses with TTLs, in `merge_lock.h`. | Only `if_version`. A background merge would then fail a lone user's `DELETE`. |
| Where do merges run? | In a private DuckDB instance. | In the user's. Its connection would keep that database alive, and its file cache keeps an entry for every merged part. |
| Where do bounds come from? | The values, with a check that their text converts back exactly. | The Parquet writer's statistics, which omit NaN. |
| How does a transaction read its own rows? | From a copy in DuckDB's buffer manager, made only after `BEGIN`. | A commit under a temporary name, which adds a store write to each statement. |

## Traps

- DuckDB attaches any `s3://` path read-only and requires `httpfs` for it. An optimizer hook prefixes the path.
- `LogicalUpdate::BindExtraColumns` scans a column twice, and the Parquet reader's prefetch then reports a damaged file.
- The private instance at first lacked our file system, so every background merge failed.

## Measurements

Each is one run of `scripts/duckdb_workload.py --fault-interval-s 0`, on the `s3` model and 32 cores with a load average of 20 to 45 from other work. All rows were right.

| Case | Inserts/s | p50 / p99 in ms | Other | Target |
|---|---|---|---|---|
| 16 processes, 30 s | 138 | 110 / 195 | 0.31 PUTs each, with the set-up | 150 at 110 / 250, and 0.3: missed |
| 16 processes, 10 s | 145 | 96 / 1,017 | | |
| 256 connections, 20 s | 813 | 254 / 994 | 1,629 parts at the end | 1,500: missed |

These are from `--case cold-scan --process-count 8` and `--case analytics --size-gb 0.15`, one run each at a load average of 33. The second had only the cache in memory.

| Case | Result | Target |
|---|---|---|
| A cold scan of 1,000 parts, three times | 0.38 to 0.48 s, and 422 to 457 GETs | 0.5 s and 100 GETs: the count is missed. Eight writers put about two parts into a segment. |
| Five queries on 178 MB | Equal results. Warm, each takes 0.09 to 0.17 s longer than on local files, mostly for the proofs of the properties and the listing. | Too small to compare with 1.3 times |

## The first insert after all servers have left

The first insert of each process took about 1 s, which is the p99 of the short run. Alone, it took 1.2 s, and the next ones 0.1 s. The node's counters show why.

| Step | Time | Evidence |
|---|---|---|
| The read of the properties finds the detached server in the binding, retries it for `store_read_delay`, and then loads the table from the store | 0.98 s, as a `DESCRIBE` by itself | 6 `node.reads_delayed`, 9 `node.ping_failures`, 1 `node.reads_from_store` |
| The commit binds a new term | 0.36 s after that `DESCRIBE` | 1 `node.terms_bound`, 7 PUTs |

A server that detaches hands its tables to the others, so this happens only after the last one, and once for each table.
The delay keeps the readers of a failed leader from loading its table all at once. A server cannot tell the two cases apart before it has read that log, so the delay stays.
