# A later share or prefix of a copy can get another sequence offset

**Open. Found by** the model-run work on [import_of_separate_shares_repeats_sequences](import_of_separate_shares_repeats_sequences.md) and [copy_by_prefixes_reorders_sequences](copy_by_prefixes_reorders_sequences.md), which fix the usual cases. The script of this name is an expected failure.

**How it shows.** Only the second of two shares on separate disks repeats a sequence of the target. It gets an offset, and so follows all parts of the first.

**Cause.** The first run cannot read the sequences of the second. It would have to add an offset whenever the target has a part, which would change the sequences of each partition that is imported back into its table.
