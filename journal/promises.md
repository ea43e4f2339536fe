# Promises of deedstore

This is what the brief and the documents promised at commit 6958471 (0.3.0). The scripts of `tests/reproductions` and the files of
`journal/bugs` cite these codes.

## The brief

- **B1** A part is saved only after its ownership record is durable and its authorship is confirmed. Acknowledged parts survive any crash, pause or partition. (Brief, Promises)
- **B2** A name has at most one committed owner at any moment. A rename completes once, or is refused with the source intact. (Brief, Promises)
- **B3** An ambiguous write is reported as unresolved, never as committed or conflicting. Callers may retry or wait. (Brief, Promises)
- **B4** No blob that a committed manifest reaches is ever deleted. Reclamation may be delayed indefinitely. (Brief, Promises)
- **B5** A reader that resolves a name after an acknowledged commit sees that commit or a later one. (Brief, Promises)
- **B6** Ownership is recorded in write-once, per-writer logs, and every conditional write has a unique attempt id in its payload. (Brief, paragraph 3)
- **B7** Only a write's own success reply or its stored attempt id proves authorship. Equal bytes are no win, an existing key is no loss, and a loser never gets the winner's version token. (Brief, paragraphs 2 and 3)
- **B8** When 2% of the conditional writes are ambiguous, retries neither double the load nor race one another. (Brief, paragraph 4)
- **B9** Two collector actors with byte-identical condemn markers do not both count as the author. (Brief, paragraph 4)
- **B10** A server's own log append whose reply was lost is not taken for foreign interference, and faults no server. (Brief, paragraph 4)
- **B11** The system is written in C++, for 300 servers, 2 PB in 900 million blobs, and 40,000 parts a second. (Brief, paragraph 2 and the last one)
- **B12** An emulator injects latency, lost replies, 412s and brownouts, and serves hundreds of nodes on a few machines. (Brief, paragraph 2)

## Outcomes and receipts

- **OUT1** `committed` (200) is durable and proven to be this operation's. `refused` (412) never takes effect, even through a delayed duplicate. `unresolved` (504 or 503) proves neither. (docs/http-api.md, Outcomes; docs/protocol.md, S13)
- **OUT2** A retry with the same operation id, on any node, takes effect at most once and returns the first outcome. Other mutations or content give 422. (docs/http-api.md, Retries)
- **OUT3** Any node can wait for an operation or abort it. An abort refuses it for good, or returns the outcome that it already has. (docs/http-api.md, Retries)
- **OUT4** Outcomes are kept for at least `receipt-retention` (24 hours), and one wrong clock does not shorten that. A process expires none before it has served for an hour, or for that period if shorter. (docs/protocol.md, Receipts)
- **OUT5** An id without a receipt below the horizon is neither executed nor refused: it gets `below_horizon` and `horizon_ms`. If a part that it bound remains in its home, it is `committed` without `evidence`. (docs/http-api.md, Retries)
- **OUT6** `evidence` names the segment and the attempt id of the outcome. `deed operation --verify` exits with 1 if that segment contradicts it or was collected. (docs/cli.md, Mutations)
- **OUT7** All ids derived from one key name one operation, whatever their timestamps. No other ids share a receipt. (docs/protocol.md, S13)
- **OUT8** A missing or corrupt receipt run leaves the operation unresolved. (docs/protocol.md, S32)

## Transactions

- **TX1** Mutations apply in order, all or none, also across namespaces and shards. A refusal that one mutation caused has its `mutation_index`. (docs/http-api.md, Transactions)
- **TX2** A put needs an absent name unless it has `if_version` or `overwrite`. `remove` and `require` need the part and its `if_version`; `ignore_missing` exempts a `remove`. Of two merges of one source, one is refused. (docs/http-api.md, Transactions; docs/integrating.md, Natively)
- **TX3** A rename needs an absent target. A clone binds a version that was current during the call, and may add, replace or drop files. Both give a new owner and version. (docs/http-api.md, Transactions; docs/protocol.md, terms)
- **TX4** A concatenate replaces its sources with one part, and joins files with equal paths in order. No mutation copies existing file bytes. (docs/http-api.md, Transactions)
- **TX5** A snapshot clones one instant into an empty namespace. It gets `not_found` if the source never had a part and was never a snapshot's target. (include/deed/transaction.h, Snapshot)
- **TX6** A drop unbinds every name with its prefix, also when it is deferred above 1,000 parts. Receipts remain. (docs/protocol.md, S12 and S37)
- **TX7** Attributes are outside the manifest id. A rename, clone or snapshot keeps them, and a concatenate takes those of its first source. (docs/http-api.md, Transactions)
- **TX8** A version is never reused in a namespace, and matches none of another pool or after a pool's restore. Equal manifest ids mean equal files. (include/deed/part.h, PartInfo)
- **TX9** An upload saves nothing until its node commits it. It stays staged after `unresolved`, and ends with a final outcome, a `DELETE`, an idle hour or a restart. An unknown `upload_id` gives the earlier outcome or a final `upload_lost`. (docs/http-api.md, Uploads)
- **TX10** A duplicate of a part above 2 MiB, with its files in the same order, uploads no file bytes. (docs/library.md, Writing)

## Reads and listings

