# A starting node exited with `misconfigured` after an outage of over 5 minutes

**Found by** the model-run tester `stress`.

**Symptom.** A node lost the store during its first check of it. When the store was back, the node exited with "a proxy may rewrite ETags".

**Cause.** The sweep of another node deletes a `probe/` key 5 minutes after it has listed it. The check at the start has no deadline, and took the rejections of its writes to the deleted key for a defect.

**Fix.** `CheckConsistency` accepts a failure only from a check that took under 4 minutes, and otherwise repeats it with a new key. That also covers the checks of a repair and of a reader's first write. Repeating every failed check was rejected, since a node could then start behind several proxies of which one is unsafe. A pause that also stops the monotonic clock can still end a starting node, which has written nothing by then.

**Tests.** `StoreSafetyTest.StartOutlastsAnOutageInWhichItsProbeKeyIsSwept`, which fails without the fix.
