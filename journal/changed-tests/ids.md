# Tests changed with the removal of id claims in the home

An operation no longer claims its id in its home, so two uses of an id with different first names may be two operations in a split table. [home-claims.md](../home-claims.md) has the design.
The unit tests are in `IdClaimTest` unless a file is named.

| Test | Change and reason | What shows that its bug cannot occur |
|---|---|---|
| `ConcurrentUsesOfAnIdCommitOnceInASplitNamespace` | Replaced: an id may now commit once in each shard. | `ConcurrentUsesOfAnIdCommitOnceInEachShard` also checks the submission, the wait, the abort and the part of every use. |
| `AGeneratedIdNeedsNoClaimAndCannotBeReused` | Replaced: its reuse had another first name. | `APlainIdNeedsNoClaimInASplitHome` reuses each id with its first name. |
| `NoOperationIsExecutedBeforeItsClaimIsStored` | It tested a claim in the home. | The test of that name now uses a claim in a second namespace. |
| `AReuseIsDetectedAfterAnEarlierReleaseHasLostAClaim`, `ARetryDoesNotRepeatTheClaimsOfAFence`, the claim leases of the id scenario, and the mutants `lost_claim_not_fenced`, `home_of_id_not_fenced` and `denied_operation_not_fenced` | Removed with S110. Release 0.5 could lose only claims in the home, on which nothing depends now. | `AStoredClaimInTheHomeNeitherStopsNorHidesItsOperation`. Every other test of a split table runs without such claims. |
| `AClaimDoesNotCountInANewGeneration` and the mutant `claim_kept_in_new_generation` | Removed: only a lost claim let its id move to a new generation. | `AnIdKeepsItsOutcomeAndItsAbortThroughASplit`, the mutants of S45, and `id_claims.pml` |
| `AnOperationThatARejectedUseHasStoppedIsReportedAsReused` | Only its setup has changed. The mutant `own_claim_reported_as_abort` now names it, since only stored claims reach that case. | The same test |
| `sim/operation_id_scenario.cc` | "An id commits once in a namespace" became "an id and a first name are executed once". A wait without a first name may report either use of a reused id. | It now also checks every wait and abort with a first name against the final parts, and that no sole use is reported as a reuse. |
| `CheckedWriter::ReuseOperationId` in the simulator | The reuse has the first name of the original. | The id scenario covers other first names. |
| `model/id_claims.pml` | Rewritten for the new rules, without leases and fences | Seven mutants fail. |
| `tests/history_checker/id_races.py` | The same two changes as in the id scenario | It adds a use with an equal first name, and lookups with first names. |
| `tests/reproductions/known_9_reused_id_commits_twice.py` | Several names may commit in a split table. | It now checks the outcome, the wait and a reuse for each name. Its control still permits one commit. |
| `tests/reproductions/known_k13_restored_witness_misses_reused_id.py` | Removed: it expected the detection of a reuse in another shard, after the loss of an early claim. | A receipt, which now detects each reuse, is never granted early; the tests of restored writers cover its loss. |
| `test_an_id_is_aligned_with_the_shard_key`, and one line of `PropertyTest.AGuardedInsertWithItsMarkerIsOneRecordInASplitNamespace` | Ids and outcomes no longer have the delimiter. | `test_an_id_is_aligned_with_the_first_name`. The property test still counts no claim and no second phase. |
| The load metric `independent_shard_p99_ratio` | Removed: an id selects no shard. | The stricter `other_shard_p99_ratio`, which was marked as missed in the same scenarios |
