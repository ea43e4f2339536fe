# Bugs, and what found them

Seed numbers belong to the commit before each fix: any change to the code or to the simulator gives a seed another run. So
each bug that matters also has a scenario test.

| Bug | Effect | Found by | Fix and test |
|---|---|---|---|
| A segment that held complete records and the start of a large one was acknowledged once it was proven. Readers apply a continued segment only together with its continuation. | **An acknowledged operation was lost** if the log was sealed between the two segments (promise 1). It needs a record above `max_segment_metadata_bytes`, such as a large drop, behind an ordinary commit. | `deed-sim` seed 8, in the first run: a committed outcome whose receipt was not in effect. The oracle saw it without any crash. Unit tests had covered only a continued record alone. | `LogWriter` acknowledges up to the last segment that is not continued. `LogTest.RecordInAContinuedSegmentIsAcknowledgedOnlyWithTheLastSegment` |
| A node that waited `claim_timeout` took the claim on a takeover, and the displaced node discarded its progress. | Livelock: if a takeover took longer than `claim_timeout`, several nodes displaced one another and none sealed the dead leader. With the defaults, a tenfold brownout would be enough (calculated, not run). | Seed 92: an operation did not settle in 90 s without faults. | A displaced node continues. `RegressionTest.TakeoverSlowerThanTheClaimTimeoutEnds` |
| After a below-horizon reply, a node used the horizon itself as the timestamp of new ids. | A node with a slow clock lost its receipts at the horizon's next step, and could stay below the horizon try after try. | Seed 6458: four new ids in a row were below the horizon. | New ids start one retention period above the horizon. `RegressionTest.NodeWithASlowClockGetsIdsWellAboveTheHorizon` |
| A leader logged service intervals while it had any receipt. | One id from a clock that was hours ahead kept an idle namespace writing segments for those hours. | Seeds 9958, 16213 and 18012: the writes kept a collector with tiny rounds from catching up. | Only receipts that are not from the future count. `RegressionTest.IdFromTheFutureDoesNotKeepAnIdleNamespaceWriting` |
| The sweep listed objects that were already waiting in the candidate backlog, and appended them again. | If a sweep added more than the rounds between two sweeps processed, the backlog grew, and deletions came ever later. The default round is far larger than a sweep, so this needs a small `max_round_entry_count`. | Seeds 106416, 233423 and 249289: garbage remained after hundreds of rounds. | No sweep while there is a backlog. `RegressionTest.SweepDoesNotListTheObjectsOfABacklogAgain` |
| An outcome proven by a live part, after its receipt expired, lists the parts that remain, by name. The header promised one entry for each mutation, in order. | A caller that indexed `Outcome::parts` by mutation could take the wrong version. | Seeds 122 and 760: the history checker saw two tries with different versions. | The header states the difference, which an unset `evidence` signals. The behaviour is unchanged, because the order is gone with the receipt. `ExpiredReceiptTest` |
| A starting node gave up if the store did not answer for 3 s, whatever its timeout. | A node that was restarted during an outage or a partition exited, and an embedded node failed to open. | The first `partitions` run on real processes. | A server logs the cause and tries until its timeout. `OpenPoolTest.ServerWaitsForAnOutageUntilTheDeadline` |
| A command's embedded node followed announcements at the default interval. | While `deed gc run` or another command had a log, each round waited up to 10 s for it, and 15 s after it was killed. | The `every-fault` run with competing actors committed only 6 rounds. | A command polls every 250 ms. `SealingTest.CommandWithTheDefaultIntervalDelaysNoRound` |
| The emulator answered a repeated CompleteMultipartUpload with 404. | A client that lost the first reply reported a failure for a stored object. | ceph/s3-tests. | It succeeds while that object is current. `MultipartTest.RepeatsACompletionWhileItsObjectIsCurrent` |
| A read-back counted any five damaged replies as a damaged object. | Under a network that corrupts replies, a write of an intact object failed with `corrupt` instead of being retried. | Seed 2220 of a focused run: fsck reported an intact `gc/state`. | Reads and read-backs need six identical bad replies. `ResolverTest.CorruptReadBackOfOwnWriteIsNoConflict` |
| An abort of a derived operation id could not state the time of the earliest try. | If an earlier try had committed and its receipt had expired, an abort with a later try's id was **reported as refused** (promise 3). | Writing the simulator's workload of derived ids. The mutant `abort_ignores_min_try_time` is the old code, and fails at seed 153. | `OperationRequest::min_try_time_ms`. The HTTP API has no such field, so the gateway's page says which id to abort. `ExpiredReceiptTest` |
| A sealer with an old view of a log can create a seal in a slot that was already collected. Readers of the log allow for that; readers of data did not. | A read with old locations failed with `corrupt`, where it should have followed a repacked part or reported a replaced version as `expired`. `fsck --verify-data` and the check of evidence could report false damage. No data was lost. | Seed 20970, once yields took virtual time. | A seal in a segment's slot counts as a missing object. `LateSealInACollectedSlotIsNoCorruption`. |
| Leaders took namespaces from each other for every transaction across namespaces. | Such renames took up to 101 s under faults, and delayed publishes. | Fault runs on real processes. | Namespaces move towards the most active leader. `CrossNamespaceTest`; see [cross-namespace.md](cross-namespace.md). |
| A takeover counted the duration of a slow refresh as time in which the leader's log stood still. | A healthy leader could be sealed across a cut. | `BothHalvesOfAPartitionCommitWithoutASeal`, seed 16, once turns were shorter. | The grace period starts at or near the end of the refresh. |
| A leader expired replaced versions by comparing another node's wall clock with its own, and by its own `gc-retention`. | `expired` within the retention period, while the bytes were still stored. | `tests/audit` on 13 machines whose clocks differed by a minute: one of 123,253 calls. | See finding 12 of [independent-check.md](independent-check.md). `OperationTest.ReplacedVersionIsReadable*` |
| The latency estimate included the writes that had waited for a store outage. | After an outage of 14 s, flushes and hedges came seconds late, and a healthy leader was sealed as stalled. This probably also explains an earlier seal that we had put down to a starved machine. | `test_store_faults_stop_and_seal_no_node`, whose commits fell to zero 4 s after the outage. | A sample is at most the hedge delay plus the deciding request's latency. `OutageDoesNotCountAsLatencyButASlowStoreDoes`. |
| Six identical damaged replies proved a damaged object, whatever their size. | A resolve failed with `corrupt`, when the network flipped the same bit of a tiny checkpoint section six times. | Seed 21773221. | Replies below 32 bytes need twelve. `TinyReplyMustRepeatMoreOften`. |
| A leader watched a release only until the next term was bound. If that term's log ended before it mentioned the shard, no log and no collector knew that the shard had no leader. | An unused shard kept its released term for good, so `deed gc erase` never finished. | Seeds 176 and 102695. | The leader watches until the binding drops its term, and takes the shard back once the successor's head is fenced. `LeaderTakesBackAShardWhoseSuccessorHasFailedAfterBindingIt` |
| A checkpoint raised the floor while a check of the recent segments was running, which then took a lost segment for a collected one. | A node missed a restore of its pool, and named a checkpoint that referred to the lost segment. | Seeds 2651 and 104107. | The floor waits for that check. `CheckpointDoesNotHideALostSegmentFromARunningCheck` |
| In the simulator: the last phase detached the oracle from the standard bucket but not from the zonal ones, and a lost bucket did not count for a set that was created after the loss. | False reports of S8, S10 and promise 3, in one seed of 600. | Seeds 905, 2605, 3833 and 100515. | The phase detaches all buckets. A copy counts if its bucket has the set's identity. |

