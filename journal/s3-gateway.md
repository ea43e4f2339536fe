# S3 gateway: retries, ETags and multipart uploads

Figures are from the emulator's `s3` model on a shared 32-core machine at a load average of 45 to 85.

## One operation for all tries of an SDK call

An operation id is a UUIDv7, and the horizon (S14) drops receipts by its timestamp. An SDK keeps its
invocation id across tries, but signs each with a new `x-amz-date`, and no header has the first try's time.

| Option | Result |
|---|---|
| A fixed timestamp | Not built: its receipt is below the horizon at once, or never dropped. |
| Round the date to a time bucket; a retry first aborts the ids of earlier buckets | Not built: more commits per retry, and it fails if the client's clock steps back. |
| A list of alias ids for the nearby buckets, checked by the leader | Not built: after an outage longer than the list, the receipt exists and is not found, which is the case that the horizon was designed for. |
| The leader searches all receipts for the id's suffix | Not built: every operation would search every compressed run. |
| Ids derived from a key, and an index from the key's digest to the id | Chosen. One lookup, about 24 bytes for each such receipt, and no change to stored checkpoints: the index is rebuilt from the ids. |

Three details were wrong in the first design:

- The id's timestamp was to be the gateway's clock, or the date plus the upload time, so that a slow upload
  stays above the horizon. A node that is paused for 20 minutes would then execute a try whose retry had
  committed and been forgotten. The timestamp is the client's date, and a slow upload gets 503.
- Giving a retry the timestamp "date minus 10 minutes" would have needed no new field, but its own receipt
  would be dropped while a further retry is still admitted. `min_try_time_ms` is separate for this reason.
- A refusal is a receipt, so one `upload_lost` would have failed every later try. The key has a generation,
  and a try passes a generation only after reading its refusal.

The receipt's digest covers the mutations, so they must be equal in all tries. A gateway that resolves
first and then commits cannot promise that. This is why the core gained `Require`, `ignore_missing`, an
overwriting `Clone` and a `Drop` with a prefix: each S3 write is a function of the request alone.

The guess that every AWS SDK's retry carries the id was wrong twice. Behind a proxy that drops the first 200,
Debian's AWS CLI 2.9.19 overwrote a later write, because it sends no id. rclone 1.73 did too: it sets
`max=1` and repeats the PUT with a new id. The AWS CLI 2.36 and pyarrow keep it.

## A retry after its receipt is dropped

With the window alone, a retry that came more than 10 minutes after its first try executed again: a PUT made a
second version, a conditional PUT got 412 for its own win, and a DELETE removed a later write. Tests that backdate
the first try showed each. To the gateway, such a retry equals a prompt retry of a request that never arrived, so
no rule can be exact without a record of every call for all time.

| Option | Result |
|---|---|
| Answer every retry without a receipt with 503 | Not built: a first try that never arrived could not be retried. |
| A window that grows with the `attempt` number | Not built: a client that retries quickly reaches the retention after a short outage, and then fails for good. |
| Keep the digests of dropped receipts | Not built: unbounded, or else only a longer window, and a change of the checkpoint format. |
| A retry resolves its target first, and reuses the operation id of a part that an earlier try bound | Chosen. It has no time limit and works on any node. It costs a retry one resolve, and a first try nothing. |
| Each gateway remembers the start of the calls that it has seen fail or retry | Chosen too. It covers a client that keeps retrying on a node that is cut off. Such a call then ends in 503 even if it never executed. |

docs/s3-gateway.md states the case that remains.

## Conditional writes without an invocation id

Delta Lake and Lance retry a commit after a 503 or a broken connection. The retry got 412 from its own first try,
and both committed again under the next version. `tests/engines/test_table_formats.py` hides one success in three
ways: a store outage of 25 s, a proxy's 503, and a closed connection. Each gave the same result for three appends:

| Version | Lance 0.38 | Delta Lake 1.5 |
|---|---|---|
| 0.2.0 | 4 commits, one row twice, no error | 4 commits, no row twice, no error |
| With write markers | 3 commits, one reported as failed | 3 commits, one reported as failed |

| Option | Result |
|---|---|
| Answer 200 if the object has the same bytes | Not built: two clients that race for a lock with equal bytes would both win. |
| Each gateway remembers its undelivered replies | Not built: the retry may reach another node, and a reply can be lost after it was sent. |
| Compare with the current object | Built, for unconditional first writes. Alone, it answers 412 once a third writer has replaced the object, which is the usual case for a compare-and-swap register. |
| An operation id derived from the content | Not built: a refusal is a receipt too, so a client that polls for a lock would need an unbounded chain of generations. |
| A marker part in the same transaction | Chosen. It adds no round trip to a write that commits, but it makes that write span two namespaces. |

Medians of 150 sequential conditional PUTs on one node, one run each, at a load average of up to 32: a 200 took 65 ms
with the 0.2.0 release and 69 ms with markers in an unoptimized build, and a 412 took 67 and 140 ms. The 412 waits for two reads.

