# Concurrent copies from different tables repeat sequences

**Open. Found by** the model-run work on [write_before_restore_repeats_sequence](write_before_restore_repeats_sequence.md). The script of this name is an expected failure.

**How it shows.** The exports of two tables are imported into one table at the same time, and two parts get the sequence 1.

**Cause.** A copy compares its sequences with the parts of the target, and not with those that another copy has yet to bind.