## Mismatches with the S3 API

Found by reading the client, the credential code and the S3 server against the API reference in botocore's service
models, the S3 user guide, and the source of botocore and aws-c-s3. All tests use mocks; nothing ran against AWS.

| Mismatch | Effect | Test |
|---|---|---|
| A PUT answered with 200 and an ETag was a success, whatever its body. | An error inside the 200 would have been **an acknowledged write that was not stored**. Whether S3 sends an ETag with such an error is unknown. | `S3ResponseTest.PutWithErrorInsideStatus200IsNoSuccess` |
| Credentials were refreshed only by the local clock. | With a slow clock, or a `credential_process` that states no expiry, `ExpiredToken` failed every request until the next refresh, or forever. | `CredentialRefreshTest` |
| A 503 or 429 for the instance metadata token meant "no credentials". Error documents of that service and of container agents were dropped. | A node that started while the service throttled exited, with a misleading message. | `CredentialRefreshTest` |
| 307 was permanent. `EntityTooLarge` and a disabled KMS key were transient, KMS throttling was not counted, and an archived object blamed the credentials. | A write ended unresolved without a retry, or was retried in vain. | `S3ResponseTest.ClassifiesErrors` |
| Suspended versioning passed as unversioned, and the probe recommended it. | A delete marker for each collected object, with no warning. | `S3ResponseTest.ReadsVersioningStatus` |
| Only two partitions had the right domain. `AWS_DEFAULT_PROFILE` was ignored, and a directory bucket was not recognized. | A wrong endpoint, another identity than the AWS CLI's, or a misleading error. | `StoreConfigTest` |
| DeleteObjects ignored `Size` and `LastModifiedTime`, and ended a key at a comment, a CDATA section or `&#0;`. | **The gateway deleted an object that the request did not select.** | `test_delete_objects_*` |
| A retry after its receipt was dropped executed again. | **A later write was replaced or deleted**, or a winner got 412. [One case remains](s3-gateway.md#a-retry-after-its-receipt-is-dropped). | `test_gateway_late_retries.py` |
| `If-Range` was ignored. | A resumed download joined **bytes of two versions**. | `ObjectTest.SendsTheWholeObjectUnlessIfRangeMatches` |
| A PUT with neither `Content-Length` nor chunks had an empty body. | With an unsigned payload, it **emptied the object**. | `ObjectTest.PutWithoutContentLengthChangesNothing` |
| Abandoned multipart uploads never expired. | A leak. | `GatewayTest.ExpiresOnlyUploadsWithoutARecentPart` |
| The MD5, SHA-512 and XXHASH checksum headers, and a completion's size and checksum, were ignored. Replies did not return checksums. | A mismatch was stored. | `ChecksumTest`, `test_completion_verifies_*` |
| Multipart, delete and error replies repeated keys that XML cannot hold. | The client could not parse the answer to a request that had taken effect. | `test_replies_are_valid_xml_for_any_key` |
| ListBuckets ignored `prefix` and paging, and an unknown `x-amz-metadata-directive` meant COPY. | Wrong lists; lost metadata. | `test_list_buckets_filters_and_pages`, `ObjectTest` |
| `response-*` parameters, and the two headers that current presigners move into the query, got 501. Errors had no `Date`. | Such presigned URLs failed, and an SDK could not correct its clock. | `ObjectTest` |
| The retention clock sampled the wall clock only when it expired versions. | A version that was replaced between a backward and a forward jump of its leader's clock could be reported `expired` early. No data was lost. | Reading the code, while extending the simulator's retention check to clock jumps. | Each record's timestamp is a sample too. `VersionThatWasReplacedDuringABriefBackwardClockJumpIsReadable`. |

## Malformed input that passed its checksums

None of these follows from a correct writer. Most aborted the process instead of returning an error, and stored bytes would have
done so on every node that took over.

| Input | Found by | Now |
|---|---|---|
| A binding without terms: a null dereference in the loader. | Fuzz target `loader`, on the empty input. | `ReadBinding` requires consecutive terms. |
| An index run whose keys do not rise: a failed check in compaction. | Fuzz target `index`, within 5,000 inputs. | `RunCursor` requires valid, rising keys. |
| A peer's operation whose id is not 16 bytes: a failed check in the leader. | Fuzz target `peer_request`, within 1,000 inputs. | `ValidatePeerOperation`, which also checks names, the home and spans. |
| Spans of about 2^62 bytes: a signed overflow in the repacker, under UBSan. | Fuzz target `manifest`, in a 100 s run. | `NamespaceState` bounds the size of a span. |
| A loaded change that removes an unbound part or binds a bound one. A receipt run that is no zstd frame, or declares a huge size. | Reading the code for the targets. | `kCorrupt`; `MalformedStateTest`. |
| A checkpoint term without a snapshot, an empty tier or block, an extent whose bounds wrap. | Reading the code for the targets. | `kCorrupt`; `MalformedObjectTest`, `MalformedInputTest`. |

## Failures that were not bugs of the product

| Seeds | Cause | Change |
|---|---|---|
| 7 and others | The history checker did not know that a derived clone is refused with `not_found` if a path to remove is missing. | The checker accepts that. |
| 19 and others | The workload took `if_version` from the oracle, so the history named versions that no client had seen. | The workload records each such observation. |
| 174 | A final commit was refused with `upload_lost`, because its node learned of a seal during the upload. That is the specified outcome (S19). | The final commit takes a new id, up to four times. |
| 693 | The check counted a version's retention from the instant at which its removal took effect. The metadata counts it from the append. | The metadata is checked against the record's time, and each delete of data against the true time. |
| 1359 | The bound on collection was 30 minutes, which was three rounds of that seed's idle collector. | The bound is in rounds, and applies to each deletion. |
| 806327 | It drew checkpoint objects of a few bytes for a long workload. Each object lists the earlier ones, so thousands of them exceeded the limit of 120 s of CPU. | The least object size grows with the workload. |
| 20338576 | The 64 slots after each of 84 seals became candidates, and rounds of a few entries drained them for longer than the bound, with nothing to delete. | A shrinking backlog counts as progress, for 64 entries per sealed log. |
| 20325485, 21566135 | With a receipt retention of 0.2 and 0.6 s, the horizon passed four new ids of a node with a slow clock, each during its try. | For 90 s, a try does not count if the horizon moved by more than the retention since the previous one. Two earlier versions excused tries by their duration; the second was too lax. |
| 21254982 | An fsck of 270 passes outlasted the wait for all calls. Its timeout applies to each step, and it did end. | The simulator's fsck has about 32 passes at most. |
| 23079473 and three more | The garbage check decoded the index root again for each of thousands of keys. | It decodes it once. |

## The command and the Python client

Found by reading each caveat of the manual against the code.

| Bug | Effect | Test |
|---|---|---|
| A failed write to standard output replaced a mutation's exit code with 1. | A committed publish was reported as having changed nothing. | `test_exit_code_is_the_outcome_if_standard_output_is_full` |
| The Python client compared only the sizes of local files. | A file that was rewritten during the upload was committed as a mix of both contents. | `test_directory_that_changes_before_a_try_commits_nothing` |
| `fetch` renamed a new directory over the empty output directory. | A private directory became world-readable. | `test_existing_output_directory_keeps_its_mode` |
| `deed fetch` did not handle SIGINT or SIGTERM. | The incomplete files stayed in a hidden directory. | `test_terminated_fetch_leaves_no_file` |

## In the leader's memory and time

| Bug | Effect | Test |
|---|---|---|
| The limit on copied manifests omitted attributes and snapshots. | A request of 1 KB could exhaust the leader's memory. | `PlannerLimitTest` |
| A lookup decompressed a whole run of receipts. | A crafted run took 2 GiB. | `ReceiptAboveTheSizeLimitIsCorruptWithoutBeingDecoded` |
| A lookup searched every run that overlapped the id. | With a backlog, each operation cost up to 145 us more, so the backlog never drained. | `deed-receipt-bench`; `ReceiptTableTest` checks the filter |

## Seeds of 0.3

The tests of the product's bugs fail without their fixes.

| Bug | Found by | Test |
|---|---|---|
| A running collector kept the seals of a retired log in memory, and condemned those that a repair added. | 11 of 6,000 damage seeds | `RunningCollectorKeepsTheSealsThatARepairAddsToARetiredLog` |
| fsck named the end of a log, when a later seal was lost. | A damage seed | `FsckNamesALostSealAfterTheEndOfTheLog` |
| A term that began partial was released for unloading before its snapshot, so it was never unloaded and blocked erasure. | About 1 seed in 3,000 | `TermThatBeganPartialIsUnloadedOnlyAfterItsSnapshot` |
| The last step of an erasure missed the marker of a round that another actor had committed, and reported a timeout at once. | Seed 205895 | `RunWithoutARoundDeletesWhatAnotherActorCondemned` |
| The repair of a corrupt object under `unloaded/` rewrote it until its timeout. | Unloading in damage seeds | `RepairReplacesACorruptDirectoryOfUnloadedNamespaces` |
| A takeover that had suspected one leader looped without suspending on a binding without an address, as a repair leaves it. | Seed 400352 | `ReplacesALeaderWithoutAnAddressAfterSuspectingAnother` |
| With the last segment corrupt, a repair took a sealed log for unsealed, and listed a loss although an unnamed checkpoint had every record. | Seed 531472 | `RepairLosesNothingIfAnUnnamedCheckpointCoversTheCorruptLastSegment` |

In these cases the simulator's expectation was wrong:

| Report | Cause | Change |
|---|---|---|
| S32: receipts move to a missing pack | In the last phase of a seed, the oracle saw the zonal buckets but not the standard one. | It sees none. |
| The erasure fails after 10 minutes | With rounds or garbage lists of a few entries, the backlog took longer. Seed 205367 deleted 9,454 keys. | The timeout was extended in such seeds, until [the cause](bugs/short_garbage_lists_delay_erasure.md) was fixed. |
| A read after the faults fails with `overloaded` | Ten seconds after the throttling, the node's limit was still one read a second. | The read is repeated for 90 s, as the commit is, but only while the node limits its reads. |
| A damaged marker loses changes | It held the only snapshot of an unloaded namespace. | Only such a marker may lose them, and only those of its own namespace. |
| A deleted checkpoint of a running leader loses changes | The leader missed it after naming it, and stopped, as S27 requires. | The leader must rewrite it, unless the key was deleted and the leader has stopped for it. |
| A damaged head loses slots | The log was retired, and a binding listed an empty term of it. Only the head proved that. | The repair may list the slots of that log and nothing else, and every part must remain. Inferring the retirement from a missing registration was rejected: logs of format 2 have none, and a wrong guess would drop their references. |
