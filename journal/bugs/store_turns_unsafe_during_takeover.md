# A store that turned unsafe during a takeover lost a commit

This is an earlier script of [known_k1_unsafe_store_loses_commit](known_k1_unsafe_store_loses_commit.md), which has the cause, the fix and the tests. [unsafe_store_reopens_sealed_log](unsafe_store_reopens_sealed_log.md) has what remains.
