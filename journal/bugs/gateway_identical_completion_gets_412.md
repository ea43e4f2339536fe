# A repeated conditional multipart upload got 412 from its own write

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** A client without invocation ids repeated a whole upload with `If-None-Match: *`, and got 412 instead of 503.

**Cause.** The completion's only marker was named after the upload id, which a repetition does not share.

**Fix.** A completion without an invocation id also binds a marker of its key, its parts' ETags and its metadata, and reads
that marker after a refusal. A repetition with other part sizes, or as a single PUT, is not recognized: that would need a
digest of the whole object, and so a read of all parts.

The review also showed that a completion's marker could be removed 15 minutes early, because its id has the client's time.
`ExpireMarkers` now allows for the skew that a signature permits.

**Cost.** Such a completion reads the upload's record first.

**Test.** `GatewayTest.ARepeatedConditionalUploadIsNotReportedAsALoser`.
