# A replaced leader reopens its log on a store that drops conditions

**Open.** **Found by** the model-run fixer `zonal`, with `REACH_WRITER_REOPENS_HEAD` in `model/unsafe_store.pml`.
[The entry on unsafe stores](known_4_store_turns_unsafe.md) has the cause, the attempts and the tests.
