**Open.**

# A DELETE beside the rename of its bucket gets 204, and the object remains

**Found by** the model-run test `test-zonal`, after the fix of [gateway_lists_renamed_bucket_as_empty.md](gateway_lists_renamed_bucket_as_empty.md). In 0.5.0, every DELETE after the rename got 204 too.

**How it showed.** The objects of the DELETEs that were in progress at a rename were in the renamed bucket.

**Cause.** The gateway reads the properties, and then commits a removal with `ignore_missing`, which the leader accepts in a deleted namespace.

**Possible fix, not attempted.** A flag outside the mutation digest makes the leader refuse that removal with `CheckNotDeleted`. A second read after the commit cannot replace it, because the outcome of two phases does not
show whether the removal has preceded the rename.
