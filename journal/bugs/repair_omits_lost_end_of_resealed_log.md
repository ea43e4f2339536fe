# A takeover erases the evidence of a lost log end, and the repair lists no loss

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** A log with two tables lost its last segment and its seals. The takeover of the second table sealed it again, and the repair then listed no loss for the first.

**Cause.** The later term of the first table showed only that some seal must exist.

**Fix.** Each term in a binding states where the log of its predecessor ended. A load that ends earlier fails with `corrupt`, and the repair uses that position.

**Limit.** Terms that an earlier release has bound have no position. The second table is served without its own lost records until fsck or a load of the first reports the gap.

**Cost.** A few bytes in each binding.

**Test.** `SecondSealDoesNotHideALostEnd` in `tests/repair/move_damage_test.cc`.
