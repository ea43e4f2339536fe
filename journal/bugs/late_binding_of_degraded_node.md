# A late binding of a degraded node blocked its namespace

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** A node's write of a binding was applied after it had given up, and the node was degraded by then. Every write on the healthy
nodes was `unresolved` for the 80 s that were observed.

**Cause.** A draining node adopted no term, and handed over only adopted ones. Nobody sealed its log, because it answered.

**Fix.** A draining node that is asked for a namespace reads its binding in the background. It adopts a term that names its open log, and
its evacuation then moves the term. The caller does not wait for that read, since the node's store path may be slow. Denying the log to
a recovery would also have ended the term, but would let any recovery seal a node that is shutting down in order.

**Cost.** One GET on a draining node for a namespace whose newer route it does not know.

**Test.** `SlowLinkTest.DegradedNodeHandsOverATermWhoseBindingWasAppliedLate`. The script now commits after 6 s.

Its set-up often failed, because it waited only 45 s for the degradation. The idle node reads its head every 2.5 s, and few of those reads are
slow enough: 12 runs needed 4 to 44 s. It now waits up to 300 s. Traffic on that node would be faster, but its evacuation would seal the log and hide the bug.
