# A change under a slow store clock gave a split table a state that never existed

**Found by** the second model-run `history` test, on commit 88ec309.

It shares its cause, its fix and its test with [the backdated removal](slow_store_clock_backdates_removal.md).
