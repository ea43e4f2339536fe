# Reads of the feed bypassed the memory budget

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** 100 subscribers of one large snapshot grew a node by over 2.5 GiB.

**Cause.** Each call decoded its own page, and reserved nothing.

**Fix.** A call reserves an estimate of the events that it reads from segments, and then of the decoded page, each before it
allocates them. A waiting call holds nothing.

**Test.** `ReplyMemoryTest.FeedWaitsForTheMemoryOfItsPage`. The reproduction is
`tests/reproductions/feed_responses_exhaust_memory.py`.
