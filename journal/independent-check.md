# An independent check of the promises

The simulator, the history checker and the product can share a misunderstanding. `tests/audit` was
written from the README and the user documentation, without reading `src/history` or the generator.

## What is promised

"Audit" is `tests/audit/run_audit.py`. "Once" is one try on a local cluster. A * marks what the first
version of the audit did not check under faults.

| Source | Promise | Checked by |
|---|---|---|
| 1 | An acknowledged part survives kills, pauses, partitions* and power losses* | Audit: every name is read after all nodes were killed |
| 1 | A part names the operation that bound it, and a node that received that; a commit has evidence* | Audit |
| 2 | A name has one owner; a version is never reused | Audit |
| 2 | A rename, also across namespaces, happens once or leaves its source | Audit |
| 3 | `committed` takes effect; `refused`, 412 and 404 never do; their reason and `mutation_index`* are true | Audit |
| 3 | A retry, wait or abort on any node or interface* gives the first outcome, also if it races the first try*; every operation settles | Audit |
| 3 | `aborted` needs an abort; an id that is reused for other content is rejected* | Audit |
| 4 | Each live part stays readable, with its own bytes, while the collector deletes; also large* and packed* ones | Audit |
| 4 | A replaced version is readable for the retention period; a current one never expires* | Audit, with 1 s |
| 5 | Reads and each page of a listing are linearizable, across all interfaces and long-running embedded nodes* | Audit |
| API | A transaction is atomic and applies in order; a clone binds a version that was current during the call | Audit |
| API | Snapshots, drops, concatenations, derived clones and `require`* | Audit |
| API | `If-Match`, `If-None-Match` and `if_version` hold | Audit |
| API | Attributes follow a part; sizes are right; a manifest id determines the files* | Audit |
| API | Every namespace that was written is listed* | Audit, after the faults |
| API | A damaged reply of the store is never served | Audit |
| Gateway | Tries with one invocation id execute once; 503 is the only ambiguous status | Audit |
| Gateway | An acknowledged UploadPart survives; a completion, an abort, DeleteObjects and a copy are atomic* | Audit |
| CLI | After exit code 1, the run has changed nothing | Audit, if a try exits so |
| README | Nodes need no synchronized clocks* | Audit on several machines |
| API | An expired id is `below_horizon`; a reused key is never `committed` | Once: finding 2 |
| API | The retention period is the servers' greatest | Once, restarting a node with 600 s and then 0 s |
| All | Pool settings are fixed at creation | Once, restarting a node with another `receipt-retention` |
| All | Names are compared by byte, and stay text | Once: finding 6 |
| All | Input above a limit gets a quick error and commits nothing | Once: findings 3 to 5 and 8 to 11 |
| API, gateway | No condition header is silently ignored | Once: finding 7 |
| CLI | A published directory is stored whole or not at all | Once: finding 1 |
| Others | Tokens, TLS, the probe, `fsck`, shutdown callbacks, listings of several pages, UploadPartCopy | Not checked here |

## The audit

Each client process has about 30 threads and one embedded node. Every 4 s, on average, some node is killed,
terminated or paused for 1 to 7 s, and every 10 s one is cut off from the store or loses all its replies.
For 8 s of every 12, each of 14 store faults has a probability of 1.5%. The collector runs every second.
Names form groups of six in two namespaces, and a depth-first search must find a linearization of each
group. A run also fails if a kind of fault, outcome or deletion never occurred, or if the checker misses one
of five falsifications of the run's own record.

Linearizability needs one time axis for several machines:

| Option | Result |
|---|---|
| All clients on one machine | Rejected: no embedded node would be on either side of a partition |
| Each machine's clock, widened by a bound on the skew | Rejected: the verdict would rest on that bound |
| Ask one clock before the first try and after each reply | Chosen: it assumes nothing, and costs two UDP round trips per call |

A file's digest is its value modulo a prime, so the model computes that of a concatenation without the bytes.

To test the whole chain, it ran on builds with mutants from `sim/mutants`, for 60 s on one machine each:

| Mutant | Violations |
|---|---|
| `drop_resets_versions`, `receipt_not_consulted`, `binding_without_seal` | 3,282; 2,064; 1,748 |
| `abort_outside_home`, `digest_not_compared`, `rename_overwrites_target` | 181; 172; 58 |
| `precondition_failure_is_conflict`, `answer_before_proof` | 13; 8 |
| `old_generation_trusted`, `old_index_trusted` | 173; 53 |
| `stale_remove`, `cut_without_min_epoch` | 1 each: the collector had stopped itself |
| `read_without_proof` | 0 in two runs; 9 in 80 s on 13 machines, with partitions |
| `transaction_split`, `unwritten_blob_trusted`, `hold_not_counted` | 0 |

