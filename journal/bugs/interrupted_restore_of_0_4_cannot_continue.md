# An interrupted restore of 0.4 needs `--restart` after the upgrade

**Open.** **Found by** the model-run tester `final_operator`.

**How it shows.** Release 0.4.0 is killed during a restore into an empty namespace. After the upgrade, the same command fails with `precondition_failed`, unless the parts were published in the order of their names. Nothing is lost.

**Cause.** That release gave the restored parts new sequences from 1. An absent part of the state has one of them, so `CheckAbsentSequences` refuses to repeat it (S151).

**Not fixed.** The run would have to continue with a sequence offset, which only a restart selects and stores. That was not attempted. With `--restart`, the script's restore ends with all 4,001 parts and unique sequences.

**Test.** The script, which needs the programs of 0.4.0, is expected to fail.
