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

## The targets on the build before the release

Each row is one run of `scripts/duckdb_workload.py` on `5868c0e5`, on 32 cores with a load average of 26 to 95 from other work. Every run checked its rows.

| Case | Result | Target |
|---|---|---|
| 16 processes, 30 s | 142 inserts/s at 106 / 190 ms, and 0.30 PUTs each | The rate of 150 is missed. The others are met. |
| A cold scan of 1,000 unmerged parts from 16 writers | 0.37 to 0.44 s, and 284 GETs | The time is met, and 100 GETs are missed. |
| The same inserts with background merges, as by default | 5 parts; 0.17 to 0.26 s, and 5 GETs | |
| Five queries on 10 GB, from the disk cache, without DuckDB's own file cache | Equal results, in 2.0, 2.1, 1.8, 1.2 and 1.4 times the time of local files | 1.3 times: missed by four queries |
| Ten minutes with 6 processes, a kill or pause every 5 s, 10% ambiguous writes, updates, deletes, merges and the collector | 12,997 commits, 238 conflicts, 15,477 deleted objects, and 11,323,000 right rows | Met |

```sh
scripts/duckdb_workload.py --process-count 6 --duration-s 600 --ambiguous-fraction 0.1 --change-fraction 0.1 \
    --attach-option "GC_INTERVAL '1s'" --attach-option "GC_RETENTION '10s'"
scripts/duckdb_workload.py --case analytics --size-gb 10 --attach-option "CACHE_DIRECTORY 'cache'" --attach-option "CACHE_DIRECTORY_LIMIT '12GiB'"
```

On an idle machine, three runs of 30 s at `e600225a` had 141, 137 and 141 inserts/s at 106 / 195, 111 / 199 and 107 / 199. With 256 connections they had 1,918, 1,911 and 1,927 at a p99 of 210 to 232,
and ended with 1,532, 3,133 and 3,471 parts, which meets that target.

No commit of the long run was unresolved, since the nodes settled each ambiguous write within the timeout. The tests of the extension cover that error.

**The rate of inserts** is that of 16 callers who each wait for a read proof of the definition, and then for a commit.

| Remedy | Inserts/s | p50 / p99 | GETs | Why it was not kept |
|---|---|---|---|---|
| None | 142 | 106 / 190 | 17,059 | |
| A proof never waits for a segment's round | 149 | 101 / 167 | 20,794 | It costs [the fleet](read-proofs.md#sharing-rounds-again) requests and CPU time. |
| A cached definition, checked only by the commit | 196 | 74 / 177 | 11,557 | The first insert after another process's `ALTER` fails, and a query would need a second check. |

**The GETs of a cold scan** are one for each segment that holds parts, and 16 writers put 3.5 parts into a segment. Only merging lowers that count.

**Analytic queries** wait for two proofs in a row, and then for each column chunk. In a profile of the grouping query on 2 GB, DuckDB had 67% of the samples, the kernel 17%, and our library with its checksums 4%.
With DuckDB's file cache, which is on by default, the sum, the grouping and the text search took 2.3, 1.3 and 1.1 times as long as on local files, instead of 2.2, 2.4 and 1.5. The sum's difference is then the proofs' 0.1 s.

## The first insert after all servers have left

The first insert of each process took about 1 s, which is the p99 of the short run. Alone, it took 1.2 s, and the next ones 0.1 s. The node's counters show why.

| Step | Time | Evidence |
|---|---|---|
| The read of the properties finds the detached server in the binding, retries it for `store_read_delay`, and then loads the table from the store | 0.98 s, as a `DESCRIBE` by itself | 6 `node.reads_delayed`, 9 `node.ping_failures`, 1 `node.reads_from_store` |
| The commit binds a new term | 0.36 s after that `DESCRIBE` | 1 `node.terms_bound`, 7 PUTs |

A server that detaches hands its tables to the others, so this happens only after the last one, and once for each table.
The delay keeps the readers of a failed leader from loading its table all at once. A server cannot tell the two cases apart before it has read that log, so the delay stays.