- **RD1** Resolves and listings are linearizable on any node, and `not_found` is proven absence. A read never seals a log. (include/deed/node.h; docs/protocol.md, Namespaces)
- **RD2** Every 64 KiB block is verified, so a read returns the right bytes or an error, also after a repack. (docs/library.md, Reading)
- **RD3** A replaced version stays readable for `gc-retention` (8 minutes; the greatest value of all servers), and may then be `expired` (410). (docs/configuration.md, Node)
- **RD4** Listings are in byte order. All pages of a `page_token` or `revision` show one instant on any node for `gc-retention` plus 10 s. A token of another namespace or pool is a 400. (docs/http-api.md, Listings)
- **RD5** With a `delimiter`, each common prefix appears once, counts toward `limit`, and works as `start_after`. Every namespace that was ever written is listed. (docs/http-api.md, Listings and Endpoints)
- **RD6** A resolve of many names is linearizable for each name, and gives `null` for an absent one. Any error fails the call. (docs/feed.md, Resolving many names)
- **RD7** A read of many parts returns its ranges in request order, shortened at the end of a file, and verified before the response. (docs/http-api.md, Reads of many parts)
- **RD8** A cached block expires after 5 minutes, or `gc-retention` if shorter. HTTP and S3 clients cannot read a version more than 10 s after it expired. (docs/operations.md, Block cache; docs/collector.md, Erasure)

## Shards

- **SH1** Callers see one namespace across splits and joins, and parts keep their versions. With `max-shards` 1 on all servers, none is split. (docs/shards.md, introduction and S44)
- **SH2** A namespace splits above `split-load` (1,500), and is joined after it needs at most half of its shards for `join-delay` (5 minutes), unless it has over 128 MiB of manifests. (docs/shards.md, Splits and joins)
- **SH3** A transaction across shards is atomic for readers and across crashes. After a crash between its phases, writes to its names wait for leaders, but reads do not. (docs/shards.md, Limits and S40 to S42)
- **SH4** Retries, waits and aborts find the outcome after a split or a join. (docs/shards.md, S45)
- **SH5** A listing shows one instant of all shards. A read-only or partitioned node waits for a published instant, which comes every 15 s. (docs/shards.md, Limits and S43)
- **SH6** Locks on single names cannot starve a drop or a snapshot. A transaction across shards must be prepared within 20 s. (docs/shards.md, Transactions across shards and Limits)

## Feed and followers

- **FEED1** The parts of `after` with the changes applied in order are those of the returned revision, which a listing accepts. Any node continues the feed. (docs/feed.md, Guarantees)
- **FEED2** Each entry is one whole committed transaction. None is skipped or repeated across takeovers, moves, splits and joins, and the changes of one name are in order. (docs/feed.md, Guarantees)
- **FEED3** A call waits for the first change until its timeout, plus 2 s for store reads. In an unsplit namespace, an empty answer to a timeout of 0 proves that nothing changed. (docs/feed.md, Guarantees; include/deed/changes.h)
- **FEED4** A subscriber never slows a writer. One that is under 10 s behind costs no store request while leaders are reachable. (docs/feed.md, Guarantees)
- **FEED5** The feed may be `expired` (410) after `gc-retention`. It is so after a transaction of over about 200,000 parts of a shard, a restore or a discarding repair. (docs/feed.md, Limits)
- **FEED6** Reads through a follower stay linearizable. Followers use at most a quarter of `buffer-limit` in addition to it, and a node that follows 16,384 shards answers `overloaded`. (docs/feed.md, Followers and Limits)

## Views, undo and restore

- **VIEW1** A view keeps its revision listable and readable on any node for its lease (60 s, at most a day) from the start of the opening or renewal, across takeovers, splits, joins and wrong clocks. (docs/views.md, Views and Limits)
- **VIEW2** After a view ends, a renewal gets `expired` and a release returns `was_open` false. (docs/views.md, Views; include/deed/node.h)
- **VIEW3** A drop can be undone for `gc-undo-period` (24 hours), unless it is permanent or `deed gc erase` ran. The undo copies no bytes, and restores files, manifest ids and attributes with new versions. (docs/views.md, Undoing a drop)
- **VIEW4** A restore gives the state before an operation, at a time (up to 1 s earlier) or of a revision. An unretained state is `expired`, and an unknown operation `not_found`. (docs/views.md, Restores; include/deed/node.h)
- **VIEW5** Without `--keep-existing`, a target with other parts gives `precondition_failed` and changes nothing. With it, they keep their names. `--dry-run` only counts. (docs/views.md, Restores)
- **VIEW6** A restore commits 1,000 parts at a time, and a repetition continues it. It copies the bytes of a replaced part that nothing retains. (docs/views.md, Undoing a drop and Restores)
- **VIEW7** In a split namespace, a restored state has each transaction whole or not at all. A time before the last split or join cannot be restored. (docs/views.md, Limits)

## Collector, erasure and repacking

- **GC1** Any number of actors may run a round, and each may be paused or killed at any step. Safety depends neither on retention nor on late DELETEs or PUTs. (docs/collector.md, Actors; docs/protocol.md, S18)
- **GC2** Garbage is condemned by the second round after its last reference, or up to 160 rounds later above a million objects. It is deleted after the retention period, which no wall clock shortens. (docs/collector.md, introduction and Actors)
- **GC3** A missing or corrupt input stops the deletions that depend on it, and `blocker` or `last_error` names it. (docs/collector.md, S22 and Failures)
- **GC4** The collector seals a silent, idle writer after 5 s, and one that names no checkpoint after 60 s. A brownout, an outage or a partition between nodes seals no healthy writer. (docs/collector.md, Dead logs)
- **GC5** The sweep finds unrecorded objects every 30 minutes (at least every 5 days in a large pool), and ignores foreign keys. Once all namespaces are dropped, the pool drains to its control objects. (docs/collector.md, Sweep; docs/benchmark.md, Fault runs)
- **GC6** Repacking runs above 10% garbage, and changes no version or manifest id. (docs/collector.md, Repacking)
- **GC7** With the defaults and committing rounds, removed chunks leave the store in 10 minutes, and shared small files, names and attributes in 24 h 12 min. A takeover does not extend this; a view or an undo period does. (docs/collector.md, Erasure)
- **GC8** `deed gc erase` exits with 0 only once the bytes and manifests of earlier removals are deleted, also without servers. Receipts, namespace names, shared bytes and unrecorded objects remain. Caches are emptied within 5 s. (docs/collector.md, Erasure)
- **GC9** `gc pause` stops rounds, deletions and repacking on all nodes until `gc resume`, and `gc run` then exits with 1. `gc run --dry-run` writes nothing. (docs/cli.md, deed gc)