## ETags

| Option | Result |
|---|---|
| The content's MD5 | Not built: `If-Match` would accept a name that was rewritten with equal bytes, and MD5 is one more pass over the body. |
| A hash of the version, in 32 hexadecimal digits | Not built: rclone takes that form for an MD5, and `If-Match` would need a resolve to find the version. |
| The version alone | Not built: `1-1` recurs in every bucket and every new pool, and engines key caches by path and ETag. |
| A digest of pool and bucket, then the version | Chosen. |

Both AWS CLI versions, ClickHouse, pyarrow and `object_store` accept it. rclone with `use_multipart_etag`
fails a multipart upload with "Etag differ", and works with `provider = Other`.

## Multipart uploads

| Option | Result |
|---|---|
| Parts staged in the node's memory until completion | Not built: an acknowledged part would not survive a crash, and all parts would need the same node. |
| One part for each upload, derived again for every UploadPart | Not built: the log would grow with the square of the part count. |
| Hidden names in the bucket's namespace | Not built: every valid name is a valid key, and listings and snapshots would show them. |
| A second namespace, and `Concatenate` | Chosen. A bucket's first completion may move that namespace to the bucket's leader. |

The reader had assumed that all extents of a file but the last have one size. Each extent now stores its
offset in the file, so a read is a binary search.

Completion first read the parts and then the upload's record. The record matters only if the parts do not
match, so that read (25 ms in the model) left the usual path. Its gain alone is within the noise of the wide
ClickHouse insert: 1,544 ms before, and 1,254, 1,612 and 1,641 ms after.

### Repeated requests and checksums

A part's ETag was its version, so a resent part invalidated the ETag that the client held. A completion compared
the stated checksums only with one another, so it accepted those of other bytes.

| Option | Result |
|---|---|
| A content ETag, which the completion translates into a version | Not built: a duplicate part between the listing and the commit fails the completion, and a retry cannot rebuild its mutations. |
| The content ETag in the part's name, and a Drop of the number's other names | Chosen. The leader had counted every Drop as the whole namespace, which would have planned each UploadPart on a worker; it counts the prefix now. |
| Checksums as attributes | Not built: listings have none, so a completion would resolve up to 10,000 parts. |
| Each checksum as the name of an empty part | Chosen. |

A repeated completion finds its first outcome through a write marker. A retried UploadPartCopy cannot rebuild its
mutations after its source has changed, so it aborts the earlier tries, which returns their receipt.

### Expiry

Abandoned uploads stayed forever, and the gateway has no lifecycle rules to remove them.

| Option | Result |
|---|---|
| The leader of the upload namespace expires them | Not built: after a restart, an abandoned namespace has no leader. |
| Age since creation, as in S3's lifecycle rule | Not built: it aborts a slow upload that still makes progress. |
| Every gateway sweeps at random times, by the age of the newest part | Chosen. A candidate is aborted an hour later, so that a wrong clock does not abort an upload in progress. |

The last check and the abort were first two operations, and a part that was acknowledged between them was lost. Each
UploadPart now rebinds one entry of its upload, and the abort is conditional on that entry's version.

## Where the gateway is slower than the store

