# Parallel restarts of the prefixes of one state repeated sequences

**Found by** the model-run tester `operator_commands`.

**How it showed.** Beside a writer, four restores with `restart` chose offsets that differed by a few, and 20 to 30 of 120 parts got a repeated sequence.

**Cause.** The offset was the greatest sequence of the target plus a constant, and each run listed the target at another instant.

**Fix (S151).** It is a multiple of 2^32, as for imports. A run that has chosen a new offset loads the record again, and compares again if another run of its state has stored one meanwhile.

**Failed attempt.** Rounding alone kept the sequences unique, but a run whose listing had the parts of another run went above those.

**Cost, by reasoning.** One more load of the record for a new offset.

**Test.** `RestoredSequenceTest.TheRestartsOfAllPrefixesAddOneOffsetBesideAWriter`.
