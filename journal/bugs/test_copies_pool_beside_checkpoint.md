# A test copied a pool while its node wrote a checkpoint

**Found by** a run of `test_drop_in_a_copy_leaves_the_original` on a loaded machine: "the checkpoint is missing from the store".

**Cause.** `aws s3 sync` lists the keys first. The node then wrote its first checkpoint, and named it in the head before that was copied. The product's error was right.

**Fix.** The test pauses the node during the copy.
