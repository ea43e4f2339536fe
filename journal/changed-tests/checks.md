# Changed tests of the checkers

| Test | Change | Reason | Strictness |
|---|---|---|---|
| `test_a_false_reply_is_detected[lost_part]` | The falsified listing lacks a contended part that was committed before the call and that no client has tried to remove. It lacked the oldest part of the page. | The listing could be a valid answer. In four recorded runs, each of the six oldest parts was removed from each listing in turn. The checker rejected 376 of 378 listings. In the other two, a committed `remove` of that part overlapped the call. So the checker has no gap there. | The assertion is the same, and the reply is now always false. 24 of 24 runs report RD1. Listings of a revision are no longer falsified by this case; `view_lacks_part` covers those. |
