# A forked child kept its parent's lock of the cache directory

**Found by** the model-run tester `leads`.

**Symptom.** After `daemon()`, the child's new node never got the disk cache.

**Cause.** A child shares an `flock` through the inherited descriptor.

**Fix.** The lock has a descriptor of its own, which `fork()` closes in the child. The registry that did so for sockets is now `src/runtime/fork_descriptors.cc`. A lock of `fcntl` is not inherited, but would not exclude two nodes of one process.

**Tests.** `LocalCacheDiskTest.LockEndsWithItsProcessAlthoughAForkedChildRuns`, which fails without the fix.
