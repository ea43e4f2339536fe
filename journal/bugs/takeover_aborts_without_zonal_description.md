# A node aborted in a takeover from a stalled zonal leader

**Found by** `deed-sim --seed 930000105` on 34b82957: "terminate called after throwing an instance of 'std::out_of_range'".

**Symptom.** A process aborted while it waited for a leader that reported a stall. Nothing was lost.

**Cause.** The cause was in the product. Before it fences a stalled zonal log, a node checks that two buckets of that log's set answer. It passed the number of the set without having read its description.
A command, or a server whose poll has not seen the set, normally gets that from its first read of a slot, but here that read was slow.

**Fix.** The check first finds the set by the log's id, which reads the description. The seed passes on 34b82957 with this change.

**Test.** `ZonalTest.NodeThatKnowsNoZonalSetTakesOverFromAStalledLeader`, which aborts without the fix.
