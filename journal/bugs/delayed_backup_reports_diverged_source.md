# A delayed backup run takes its source for a diverged copy

**Found by** the model-run tester leads.

**How it showed.** The run exited with 1, and advised removing the claim.

**Cause.** It looked for the source marker of a claim that later runs had replaced.

**Fix.** It reports a missing marker only if the claim is unchanged, and otherwise tries again.

**Test.** `test_delayed_run_accepts_the_removal_of_an_old_marker`.
