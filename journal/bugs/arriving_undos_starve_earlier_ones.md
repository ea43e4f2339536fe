# Undos of different partitions starve while further ones keep arriving

**Open.** No fix has been attempted. The script of this name is an expected failure.

**Found by** the model-run tester `core_history`.

**How it shows.** With a new undo every 0.2 s on the `s3` model, the slowest takes 24 s instead of 2 s. Release 0.5.0 is alike.

**Cause.** Each registration replaces the one guard of the target, whose version every transaction requires (S90).

**Proposed fix.** Let two undos with disjoint prefixes not conflict through the guard. That changes S90 and its model.