## Damage, fsck and repair

- **DMG1** A lost, corrupt or outdated object makes the reads that need it `corrupt` and the mutations `unresolved`. Both name its key, and nothing that may depend on it is deleted. (docs/operations.md, Damage)
- **DMG2** After damage to one object, no answer is false, fsck names the object, and the damage does not spread. After a repair, everything not listed as lost is readable. (docs/testing.md, Simulator)
- **DMG3** `deed fsck` runs beside traffic, and exits with 1 on a problem or if it cannot finish. `--verify-data` checks every block, SHA-256 and manifest id, also of retained parts. (docs/cli.md, deed fsck; docs/views.md, Limits)
- **DMG4** A problem that endangers data stops the collector until a rebuild, which refuses to run while a namespace, a log or a needed control object is damaged. (docs/cli.md, deed fsck)
- **DMG5** `fsck --resume` continues within 30 minutes on any machine. A killed run's pin or suspension ends after 30 minutes, or with `gc resume`. (docs/collector.md, Checks and rebuilds)
- **DMG6** `deed repair` runs beside nodes, can be repeated after an interruption, and deletes no object. It rebuilds `pool`, `secret`, member shards, markers, seals, heads, bindings, checkpoints, trailers, `gc/state` and the index. (docs/cli.md, deed repair)
- **DMG7** Without `--discard-lost`, a repair discards nothing, and restoring the object restores the data. It exits with 0 only if no problem or undiscarded loss remains; a dry run only if it lists nothing. (docs/cli.md, deed repair)
- **DMG8** Once a blob is listed as damaged, an upload of its bytes restores it for every part. A node that stops gracefully rewrites its damaged checkpoint. (docs/operations.md, Damage)

## Pool identity

- **POOL1** A pool and its copy never affect each other. A copy of a stopped pool opens under any bucket and prefix. (docs/protocol.md, S25; docs/operations.md, Copying and restoring a pool)
- **POOL2** A node whose pool is deleted, replaced or restored without over 0.5 s of its writes stops within 3 s (1 s if writing). It fails `/healthz`, and answers `corrupt` or `unresolved`. (docs/operations.md, Copying and restoring a pool)
- **POOL3** A pool is created only in a prefix without pool objects; a missing register is `corrupt`. Racing creators adopt one set of settings, which never changes. (docs/protocol.md, S26; docs/library.md, Opening a pool)
- **POOL4** A writing process exits with `misconfigured` on a store that ignores conditions, caches, rewrites ETags or expires objects. A running node stops within 90 s, but checks lifecycle rules every 10 minutes and only logs rewritten ETags. (docs/operations.md, Checks of the store)
- **POOL5** `deed probe` also finds non-atomic conditions, body size limits and a dropped `Range`. Lost replies never fail a check. (docs/operations.md, Checks of the store)
- **POOL6** A process restored from a snapshot of its memory does not acknowledge two contents for a name. A reader fails instead of choosing between two versions of a slot. (CHANGELOG.md, 0.3.0; docs/protocol.md, Repeated segments)

## Zonal logs

- **ZON1** A publish is answered once two of three buckets hold it. With one bucket slow, cut off, lost or empty, all promises hold and all operations continue. (docs/zonal-logs.md, Failures)
- **ZON2** With two buckets unreachable, leaders publish through the standard bucket after 2 s, while takeovers, rounds and zonal reads wait. (docs/zonal-logs.md, Failures)
- **ZON3** Servers follow `enable` or `disable` within about 15 s, and parts move to the standard bucket after 5 minutes. Buckets for which `zonal status` shows no segments of an inactive set may be deleted. (docs/zonal-logs.md, Commands)
- **ZON4** Missed deletions are repeated when a bucket returns. `deed gc erase` fails until a lost bucket is forgotten. (docs/zonal-logs.md, Commands and Failures)

## Backup

- **BAK1** Each namespace of a backup shows one instant. The backup has every transaction acknowledged before `earliest_instant`, and none started after `latest_instant`. One across namespaces in between may be partial. (docs/backup.md, Guarantees)
- **BAK2** Every copy is read back and compared by SHA-256. A repetition copies only missing versions, and replaces what a repair discarded. (docs/backup.md, Guarantees)
- **BAK3** No namespace changes before all parts are verified, and a kill leaves each one wholly old or wholly new. An unreadable part or an erasure of its views fails the run. (docs/backup.md, Guarantees and Limits)
- **BAK4** It refuses another pool, another pool's backup, and a namespace with a foreign part. Of two overlapping runs, the later completes and the earlier fails. (docs/backup.md, Guarantees)
- **BAK5** The backup is a usable pool with the same names, files, attributes and manifest ids, except the ids of concatenated parts. Receipts, views and empty namespaces are not copied. (docs/backup.md, Recovery)

## Import and export

