# A share on its own disk added no offset, although a later one needed it

**Found by** the model-run tester `operator_commands`, in the fix of [import_of_separate_shares_repeats_sequences](import_of_separate_shares_repeats_sequences.md).

**How it showed.** Only the second share repeated a sequence of the target. It alone got an offset, so the parts of one shard key lost their order.

**Cause.** The first share compared only its own sequences.

**Fix (S151).** The first share decides for all: it adds an offset if the target has any part in the range of the export, and stores its decision, also for 0.
That marker belongs to the exported table, so the divided exports of its other prefixes follow it. An export of the target itself keeps its sequences unless one of them would repeat.

**Cost.** Shares on separate disks get an offset beside other parts even if no sequence would repeat.

**Tests.** `test_first_share_on_its_own_disk_decides_for_all` and `test_prefixes_on_separate_disks_keep_their_sequences`.
