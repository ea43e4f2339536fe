# A delayed create made an emptied zonal bucket count again

**Found by** the model-run tester `losses`.

**Symptom.** A delayed copy of the PUT that creates a mirror arrived after its bucket had returned empty. A replaced leader counted that bucket, and acknowledged a name a second time.

**Cause.** The mirror stood for the bucket's identity, but a create succeeds again in an empty bucket. The identity object itself was written by a create too.

**Fix.** The writer checks the identity object after each answer. `deed zonal enable` creates a placeholder, and replaces it by the identity with `If-Match`. A placeholder counts as a loss.
The identities of existing sets stay valid.

Directory buckets have opaque ETags. On a store that derives them from the content, delayed copies of both writes, arriving in order after the loss, would still restore the identity.

**Test.** `ZonalTest.DelayedCreatesDoNotMakeAnEmptiedBucketCountAgain`, and the mutant `placeholder_counts_as_identity`.