A file of 1 MiB or more is a blob and then a commit: two store writes in a row, where a direct PUT is one.
A multipart upload adds a commit at each end. ClickHouse's wide insert was therefore slower through the
gateway, and its compact insert faster; [the figures](#clickhouse-through-the-gateway) are below. Not tried: committing a large
object's record together with its upload.

A trace of one wide insert showed the serial steps that the direct route lacks, all in the multipart upload of
its 38 MB column: the lookup of each chunk for deduplication (12 to 19 ms), the commit of UploadPart (65 ms), and
the listing of the parts before the completion's commit (45 ms). The 32 MiB part itself was faster than the
direct one, because its two chunks travel in parallel. With 20 inserts per run, the medians were 1,078 to 1,151 ms
against 931 to 953 ms, so 13% to 24% more; the earlier 6% to 60% came from 8 inserts on a busier machine. Only the
listing could go, if a part's ETag carried its size; that was not built, for an estimated 3%.

The rewrite of large transfers, with chunks of 8 MiB instead of 16, then closed the gap: 945 to 1,001 ms against
931 to 993 ms, at a load average of 18 to 29. The lower load may account for a part of that.

### Checksums on workers

The trace also showed about 100 ms in which the one server thread computed SHA-256 and MD5 of that part. They now
run on workers, in batches of 1 MiB. The guess that this shortens the wide insert was wrong, but concurrent uploads
gain. Ranges of the medians of alternating runs, in ms, at a load average of 24 to 86:

| Workload, with a signed body and `Content-MD5` | Model | Runs | Server thread | Workers |
|---|---|---|---|---|
| Wide ClickHouse insert | `s3` | 3 | 1,078 to 1,151 | 1,085 to 1,095 |
| One PUT of 32 MiB | `s3` | 6 | 479 to 516 | 450 to 504 |
| 10 concurrent PUTs of 8 MiB | `s3` | 6 | 613 to 720 | 423 to 593 |
| 8 concurrent PUTs of 32 MiB | `s3` | 6 | 1,210 to 1,478 | 807 to 1,282 |
| One PUT of 32 MiB | `none` | 3 | 143 to 162 | 128 to 174 |
| 8 concurrent PUTs of 32 MiB | `none` | 3 | 823 to 956 | 390 to 706 |

## Memory

A 1 GiB PUT from the AWS CLI raised a new node's peak resident memory from 21 to 69 MiB, and the GET that
followed to 127 MiB.

## Headers that were ignored

The first version answered 200 to a PUT with `x-amz-server-side-encryption` or `x-amz-tagging`, and would
have replaced an object on `x-amz-write-offset-bytes`. A denylist fixed those and missed the next ones:
`x-amz-expected-bucket-owner`, `If-None-Match` on CreateBucket, `x-amz-copy-source-range` on CopyObject. Each
operation now lists what it honors and which values are harmless. The lists were compared with the S3 service
model of the AWS CLI 2.36. They apply only to the headers that S3 interprets, since proxies add others.

A virtual-host PUT under an unknown domain was read as CreateBucket, and got 200.

| Option | Result |
|---|---|
| Parse the body of CreateBucket | Built, but the PUT of an empty object is byte for byte a CreateBucket. |
| Refuse every `Host` that is not configured | Not built: it stops each path-style client behind a DNS name. It is the only way to also catch a key with a slash. |
| Answer CreateBucket under such a `Host` with 409 `BucketAlreadyOwnedByYou` | Chosen. It is true, and it fails a PutObject. |

## Three hidden effects of the defaults

| Effect | Decision |
|---|---|
| A retry after `receipt-retention` executes twice. | No finite state recognizes every late retry. The gateway refuses a retention below an hour. A flag overrides that, because a pool's retention is fixed at its creation. |
| A continuation token moved to the current instant after any `expired`. | The token has the time of its first page, and an expiry within `gc-retention` is an error. A later one still moves, because S3 clients do not restart a listing. |
| A client without invocation ids gets 503 for a write that committed. | `x-amz-meta-deed-call-id` names the call. It is not stored, because a tool that copies metadata would repeat the id in another call. |

## ClickHouse through the gateway

One insert at a time into ClickHouse 26.7, with merges stopped and the emulator's `s3` model
(`measure.py clickhouse`; the medians of three runs on a shared 32-core AMD EPYC machine at a load average of
18 to 29):

| Insert | Route | Time, ms | Store PUTs | Store GETs | $ per million inserts |
|---|---|---|---|---|---|
| Compact: 1,000 rows | Direct | 133 to 137 | 10 | 0 | 50 |
| | Gateway | 118 to 125 | 2.5 to 2.6 | 1.1 to 1.2 | 13 |
| Wide: 300,000 rows, 38 MB | Direct | 931 to 993 | 31 | 0 | 155 |
| | Gateway | 945 to 1,001 | 15.1 to 16.1 | 13.8 to 14.4 | 81 to 86 |

Small files share a PUT, and concurrent inserts share them too. A wide insert took from 4% less to 7% more time
than the direct one of the same run. A large file is stored first and committed afterwards, but its chunks are
uploaded in parallel.

## Delta Lake and Lance under lost replies

Three writers made 20 appends each to one table, while about 30% of the store's writes took effect but got an
error, a reset or the 412 of their own duplicate (`measure.py appends`, two runs at a load average of 26 to 35):

| Format | Route | Appends reported as failed | Of these, committed | Duplicate rows |
|---|---|---|---|---|
| Delta Lake 1.5 | Direct | 7, 8 | 7, 7 | 0, 0 |
| | Gateway | 0, 0 | 0, 0 | 0, 0 |
| Lance 0.38 | Direct | 23, 19 | 10, 5 | 8, 8 |
| | Gateway | 0, 0 | 0, 0 | 0, 0 |

## Latency of single requests

Median milliseconds of two runs, one request at a time on one node, with the emulator's `s3` model, on a shared
32-core AMD EPYC machine at a load average of 18 to 41. The gateway verifies a signed body's SHA-256.

| Object | Samples | Native publish | PUT, signed body | PUT, unsigned body | Native read | GET |
|---|---|---|---|---|---|---|
| 10 KiB | 400 | 59, 61 | 62, 58 | 61, 63 | 58, 60 | 56, 57 |
| 2 MiB | 150 | 194, 208 | 201, 194 | 202, 193 | 87, 82 | 82, 82 |
| 64 MiB | 25 | 395, 400 | 450, 453 | 382, 417 | 213, 220 | 206, 222 |

A PUT took at most 5% longer than a publish, except for a signed body of 64 MiB, which took 14% longer: its
SHA-256 is one sequential pass. To measure:

```sh
./run test-engines
PYTHONPATH=tests/e2e:scripts /usr/bin/python3 tests/engines/measure.py latency
```