- **MIG1** Both commands continue when repeated after a kill. An import of an export gives the same names, files and attributes, and `--share I/N` divides the names. (docs/migration.md, introduction)
- **MIG2** An import commits each part whole, after checking sizes and modification times, ETags and MD5, or an export's SHA-256. `--verify` compares the source again. (docs/migration.md, Import)
- **MIG3** A failed part is named, the others continue, and the exit code is 1. An import removes no part, and replaces other content only with `--overwrite`. Its source must not overlap the pool. (docs/migration.md, Import)
- **MIG4** An export writes one instant into an absent or empty directory, despite merges. A part appears only once verified, and an index only once its share is durable. (docs/migration.md, Export)
- **MIG5** A name that cannot be a path, such as `../a`, is written to `.deed/escaped/HASH`. An interrupted export can continue for `--lease` (24 hours). (docs/migration.md, Export)

## Upgrade and formats

- **UPG1** A build reads formats 1 to 3, and refuses a newer object by naming its version. Stored ids and receipts of 0.2 stay valid. (docs/format.md, introduction; CHANGELOG.md, 0.3.0)
- **UPG2** The first writer upgrades an older pool, refuses while an earlier server answers, and continues after an interruption. A reader, or a node with `upgrades_pool` false, changes nothing. (docs/operations.md, Upgrades; include/deed/options.h)
- **UPG3** A paused process of an earlier release commits and deletes nothing after the upgrade, though it may create an empty namespace. (docs/operations.md, Upgrades)
- **UPG4** Keys, the 36-byte trailer, block checksums and manifest ids follow the documented layout. Whatever is written can be read. (docs/format.md, Keys to Files; docs/protocol.md, S34)

## Access and security

- **SEC1** With a token, every request but `/healthz` needs it. A node refuses to listen outside loopback without one. (docs/http-api.md, Access)
- **SEC2** Without a token, a request with an `Origin`, a `Sec-Fetch-Site` other than `none`, or a `Host` that is not loopback gets 403. (docs/http-api.md, Access)
- **SEC3** A request outside its prefixes gets 403 and changes nothing; one such mutation fails its transaction. Scopes do not bind holders of the bucket's credentials. (docs/access.md, What a request needs)
- **SEC4** Copies, snapshots and restores need `read` on the source and `write` on the target; renames and concatenates `write` on both. `require`, uploads, aborts and view changes need `write`. (docs/access.md, What a request needs)
- **SEC5** Namespace and bucket listings, and outcomes looked up by id, omit unreadable names. `/metrics`, `/v1/status` and `/v1/fleet` need `monitor` or `read = [""]`. (docs/access.md, The access file and What a request needs)
- **SEC6** After SIGHUP, tokens and keys apply from the next request, also on open connections, and a waiting feed read ends. One invalid file keeps all previous credentials. (docs/access.md, Rotating tokens)
- **SEC7** Peers use TLS 1.3 with the pool's `secret`. With a certificate, the API and the gateway accept only TLS 1.2 or later. (docs/configuration.md, Access)
- **SEC8** `deed rotate-secret` needs no restart, and exits with 1 if a server lacks the new secret after 5 s. That server adopts it within 90 s of reaching the store. (docs/access.md, Rotating the peer secret)
- **SEC9** Read commands and `kReadOnly` need neither write access nor `secret`. `deed inspect` never prints file bytes or the secret, and only its owner can read `cluster.json`. (docs/operations.md, Bucket; docs/cli.md, deed inspect and deed cluster)
- **SEC10** Only the first configured credential source is used. A failed refresh keeps the last credentials, and `sse` is sent with each PUT. (docs/configuration.md, Credentials and Store)
- **SEC11** The gateway needs Signature Version 4, rejects the store's own secret, and does not start outside loopback without a key. Presigned URLs last at most 7 days. (docs/s3-gateway.md, Access and Limits)

## S3 gateway

- **GW1** 200 and 204 prove this request's durable write, and 412 and 404 prove no effect. A write that is unresolved after 25 s gets 503. (docs/s3-gateway.md, Answers to a write)
- **GW2** Tries with one `amz-sdk-invocation-id` execute once, and get the first answer on any node. Other content gives 400 `InvalidRequest`. (docs/s3-gateway.md, Retries with an invocation id)
- **GW3** Without that id, a failed condition gives 503, not 412 or 404, if such a write stored the same content and metadata under the key within an hour. (docs/s3-gateway.md, Retries without one)
- **GW4** Stated checksums and `x-amz-mp-object-size` are verified before the commit. DeleteObjects is atomic, and an ETag changes with every write. (docs/s3-gateway.md, Operations)
- **GW5** Write, copy and read conditions, one `Range` and metadata are honored. An unlisted header, parameter or element gets 501; an unexpected body or a repeated value gets 400. (docs/s3-gateway.md, Operations)
- **GW6** Version 2 listings show one instant. Their token never expires, but may move to the current instant after `gc-retention`. (docs/s3-gateway.md, Operations)
- **GW7** An acknowledged UploadPart survives any crash, and any node continues the upload. A repeated completion gets the first answer for at least an hour. Idle uploads are aborted after 7 days. (docs/s3-gateway.md, Operations and Retries without one)
- **GW8** Every bucket exists, and DeleteBucket only checks that it is empty. A GET of a native part without exactly one file is 400, and CreateBucket under an unknown DNS name is 409. (docs/s3-gateway.md, Operations and Access)
- **GW9** The limits are 244 bytes per bucket name, 1,024 per key (987 for multipart), 8 KiB of metadata, 5 GiB per PUT, 10,000 parts of at least 5 MiB but the last, and 1,000 entries per page. (docs/s3-gateway.md, Limits)
- **GW10** ClickHouse, Delta Lake, Lance, the AWS CLI, rclone and pyarrow work unmodified. Each append commits once while the store loses replies. (docs/integrating.md, Tests and measurements)

## HTTP API

