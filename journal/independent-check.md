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

To test the whole chain, the first version ran on a `deed` that was built with mutants from `sim/mutants`:

| Mutant | Failures in one run |
|---|---|
| `receipt_not_consulted` | 354 |
| `rename_overwrites_target` | 24 |
| `answer_before_proof` | 5 |
| `precondition_failure_is_conflict` | 4 |
| `read_without_proof` | 0 at first; then 0 and 1 in two runs |
| `unwritten_blob_trusted` | 0 |

Faults on random nodes missed the stale leader, because the few clients were blocked while it recovered.
They now hit the node that leads most, and listings wait at it when it recovers. Narrow races remain the
simulator's job.

## Findings

All came from trying limits and odd input, with 4 or 8 GiB of memory per process. Each has a test.

| | Finding | Fix |
|---|---|---|
| 1 | `deed publish` committed a mix of old and new bytes of a file that was rewritten with the same size. It followed a file that became a link, and left out an added file. | A second scan after the last byte compares paths and modification times. |
| 2 | After its receipt expired, a key that was reused for another name or content got `committed`, and nothing was saved. The documentation did not mention proofs by a live part. | A live part proves only a request that binds its name and content. |
| 3 | 2,000 clones of a part with 100,000 files, a request of about 200 KB, ended the node. The 128 MiB limit counted only the request. | The planner counts copied manifests, and a remote source is read once. |
| 4 | 20,000 puts of one upload with a manifest of 1 MB ended the node. | Copying stops at the limit. |
| 5 | 20,000 drops of 10,000 parts kept the leader's log from appending for more than 30 s. | At most 100 drops and snapshots per transaction. |
| 6 | One namespace with a control character made ListBuckets unparsable. | It omits such names. |
| 7 | The gateway ignored `If-Unmodified-Since` on a write and `If-None-Match` on a DELETE. It refused a copy with a source `If-Match` of `*`. | 501, and a copy. |

These limits held on both sides: namespace, name, path, version, attributes, files, extents, 5 TiB,
mutations, namespaces per transaction, JSON body, headers, listing page, `timeout_ms`, staged uploads, and
the gateway's bucket, key, metadata, DeleteObjects, part number and least part size. An upload of 10,000
parts completes. A PUT above 5 GiB is rejected at once; one of 5 GiB was not sent. 27 odd names, such as
`..`, CRLF, `%41` and both forms of `é`, pass through the API, the CLI and the gateway. The README's first
commands work as written.

Reading the S3 client and the credential code found no other mismatch. That reading relied on knowledge
of the S3 API, and was not a comparison with the text of its reference.

## Repeated on the final code

Commit `6b5cc79`, seeds 100 to 119, one per machine: 17 runs passed. Three reported one failed call each,
and no broken promise: the harness rewrote `cluster.json` in place while a `deed` command read it. With an
atomic rewrite those three seeds pass. Each run still has all its nodes on one machine.

## Not fixed

- A checkpoint is one PUT, and S3 accepts 5 GB. A node that leads more manifests than that cannot write a
  full checkpoint. This follows from the code and was not run; `docs/operations.md` states the limit.
- Two machines with the default loopback peer address were imitated by advertising a closed port, and
  the other node's port. All 290 publishes to one namespace committed and both nodes listed them, but the
  slowest took 3.3 s, and no node logged the cause. `deed status` shows the nodes as unreachable.
- A key with a character that XML 1.0 lacks makes the replies of multipart requests unparsable.
- The gateway ignores `If-Range`, and answers `response-content-type` and its like with 501.
- `deed fetch` cannot write a path component above the file system's 255 bytes. It fails with that cause.