Aiming listings at the namespaces that a paused node led did not expose the stale leader on one machine.
Narrow races remain the simulator's job.

## On 13 machines

One machine ran the store, one the clock, six a `deed node` and five a client with an embedded node. Each run
had 180 s of load. Besides the faults above, it had eight partitions of 6 to 12 s (a server or an embedded node
from the store and its peers, halves, each server alone, one-way, the store from all), power losses of two
servers and of the store, a frozen machine and 10% packet loss. The servers' clocks were off by -60, 0 and +60 s.

| Commit | Latency model | Calls | Violations |
|---|---|---|---|
| `a5e6313` | `express` | 123,253 | 1: finding 12 |
| `28e161b` | `s3` | 70,067 | 0 |
| `deb927f`, which fixes finding 12 | `express` | 103,028 | 0 |
| `68c6e84`, the last change to the product before 0.2.0 | `express` | 116,233 | 0 |

In the third run, 4,293 operations had an unresolved try first, and the collector deleted at least 5,505 blobs.

## Findings

All but 12 and 16 came from trying limits and odd input, with 4 or 8 GiB of memory per process.

| | Finding | Fix |
|---|---|---|
| 1 | `deed publish` committed a mix of old and new bytes of a file that was rewritten with the same size. It followed a file that became a link, and left out an added file. | A second scan after the last byte compares paths and modification times. |
| 2 | After its receipt expired, a key that was reused for another name or content got `committed`, and nothing was saved. The documentation did not mention proofs by a live part. | A live part proves only a request that binds its name and content. |
| 3 | 2,000 clones of a part with 100,000 files, a request of about 200 KB, ended the node. The 128 MiB limit counted only the request. | The planner counts copied manifests, and a remote source is read once. |
| 4 | 20,000 puts of one upload with a manifest of 1 MB ended the node. | Copying stops at the limit. |
| 5 | 20,000 drops of 10,000 parts kept the leader's log from appending for more than 30 s. | At most 100 drops and snapshots per transaction. |
| 6 | One namespace with a control character made ListBuckets unparsable. | It omits such names. |
| 7 | The gateway ignored `If-Unmodified-Since` on a write and `If-None-Match` on a DELETE. It refused a copy with a source `If-Match` of `*`. | 501, and a copy. |
| 8 | 20,000 clones of a part with 16 KiB of attributes committed 320 MiB, and took the node to 2.2 GB. | The 128 MiB limit counts whole parts. |
| 9 | One transaction with 15 snapshots of 100,000 parts ended the node. | It is refused with `invalid_manifest`; the node peaks at 1 GB. |
| 10 | 100 concurrent resolves of a part with 100,000 files took 1.8 GB. | The JSON text counts toward the memory for reads: 1.3 GB. See finding 13. |
| 11 | `--buffer-limit -1` meant 16 EiB. A URL presigned with Signature Version 2 was told only that it had no `Authorization` header. | Errors that name the cause. |
| 12 | A version that was replaced 0.2 s earlier was `expired`: a new leader compared the old leader's wall clock with its own. The code also used the node's own `gc-retention`, not the pool's. The simulator exempts expiry under clock jumps. | A leader uses the pool's period, and allows 30 minutes of skew until it has led the namespace for that long. A read from the store expires only with the segment. |
| 13 | 24 concurrent resolves of the largest file list (100,000 paths of 1,024 bytes) ended a node that had 4 GiB, and its leader. | Byte budgets and shared copies: 1.1 GiB. See [resolve-memory.md](resolve-memory.md). |
| 14 | 16,000 connections that each stalled in 60 KB of headers took 1 GB. | Headers beyond 8 KiB per request share 64 MiB, and get 503 beyond it. The node peaks at 152 MiB, or 144 MiB with 15,000 empty headers each. |
| 15 | With `--gc-interval 0`, an idle node made about 300 store requests a second. | The interval is at least 0.1 s, which the tests use: 68 requests a second. An error would have stopped programs that 0.1 accepted. |
| 16 | A forward jump of a leader's own wall clock shortened the time for which it resolved replaced versions. | Expiry follows such a jump only after a retention period on the monotonic clock. |

These limits held on both sides: namespace, name, path, version, attributes, files, extents, 5 TiB,
mutations, namespaces per transaction, JSON body, headers, listing page, `timeout_ms`, staged uploads, and
the gateway's bucket, key, metadata, DeleteObjects, part number and least part size. An upload of 10,000
parts completes. A PUT above 5 GiB is rejected at once. 27 odd names, such as
`..`, CRLF, `%41` and both forms of `é`, pass through the API, the CLI and the gateway. The README's first
commands work as written.

