# The shares of an export on separate disks added different offsets

**Found by** the model-run tester `operator_commands`, in the first fix of [import_of_separate_shares_repeats_sequences](import_of_separate_shares_repeats_sequences.md).

**How it showed.** The imported parts of one shard key lost their order.

**Cause.** A share took the offset only from the parts of its own index.

**Fix and test.** The marker of the export's offset, which that page describes, and `test_shares_on_separate_disks_add_one_offset`.
