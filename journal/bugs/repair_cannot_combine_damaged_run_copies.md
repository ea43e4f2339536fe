# A repair discards a catalog run of which every block is readable

**Found by** the model-run tester leads, on 0.5.0.

**Symptom.** The two copies of a run had one wrong bit each, in different blocks. The repair restored neither, and a discard dropped all 2,000 parts of the run.

**Cause.** It needed one wholly intact copy. A reader also took adjacent blocks from one copy.

**Fix.** `SalvageRun` reads each block from either copy, and both copies are rewritten. A discard loses only the blocks without a copy, and lists their ranges of names. A reader falls back to single blocks.

**Test.** `CopiesWithDifferentCorruptBlocksAreCombined` and `DiscardLosesOnlyTheBlockWithoutACopy` in `tests/repair/move_damage_test.cc`.
