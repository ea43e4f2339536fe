# The retry of a completion that 0.2 had committed got a final 400

**Found by** the model-run test of the id and restore fixes of 2027-01-08, on commit 8cb347e, which introduced it.

**How it showed.** A gateway of 0.2 committed a `CompleteMultipartUpload`. After the upgrade, the SDK's retry got 400 `InvalidRequest`.

**Cause.** The gateway submits the current mutations first, and those of 0.2 if the id is reported as reused. The first submission logged a [claim](operation_id_reused_in_other_namespace.md)
with its digest. The second one found that claim and failed without asking the home, which had its receipt. Any rejected reuse of an id could hide the outcome of an operation from before 0.4 from its retry in this way.

**Fix (S48).** If a claim finds another digest, `Submitter::AnswerUnclaimed` asks the home, and returns its receipt if that has the operation's digest and is not a claim.

**Cost.** One more query of the home when a claim detects a reused id. That reuse is unresolved, instead of a 422, while the home is unavailable.

**Test.** `IdClaimTest.ARejectedReuseDoesNotHideAnOutcomeWithoutClaims`.

**Since 0.5.0.** Format 4 fences the older gateways, so the code for their retries was deleted, with its tests and its script.
The fence does not cover a first try that committed before the upgrade, so a direct upgrade from 0.2 has the bug again. The changelog has the upgrade step.