- **HTTP1** An unknown path, parameter or JSON field, an unexpected body, or an unevaluated or repeated header that changes the meaning is a 400. So is a duplicate JSON field or an empty string. (docs/http-api.md, Endpoints and Transactions)
- **HTTP2** A publish stores the regular files of a V7, ustar, GNU or pax archive, with holes as zeros. Names and paths are UTF-8 and keep their bytes. (docs/http-api.md, Publish and Endpoints)
- **HTTP3** A damaged, truncated or unterminated archive, trailing data, a short body, an absolute, `..`, duplicate or colliding path, or a link or device is a 400 and commits nothing. (docs/http-api.md, Publish)
- **HTTP4** Reads give the version as `ETag`, 412 for a failed `If-Match`, and 206 or 416 for a `Range`. Every `GET` has its `HEAD`. (docs/http-api.md, Reads and Endpoints)
- **HTTP5** Bytes are verified before they are sent. A failure after the first 4 MiB batch resets the connection before `Content-Length`. (docs/http-api.md, Reads)
- **HTTP6** `timeout_ms` (30,000; at most 3,600,000) bounds each wait for the store, a peer or memory. Errors are JSON with the documented codes. (docs/http-api.md, Endpoints and Errors)
- **HTTP7** `/healthz` is 503 during shutdown or degradation, with an expired certificate, or while the store denies access. `/v1/status` needs no store, and `/metrics` waits for it at most 2 s. (docs/http-api.md, Endpoints and Status; docs/operations.md, Metrics)

## C++ library

- **LIB1** No function throws, `Node` and `Admin` are thread-safe, and the headers need only C++17. The library exports only its API. (docs/library.md, introduction and Threads; docs/installation.md, The C++ library)
- **LIB2** An error from a commit means that the call changed nothing. Every store or peer failure is a `kUnresolved` outcome. (include/deed/node.h, CommitAsync)
- **LIB3** `Open` ends within `open_timeout` with a documented code. It creates no pool in `kReadOnly` mode or with `creates_missing_pool` false, and `Admin::Open` never does. (docs/library.md, Opening a pool and Administration)
- **LIB4** Each callback runs exactly once, never within its own call. A blocking call in a callback gives `kInvalidArgument`, and destroying the node there aborts. (docs/library.md, Threads and shutdown)
- **LIB5** The destructor waits at most 10 + 5 + 5 s, and 5 s more for an endless callback chain. Unproven commits become `kUnresolved`, and reads `kUnavailable`. (docs/library.md, Threads and shutdown)
- **LIB6** A writer that outlives its node returns `kUnavailable`. An `Upload` is safe to destroy, and is `kInvalidArgument` on another node. (docs/library.md, Threads and shutdown)
- **LIB7** Exit with a leaked node, thread and descriptor limits, and a full or closed standard error are safe. After `fork()`, the child's calls give `kInvalidArgument` and leave the parent alone. (docs/library.md, The host process)
- **LIB8** A writer never blocks up to 4 MiB, rejects a bad path at once, and repeats its first error. One larger writer can always proceed. (include/deed/part_writer.h; docs/library.md, Buffer space)
- **LIB9** Streams read any size with 192 MiB of read-ahead per node, and a sink's error becomes the result. (docs/library.md, Reading; include/deed/node.h, ByteSink)

## Python client

- **PY1** A mutation returns `Committed`, `Refused` or `Unresolved`, and `if outcome:` raises `TypeError`. A `DeedError` or a local `OSError` means that nothing changed, except in a restore. (docs/python.md, Outcomes and retries, and Errors)
- **PY2** Failover keeps the operation id. A node silent for `try_timeout_s` plus 2 s has failed, and no try starts after `timeout_s`. (docs/python.md, Outcomes and retries)
- **PY3** The client verifies the id, name, version, range and length of a reply, so a proxy's 502 proves nothing and a dropped `Range` returns no other bytes. (docs/python.md, Outcomes and retries)
- **PY4** A client is thread-safe and survives `fork`. Threads and commits may share an `Upload`. (docs/python.md, introduction and Writing)
- **PY5** A local file that is written, added or removed during an upload fails the try. A directory must have no symbolic link. (docs/python.md, Writing)
- **PY6** A broken download continues at the same version, and damage raises `corrupt` at any offset. `fetch` leaves its directory complete or unchanged, and rejects paths that leave it. (docs/python.md, Reading; clients/python/deedstore/_archive.py)
- **PY7** `list_parts` yields one instant or raises `expired`, and `watch` starts at the instant of its call. `hold_view` renews and releases its view. (clients/python/deedstore/client.py; docs/views.md, Views)

## CLI

- **CLI1** The exit codes are 0 success, 1 failure, 2 bad input, 3 refused and 4 unresolved. After 1 or 2, that run of a mutation changed nothing. (docs/cli.md, Common options)
- **CLI2** An outcome that cannot be written goes to standard error with its exit code. On SIGHUP, SIGINT, SIGQUIT or SIGTERM, a mutation prints what it knows and ends by that signal. (docs/cli.md, Common options)
- **CLI3** With `--node`, a reply that does not answer the request makes a mutation `unresolved` and a read `unavailable`. `cat` and `fetch` resume at the same version. (docs/cli.md, Common options)
- **CLI4** An empty or out-of-range number, an empty URL or file name, and an unknown configuration key are errors. Flags override the file, which overrides the environment. (docs/cli.md, Common options; docs/configuration.md)
- **CLI5** Only `node`, `cluster up`, `import`, `publish` without `--if-version`, and `backup` create a pool. (docs/cli.md, Common options)
- **CLI6** `publish` fails on a symbolic link, a special file, or a file that changes during the upload. (docs/cli.md, Mutations)
- **CLI7** The output of `fetch` is complete or absent, and an existing directory keeps its mode, group and owner. SIGINT and SIGTERM remove the temporary directory. (docs/cli.md, Reads)
- **CLI8** `ls` and `scan` show one instant, and `du` is exact for each namespace. `status` exits with 1 if a server with an open log is unreachable, stalled or degraded. (docs/cli.md, Reads; docs/operations.md, Usage and Status)
- **CLI9** A failed `cluster up` ends its processes, and the pool survives `down` and `up`. `down` signals only its own processes, and deletes no file. (docs/cli.md, deed cluster)
- **CLI10** `deed bench` exits with 1 on a violation, an unresolved operation or an error. A violation that the checker reports is a proof. (docs/benchmark.md, A run and What the checker finds)
- **CLI11** With `--data-dir`, the emulator's acknowledged writes survive a crash. Outside loopback it needs credentials, and a bad fault setting gets 400 and changes nothing. (docs/emulator.md, Durability, Options and Faults)

