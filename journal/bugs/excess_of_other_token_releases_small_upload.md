# The wide uploads of one token released the upload of another

**Found by** the model-run tester `client_interfaces`, in the fix of [finished_wide_uploads_block_publishes.md](finished_wide_uploads_block_publishes.md). No release had this.

**How it showed.** A token finished an open upload of 500 files. Another token then exceeded the limit of staged uploads. The first one's commit, 35 s later, was refused with `upload_lost`.

**Cause.** The node released idle finished uploads in the order of their last use, whatever their owner.

**Fix.** It releases only those of the token that has staged the most bytes, the largest first.

**Test.** `ApiServerTest.ExcessOfAnotherOwnerReleasesNoFinishedUpload`.
