# A listing of namespaces omitted one whose first part was already readable

**Found by** the simulator.

**Symptom.** Seed 3963 of d0fb04e8. A rename into a namespace with the marker of an unwritten one had its decision, and was not yet resolved or acknowledged.

**Cause.** The listing took a shard without a version index for unwritten. An intent has no index, but reads show its parts once it is committed.

**Fix.** Such a namespace is omitted only if a listing of its parts is empty too. That costs one more read for each unwritten namespace of a page. [A later fix](namespace_listing_omits_committed_properties.md) checks the properties too.

**Tests.** `NamespaceListingTest.HasANamespaceWhoseFirstCommitIsNotYetResolved`.