Later, these held on both sides too: JSON levels, values and fields, 16,384 connections, buffered bodies, 1,024
waiting large parts, memory for stalled reads, a PUT of 5 GiB, a multipart key, a presigned URL's lifetime, a sparse
file above 5 TiB, the token, the configuration file, the server id and every pool setting. 109 variants of a
transaction, a configuration file, an AWS profile and the token and gateway credential files, such as with CRLF or a
byte order mark, gave the same result or an error.

Reading the S3 client and the credential code found no other mismatch. That reading relied on knowledge
of the S3 API, and was not a comparison with the text of its reference.

## Not fixed

- A key with a character that XML 1.0 lacks makes the replies of multipart requests unparsable.
- `deed fetch` cannot write a path component above the file system's 255 bytes. It fails with that cause.

## The new features of 0.5.0

A model that wrote none of the product's code made this check, on twelve builds from `00ea710d` to `ea5b6f22`. [promises.md](promises.md) lists the earlier promises, and
[the checker's README](../tests/history_checker/README.md) those that it checks. The manual adds these:

| Page | Promise | Checked by |
|---|---|---|
| Tables | A rename or an exchange is atomic. Views, revisions, replaced versions and the undo of drops stay usable, and no version is reused. | `--exchange-weight`, and the row feature `exchange` |
| Tables | Snapshots, restores, backups and imports keep sequences. | `row_workload.py` |
| Views | A restore with `keep_existing` binds no part beside its merge. | The row feature `keep_existing`. Once: 3,000 parts beside six renaming clients. |
| Backup | Any worker may be killed or paused. A recovered pool has every row that was acknowledged before the last report, once. | The row feature `workers`, which recovers while they run |
| Disk cache | Damaged files never cause wrong bytes. | `--disk-cache` and the fault `cache_damage` |
| Disk cache | An erasure removes the cached bytes within 5 s. | A variant of `check_erasure.py` that searched the directories after 6 s |
| Audit | Each outcome names the sender of one try. The log has each recent change. | Every committed outcome, and `check_log`; only without tokens |
| Python | An open upload saves nothing before its commit. | The row feature `open_uploads` |
| Operations | A shortage of CPU time or a small `memory-limit` costs only time. | The faults `cpu_quota` and `cpu_quota_all`, one fault run on a single core, and a limit of 256 MiB |

### Runs

They shared a 32-core machine with builds and tests, at a load average of 17 to 90. So they measure no latency. Each seed was new, except in the repetitions after a fix and in one run of the checker's own test.

| Program | Runs | Failed |
|---|---|---|
| `run_history.py` | 49 | 13: one by finding 1, nine by finding 5 or the documented refusal of S145, and three by the mistakes below |
| The checker as it was for 0.4.0, unchanged | 7 | 0 |
| `fault_runner.py`: `every-fault`, `shards`, `partitions`, `store`, `zonal` and `processes` | 12 | 0 |
| `check_erasure.py`, five of them with exchanges | 6 | 0 |

The history runs had about 180,000 modeled operations, 93,000 more of the Python client, and 1,145 faults. They used the default settings and forced splits, plain and aligned ids,
zonal logs, retention periods down to 1 s, wrong clocks, missing objects, upgrades from 0.4.0, and once MinIO. No run failed from `6b38e988` on.
The builds `5ea5669c`, `f439c4a6` and `35097635`, with 21 runs, may have had a stale object file from the compiler cache.

Two runs failed because the checker sent renames to a build without them. One expected a backup of 0.4.0 to keep a sequence; that cause is inferred from the time of the part.
The checker now compares only the sequences of parts that this release has bound. It permits the refusal of S145 after a transfer, unless a view or the drop of all parts retains the state.

### Findings

| | Finding | Found by | State |
|---|---|---|---|
| 1 | A node with a disk cache aborted on a part with 16 or more files. It parsed the compact file list as a plain one. | The first run with both | Fixed in `35097635` |
| 2 | The documented undo of a prefix's drop after a rename bound parts beside their merged form. | A script | Fixed in `28190c97` |
| 3 | After a put with the greatest permitted sequence, backups of the pool and restores of the table failed. The sixth exchange stayed `unresolved`. | A script | Fixed in `f439c4a6` |
| 4 | A backup [lists a renamed table](bugs/backup_lists_renamed_table.md) that had no properties. | A script | Fixed, after this check |
| 5 | A view or a drop of a table without properties could not be restored after two changes of them, such as two exchanges. | `--exchange-weight` | Fixed in `97aa181e` |

In two overloaded runs, an undo got 410 after the run's undo period of 40 s had passed. That is permitted, but those runs kept no record of why the drop and its undo took so long.

Not covered: tokens and rate limits, TLS, the C++ and C libraries, DuckDB, a full or slow cache disk, backups between two stores, the bound of `memory-limit` itself, and several machines.

### Repeating it

Each of these takes about 90 s and two cores:

```sh
run=tests/history_checker/run_history.py
$run /tmp/run1 --seed 4601 --nodes 4 --owners 12 --tables 4 --exchange-weight 4 --wide-fraction 0.2 --disk-cache \
  --row-features backup,restore,export,keep_existing,open_uploads,exchange --faults all+cpu_quota,cpu_quota_all,cache_damage,fsck \
  --extra-options '--split-load 20 --join-delay 0.5 --catalog-limit 65536' --max-fault-s 4 --fault-interval-s 2
$run /tmp/run2 --seed 4602 --defaults --period 0 --resolver-processes 1 --exchange-weight 3 \
  --row-features workers,large,exchange --faults all+cpu_quota,cpu_quota_all
$run /tmp/run3 --seed 4603 --nodes 4 --owners 12 --zonal --aligned-fraction 0 --id-racers 8 \
  --faults all+zonal_bucket,zonal_switch,clock,cpu_quota --max-fault-s 4
$run /tmp/run4 --seed 4604 --nodes 3 --owners 8 --tables 8 --exchange-weight 5 --wide-fraction 0.3 --large-fraction 0.3 --retention 1 --undo-period 10 \
  --extra-options '--split-load 15 --gc-interval 0.1 --gc-erasure-period 0.5 --catalog-limit 16384 --memory-limit 256MiB' --max-fault-s 3
$run /tmp/run5 --seed 4605 --nodes 4 --owners 12 --wide-fraction 0.2 --older-bin-directory OLD_BIN --paused-older-nodes 1 --max-fault-s 3
```

## The release of 0.5.0

A model that wrote none of the product's code made this check, on nine builds from `a2286e74` to `03b2d65c`, at a load average of 50 to 125. The latest changes suggested what to add:

| Change | Promise at risk | Checked by |
|---|---|---|
| One peer connection carries the calls of both nodes. | Any partition costs only time. | The faults `mute`, `dead_connections` and `power_loss`. `one_way` cuts by destination port, so it no longer silences a node. |
| A move binds the next term on the leader's reply. | A namespace has one leader, and its successor has every commit. | The faults `failed_handover` and `log_read_errors` |
| A restore needs a proof that no newer part is a merge. | No part comes back beside its merged form. | Random sequences of merges, drops, views, transfers and restores, with a count of each row |
| Snapshots and properties count toward `memory-limit`. | That limit, and progress under it | Three nodes with 256 MiB, with and without kills |

### Runs

| Program | Runs | Failed |
|---|---|---|
| `run_history.py` | 41 | 3: one by finding 3, and two by a mistake in the checker's new report, whose seeds passed after its correction |
| The checker as it was for 0.4.0, unchanged | 4 | 0 |
| `fault_runner.py`: `every-fault`, `partitions`, `shards`, `store` and `zonal` | 6 | 0 |
| `check_erasure.py` with exchanges, a disk cache and `--catalog-limit 16384` | 14 | 4, by finding 4 |

The history runs had about 130,000 modeled operations, 73,000 more of the Python client, and 798 faults. They included TLS, zonal logs, five upgrades from 0.4.0, repairs, wrong clocks, retention periods down to 1 s,
and one run each on MinIO and SeaweedFS. No run broke one of the five promises, and no node crashed.

### Findings

| | Finding | State |
|---|---|---|
| 1 | Three of 778 restore sequences bound a part beside its merge: the undos of two drops with a restore between them, a check of the target that outlasted an exchange, and a restore of a prefix without `keep_existing`. | Fixed in `8bfd306f`. 1,649 later sequences had none. |
| 2 | Snapshots on three nodes took one to 412 MiB, at a `memory-limit` of 256 MiB. A single node stayed below 220 MiB. | A known issue |
| 3 | After one upgrade, aborts of plain ids searched for commits of versions before 0.4, although none had used the pool. An abort of an id that had committed in an unrelated namespace got 400, and still took effect. No outcome was false. | Open |
| 4 | `deed gc erase` of a quiet pool timed out after 90 s and over 120 rounds, because one leader "has not rewritten its objects". It exits with 1, and a second erasure succeeded in all nine tries. | [Fixed](bugs/idle_table_keeps_inherited_view.md) after this check |

The cause of finding 3 is inferred from the code: a round of 0.4.0 clears `min_claimed_timestamp_ms` if its cut has an unregistered log. Three scripts that killed such rounds did not reproduce it.

Finding 4 first seemed to be the documented delay of two seconds for each transfer. But in one such run, the leader released only 13 inherited views, and it scanned none of its seven shards. So `ExecuteRequest` never
began to copy. The cause was an idle table whose inherited view never ended. Before the fix, six of 18 further runs exceeded a timeout of 25 s, and two of 12 on `5868c0e5` exceeded 40 s; the documented delay may explain some of those.

Not covered: tokens, TLS to the store, embedded nodes, DuckDB, and several machines.

To repeat the check, add `--tls` and these faults to the commands above.
