# All shares of an import accept a prefix that matches nothing

**Found by** the model-run tester backups.

**How it showed.** All shares exited with 0, and imported nothing.

**Cause.** A share assumed a match in the indexes of the others.

**Fix.** Without a match of its own, it reads those. If one is on another disk, it still cannot know.

**Test.** `test_share_rejects_a_prefix_that_no_index_has`.
