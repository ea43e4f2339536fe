# A running restore binds old parts under a schema that was set meanwhile

**Found by** the model-run tester leads.

**How it showed.** The restore bound 9,000 parts after a new schema was acknowledged, and succeeded.

**Cause.** It compared the properties only at its start.

**Fix.** Each transaction states the version of the properties that the restore has compared, or their absence, and the first one also sets them. The run stores a digest of the attributes, so a change of `max_shards` does not end it.

**Cost.** One more read of the properties for each request.

**Test.** `AChangeOfTheAttributesEndsARestore` and `AChangeOfMaxShardsDoesNotEndARestore`.
