# A listing of namespaces omitted one whose first properties were already readable

**Found by** a model-run reading of the code. It was reproduced in the simulated cluster, and not on real processes.

**Symptom.** A transaction across two leaders set the first properties of a namespace with the marker of an unwritten one. Both leaders crashed between the decision and the resolution. A read-only node returned the properties, and did not list the namespace. A DuckDB table is not affected, since it has a part from its creation.

**Cause.** [The check for a committed intent](namespace_listing_omits_committed_intent.md) read only the parts.

**Fix.** It reads the properties too. That costs one more read for each unwritten namespace of a page, within the same 3 s.

**Test.** `NamespaceListingTest.HasANamespaceWhoseFirstPropertiesAreNotYetResolved`.
