# A store outage seals healthy logs and collapses a fleet with limited links

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** After 30 s without an answer from the store, 18 to 21 of 24 healthy logs were sealed, and a minute later half of the load committed.

**Cause.** An overdue write was retransmitted outside every budget: 829 segments a second, each with copies of two others. So the leaders were still
stalled when the store returned. Every node had a takeover waiting for each of them, loaded its tail, and sealed it after 6 s. The loops of
[the burst](burst_collapses_fleet_with_limited_links.md) then sustained the state.

**Fix.**
- Overdue copies of writes take from the limit that bounded the hedges of reads, by their size. An answer returns twice what its write took.
- An overdue write waits for its read-back before it is sent again, so a lost reply costs no upload.
- A segment that is 2 s late empties the budget for repeated segments.
- A node ignores its peers' reports of a stall for 10 s after the store has answered one of its own requests 2 s late (`StoreDelay`).

**Failed attempts.** With the limit alone, the simulator still sealed 6 logs of 6 nodes. With the read-back too, it sealed 3 or 4.

**Cost.** A node whose own control requests keep taking 2 s does not replace a stalled leader. A lost write is sent again up to one read later.

**Test.** The scenario `store_outage_on_limited_links`, and `CongestionTest.StalledWritesSendFewBytesAndRecoverTogether`.