## Bounds on memory and input

- **LIM1** A namespace has at most 255 bytes, a name or path 1,024, a version 64, and attributes 16 KiB. A part has at most 100,000 files, 5 TiB and 800,000 extents. More is `too_large` (413), and commits nothing. (include/deed/limits.h)
- **LIM2** A transaction has at most 20,000 mutations, 100 drops and snapshots, and 16 namespaces. Copying over 128 MiB of manifests, or 512 MiB in snapshots after the first, is refused with `invalid_manifest`. (docs/http-api.md, Limits and Transactions)
- **LIM3** A page, a batch resolve (32 MiB of manifests) and a namespace's views are limited to 10,000 each. A read has at most 256 MiB, 100,000 parts and 1,000,000 ranges. (include/deed/limits.h; docs/http-api.md, Limits)
- **LIM4** JSON has at most 16 MiB, 1,000,000 values, 8 levels and 64 fields per object. Request headers have at most 64 KiB, and a streamed tar entry's headers 1 MiB. (docs/http-api.md, Limits)
- **LIM5** `buffer-limit` (448 MiB) bounds all requests, plus one request for each kind of use, and large requests cannot block small ones. The excess gets `overloaded` at its timeout. (docs/operations.md, Memory)
- **LIM6** Outside that budget, store replies take at most 160 MiB, manifests in transfer 256 MiB, resolved manifests about 64 MiB, and receipts twice 32 MiB. Led namespaces have no bound. (docs/operations.md, Memory)
- **LIM7** Once a request has waited 200 ms for memory, clients below 256 KiB/s are disconnected until they hold an eighth of the budget. The cache stays within `cache-limit` and yields to requests. (docs/operations.md, Memory and Block cache)
- **LIM8** A node has at most 16,384 connections, idle for at most 120 s, and 10,000 staged uploads in half of `buffer-limit`. (docs/http-api.md, Limits)
- **LIM9** Malformed objects, peer frames, client input and store replies give an error, with no crash, hang or allocation above 64 MiB. (docs/testing.md, Fuzzing)
- **LIM10** The collector folds any backlog in bounded memory. fsck holds 1.5 GB of sort data, 16 namespaces and 128 MiB of file bytes. (docs/collector.md, Rounds; docs/cli.md, deed fsck)

## Recovery and liveness

- **REC1** Nodes need no disk and no synchronized clocks. After faults end, every operation settles, every part is readable, and all garbage is deleted. (README.md; docs/testing.md, Simulator)
- **REC2** The next write takes over from a dead or paused leader, which is sealed after its log stands still for 200 ms plus three round trips. A partitioned leader gets 6 s, and one without the store 4 + 6 s. (docs/protocol.md, Takeover)
- **REC3** A restarted server seals its earlier logs without waiting for a lease. Two processes with one id do not seal each other in a loop. (docs/protocol.md, Logs)
- **REC4** Nodes that cannot reach each other give correct results, and both sides of a partition commit to a shared namespace. (docs/configuration.md, Peer address; docs/benchmark.md, Fault runs)
- **REC5** A brownout or an outage of the store seals no log, degrades no node and ends no process. Retransmissions are limited to one per eight attempts, and hedges to one per five. (docs/benchmark.md, Fault runs; docs/operations.md, Slow nodes; docs/protocol.md, Proving authorship)
- **REC6** An overloaded node works at its capacity, and serves other namespaces, merges and reads in turn. On a throttled store, commits continue at the full rate. (docs/operations.md, Overload and Throttling)
- **REC7** A body that the store rejects with 413 gives `upload_lost`, and other operations continue after about a second. A transfer that progresses does not time out before its call does. (docs/operations.md, Throttling and Connections)
- **REC8** A node far slower than its healthy peers reports itself degraded within about a second, hands over its namespaces, and still serves every call. (docs/operations.md, Slow nodes)
- **REC9** After SIGTERM, a node serves for `shutdown-delay`, gives running requests 10 s, hands over, and exits within that delay plus 30 s. A second signal ends it at once. (docs/operations.md, Rolling restarts)
- **REC10** An unloaded idle namespace keeps its parts and receipts. Above 32 MiB, a successor commits and resolves before it has read all manifests. (docs/protocol.md, S36 and S38)

## Exceptions that narrow the brief

