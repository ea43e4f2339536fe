# A brief error of the store's clock postdates commits

**Partly open. Found by** the model-run tester `ttl_memory_fixes`, in the fix of [paused_machine_backdates_commits](paused_machine_backdates_commits.md).

**How it showed.** The store's clock was 10 minutes ahead for 5 s. Afterwards, `deed restore --at` was `expired` for 10 minutes, and the gateway answered 304 for an overwritten object and ignored `If-Unmodified-Since`. Version 0.5.0 was right.

**Cause.** A node follows a lead of the store's clock after 2 s, so those commits had future times. The first right timestamp then made all times up to the wrong one ambiguous.

**Fix of the restore (S83).** Those changes have both times in their records. So a later change whose clocks agree refutes them, and only the times before it stay ambiguous. The view of a drop is not selected for a time at which the timeline shows a later position.

**What remains.** A part that is committed during the error keeps its future `commit_time_ms`, so its successor has an earlier `Last-Modified`. A single node observes exactly the same when its machine is paused with its clocks, and the right time is then the other one.
So each choice is wrong in one of the two cases. The earlier fix stays, because a paused machine is the more ordinary fault, and backdated all later commits.

| Option | Verdict, by reasoning |
|---|---|
| A successor is never older than the version that it replaces | Rejected. Equal times still give 304, and one more second for each overwrite lets a busy object drift away for good. |
| Wait longer than 2 s | Rejected. It only moves the error to the paused machine. |
| The clocks of peers decide | Not tried. It would not help a single node. |

**Tests.** `TtlTest.TimesAfterAnErrorOfTheStoreClockSelectTheirStates`. The script is an expected failure.
