# A later prefix of a copy can get another sequence offset

**Open. Found by** the model-run work on [copy_by_prefixes_reorders_sequences](copy_by_prefixes_reorders_sequences.md), which fixes the usual case. The script of this name is an expected failure.

**How it shows.** Two prefixes have an export each, and only the second repeats a sequence of the target. It gets an offset, and so follows all parts of the first.

**Why the first run cannot be right.** It has the same inputs whether a second prefix follows or not. If none does, it must keep its sequences: so one partition comes back from the export of a backup. If one does, it must add an offset.

**Not attempted.** The second run could refuse. It would then need an option that accepts the other order.
