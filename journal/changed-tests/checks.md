# Changed tests of the checkers

| Test | Change | Reason | Strictness |
|---|---|---|---|
| `test_a_false_reply_is_detected[lost_part]` | The falsified listing lacks a contended part that was committed before the call and that no client has tried to remove. It lacked the oldest part of the page. | The listing could be a valid answer. In four recorded runs, each of the six oldest parts was removed from each listing in turn. The checker rejected 376 of 378 listings. In the other two, a committed `remove` of that part overlapped the call. So the checker has no gap there. | The assertion is the same, and the reply is now always false. 24 of 24 runs report RD1. Listings of a revision are no longer falsified by this case; `view_lacks_part` covers those. |
| `tests/history_checker/id_races.py` | The removal of a winner's part is repeated if its own client has aborted it. | The part then remained, and the check of a rejected use with the same name reported it. | The same |
| The fault `power_loss` of the history checker | It reserves its node at once. | Two such faults could restart one node twice, and the second process exited at its occupied port. | The same |
| The engine, transfer, drop and id scenarios of `deed-sim` | Their calls and checks are now workloads, and their namespaces have other names. In the drop scenario, each read selects its own node. The fsck loop of that scenario pauses up to 2 s instead of 3 s. | The combined simulation runs them too. | Their faults and checks are unchanged. Only in the combined simulation may a call fail with a transient error. |
| `test_python_client_passes_its_own_tests[release-0.6]` | All tests of that client must pass. | It expected those of open uploads to fail, as the ones of 0.5.0 do. | Stricter |
| `tests/history_checker/permitted_errors.py` | It also knows the message with which 0.6.0 rejects a later format. | An upgrade under load reported each such reply of the paused older node. | Still only a fenced older node may send it. |