- **X1** (all) "All rules assume that the store enforces conditions" (docs/protocol.md, Checking the store). A store that turns unsafe "can break the promises in the up to 90 s before a node notices" (docs/operations.md, Checks of the store).
- **X2** (B1, B5) "Nothing can detect" a rollback of the whole pool or the loss of an unsealed log's last segments. A load may also miss a rolled-back binding, or over 15 lost slots (docs/format.md, Damage).
- **X3** (B1) If two zonal buckets are lost, recent parts "may be lost". A bucket emptied object by object is not covered (docs/zonal-logs.md, Failures).
- **X4** (B1, B2) A process restored from a memory snapshot "is not covered" if its zonal log used the standard bucket (docs/protocol.md, Zonal logs).
- **X5** (B1, B2) After `--discard-lost`, "parts that it bound are absent, parts that it removed may be back" (docs/cli.md, deed repair), and a transaction may be "applied in only some" shards (docs/shards.md, Limits).
- **X6** (B2) In a backup, a part that moves between namespaces "may be in both or in neither" (docs/backup.md, Guarantees).
- **X7** (B2, B3) An id reused for other names "may go undetected in a split namespace. Both operations may then commit" (docs/shards.md, Limits).
- **X8** (B3) After 24 hours an operation "may stay `unresolved` for good" (README.md, Limits). A lost receipt run has the same effect (docs/protocol.md, S32).
- **X9** (B3) A retry with an unknown `upload_id` and no receipt "is refused for good with `upload_lost`" (docs/http-api.md, Uploads).
- **X10** (B3, B7) A gateway retry with other bytes, a new invocation id or an hour's delay "can get 412 from its own first try". Without an id, a try "can take effect after its retry was answered", and a real loser may get 503 (docs/s3-gateway.md, What no gateway can know).
- **X11** (B3) A gateway call "executes twice" after `receipt-retention`, on a process that does not remember it, if it is a DELETE or its object was replaced (docs/s3-gateway.md, Retries with an invocation id).
- **X12** (B4) Only bound and retained manifests are protected. With `gc run --retention` or `gc erase`, queries "may get `expired`" (docs/cli.md, deed gc), and an erasure "ends the undo of all drops" and views (docs/views.md, Undoing a drop).
- **X13** (B5) Pages with `start_after` alone "show different instants" (docs/http-api.md, Listings), and in a split namespace a feed revision "need not be one instant" (docs/feed.md, Guarantees).
- **X14** (B6) A restored process replaces its unanswered segments with seals, "the only overwrite of a slot" (docs/protocol.md, Repeated segments).
- **X15** (B11) A fleet with a nearly full network "may not recover" from a fast rolling restart, and "Nothing has run against AWS S3" (README.md, Limits). Figures for 900 million blobs are synthetic or extrapolated (docs/collector.md, Performance).

## Contradictions

- **C1** Outcomes are kept for 15 minutes in docs/python.md (Outcomes and retries), and 24 hours in docs/http-api.md (Retries). docs/integrating.md demands a retry "within 15 minutes", and also says that a retry "Always learns the outcome".
- **C2** A reused id is a 422 in docs/http-api.md (Retries), but both operations may commit in docs/shards.md (Limits).
- **C3** A call that raises "has changed nothing" in clients/python/deedstore/errors.py, but a restore that raises may have restored parts in docs/python.md (Reading).
- **C4** `kReadOnly` needs no write access in include/deed/options.h, but read-only nodes need write access to the zonal buckets and complete writes in docs/zonal-logs.md (Requirements).
- **C5** Equal files have equal manifest ids in docs/http-api.md (Endpoints), but not after a concatenate or with another chunk size in docs/format.md (Files).
- **C6** CHANGELOG.md (0.3.0) omits `import` and `backup` from the commands that create a pool; docs/cli.md (Common options) includes them.
- **C7** A starting node refuses "two winning racers" in docs/testing.md (Evidence), but only the probe and a pool's creator check that in docs/operations.md (Checks of the store).
- **C8** Removed parts leave "within `--gc-erasure-period`" in CHANGELOG.md, but after 24 h 12 min, plus any undo period, in docs/collector.md (Erasure).
- **C9** A callback runs "exactly once" in include/deed/status.h, but the last one of a chain is never called in docs/library.md (Threads and shutdown).
- **C10** A library request waits for memory in docs/operations.md (Memory), but a part up to 4 MiB gets `kOverloaded` at once in docs/library.md (Buffer space).
- **C11** A proxy must forward `ETag` for clients to verify replies in CHANGELOG.md (0.3.0), but clients/python/deedstore/_download.py "Accepts a missing ETag".
- **C12** A program's source "needs no change" for a new minor version in docs/installation.md, but subclasses of `Node` must add methods in CHANGELOG.md (0.3.0).
- **C13** Opening a view takes one write in include/deed/node.h, but one for each shard in docs/views.md (Views).
- **C14** Two objects stay for each log and one for each namespace in docs/operations.md (Cost), but up to five and two in docs/format.md (Keys).
- **C15** "Only the detection of damage uses LIST" in docs/protocol.md, but the sweep lists the pool in docs/collector.md (Sweep).
- **C16** Namespaces do not return to a restarted node in docs/operations.md (Rolling restarts), but one moves to its only writer after 20 s in docs/protocol.md (Placement).

The manual of 0.4.0 resolves these, except C2, which is the entry OUT2 below. C6, C8 and C11 remain only in the changelog of 0.3.0.

## Narrower in 0.4.0

This is a model-run comparison of every changed line of the manual and the public headers with the list above. A narrower promise is no fix:
each row is a known issue of the README, or a cost in the changelog.

