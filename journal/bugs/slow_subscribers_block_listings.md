# Slow subscribers failed the listings of other tables

**Found by** the model-run `review_e` test of 2027-01-08, on commit 7a91410. The fix of
[feed_responses_exhaust_memory](feed_responses_exhaust_memory.md) had caused it.

**How it showed.** Beside ten subscribers at 2 MB/s, a listing of one part got 503, with 90% of the buffer free.

**Cause.** Pages of the feed queued in the memory class of listings, which serves in arrival order.

**Fix.** They and the large batch resolves have a class of their own.

**Test.** Both tests of `ReplyMemoryTest` reserve a listing while the reply waits. The reproduction is
`tests/reproductions/slow_subscribers_block_listings.py`.
