# A drop under a fast store clock hid later states

**Found by** the second model-run `history` test, on commit 88ec309.

It shares its cause, its fix and its test with [the backdated removal](slow_store_clock_backdates_removal.md).