| Promise | What 0.4.0 gives | Kind |
|---|---|---|
| OUT2, OUT3 | A reuse is detected, and a wait or an abort finds the outcome, only in a namespace that the operation mutates. | Open bug |
| GC8 | An erasure fails at its timeout beside some workloads, as in 0.3.0, and the manual now says so. | Open bug |
| FEED4 | A wait of under 4 s that ends empty can cost a store read. | Open bug |
| RD4 | With a `gc-retention` below 10 s, a revision lasts twice that period. | Open bug |
| GW2 | A retry of the SDKs for C++ and Rust gets 503 instead of its first answer if the object has changed since. | Open bug |
| ZON1, POOL6 (X4) | A memory snapshot is not covered if the process or its earlier run cannot reach two zonal buckets. | Open bug |
| BAK2 | A backup refuses a source at another address until `--adopt`, an older copy of it, and one that no longer lists a namespace of the backup. | Refusal instead of a loss |
| VIEW4, VIEW7 | A time is `expired` where the clocks cannot show the order of the changes, and `--at` fails on a node with a wrong clock. | Refusal instead of a wrong state |
| VIEW6 | The repetition of a finished restore fails if restored parts were removed since. A very large state can expire during its restore. | Refusal instead of duplicate rows |
| MIG1, MIG2 | A repeated import fails on a removed part, and `--verify` replaces one only with `--overwrite`. A finished export cannot be repeated after a change. | Refusal instead of a wrong copy |
| FEED3 | A node that cannot prove an empty answer gives `unavailable`. | Refusal instead of a wrong answer |
| GW8 | Every request under an unknown DNS name is a 400. | Refusal instead of a wrong bucket |
| SH3 | After a crash between its phases, a transaction stays `unresolved` until its shards have leaders. | Availability |
| OUT3 | While a node of 0.3.0 runs, a node of 0.4 reports an abort as `unresolved`. | Availability |
| SH5 | A read-only or partitioned node also waits for a published instant of an unsplit namespace that always has a transaction across namespaces. | Availability |
| REC2 | For 10 s after late replies, a leader is replaced later. No takeover finishes while LIST fails. | Availability |
| GW1, HTTP6, LIB8 | The timeout of an upload counts from its last progress, so a call can outlast it. | Changed bound |
| TX9, PY4 | After an erasure, a second commit of a committed library `Upload` gets `upload_lost`. A forked Python process sends the files again. | Availability |
| PY6 | `fetch` refuses the working directory. | Refusal |
| SEC6 | An invalid file keeps only its own previous credentials, so the other files still revoke. | Changed behavior |
| SEC9 | A reader of a pool with zonal logs needs write access to those buckets, as it did in 0.3.0 (C4). | Corrected manual |
| TX8, LIB4, ZON3 | Equal files have equal ids except after a concatenate (C5). The last callback of an endless chain is not called (C9). Parts leave zonal buckets after 5 to 7 minutes. | Corrected manual |

## Narrower in 0.5.0

This is a model-run comparison of the changed lines of the manual and the public headers with those of 0.4.0 (e178afc).

| Promise | What 0.5.0 gives | Kind |
|---|---|---|
| OUT2 | A process that resumes from a memory snapshot can miss the reuse of a plain id in a split table, until its first write. That is a cost of the claim lease. | Open bug |
| GW2, GW7, UPG1 | The retry of a PUT with a checksum, or of a multipart call of 0.2, gets 400 if its first try committed before the upgrade. | Regression, with an upgrade step |
| SEC4, GC7 | Views need only `read`. Such a token can keep removed bytes stored, make an erasure ask for `--end-views`, and use up the views that a backup needs. | Wider access |
| ZON2 | By default, leaders answer nothing while two zonal buckets are unreachable. `zonal-fallback` gives the earlier behavior, with X4. | Availability instead of a loss |
| UPG2 | No rolling upgrade from 0.4 exists. A command does not upgrade a pool in which a server has crashed. | Availability |
| UPG3 | A paused earlier process may still delete what a round had condemned, rotate the secret, or enable the pool's first zonal logs. | Changed bound |
| OUT3 | A wait or an abort of an aligned id is a 400 in a namespace that the operation has not reached. The outcome of an aborted plain id names no home. | Refusal instead of a wrong answer |
| GW1 | A client that shuts down its side of the connection gets 503. | Refusal instead of a late write |
| GW2 | An identical conditional write of the SDKs for C++ and Rust that is not executed never succeeds. | Refusal instead of two winners |
| GW6 | A continuation token gets 400 if its instant is lost within `gc-retention`. | Refusal instead of a mixed listing |
| FEED5, FEED6 | Attributes count toward the 32 MiB of a transaction, which are 8,000 parts with 4 KB each, and toward the memory of followers. | Changed bound |
| TX5, SH6 | A snapshot in a transaction with another source stops the writes of its source, also if that is not split. | Availability |
| VIEW4, VIEW6 | A restore refuses a feed revision of a split namespace. After a drop, or in an emptied target, it needs `--restart`. An interrupted restore of 0.4 may not continue. | Refusal instead of duplicate rows |
| MIG1 | An import into a namespace with parts may need `--first-import`, and one into an emptied namespace `--restart`. An empty selection fails. | Refusal instead of duplicate rows |
| GC8 | An erasure fails beside an undoable drop, a view, an open upload or a versioned bucket, and by default at its timeout above about 30 million objects. | Refusal instead of a loss or a false success |
| GC7, BAK5 | A backup keeps removed parts for 24 hours more. | Changed bound |
| DMG6, DMG7 | A repair deletes its own lists of losses. A discard that may divide a transaction needs `--divide-transactions`. | Refusal instead of a loss |
| POOL4 | A writer does not start if the store denies it the lifecycle rules. | Refusal instead of a loss |
| REC2 | A takeover waits for a check of the store, which adds up to 0.15 s on average in the load simulator. | Changed bound |
| SH2 | By default, a namespace splits only if it saturates its leader and would gain, and up to half a second later. A capacity that a slow machine has measured keeps it split. | Changed behavior |
| REC8 | A path to the store that becomes slow just as the load doubles is noticed up to about 10 s later. | Changed bound |
