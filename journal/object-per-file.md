# The obvious alternative: an object per file

`bench/alternatives/` stores each file as its own content-addressed object, ten in parallel, and then
creates the manifest under the part's name with one attempt-tagged conditional write. It uses the
product's resolver, hedging and S3 client, so the difference is the design and not the plumbing. A second
mode retries as an S3 SDK does: it resends after an error or a 2 s timeout, and takes 412 for a conflict.

`docs/performance.md` has the figures.

- The alternative waits for the slowest of ten PUTs and then for one more. Its median is twice the
  product's. Its p99 is only about 1.5 times, because hedging helps it as much as it helps the product.
- It costs about 40 times as much, and it has no transactions, so it could not do a merge or a rename.
- The guess was that naive retries would add much load in a brownout. They do not: with 2% of writes
  ambiguous and 1% throttled they add 2.4% requests. The hedged resolver adds more, about 15% when healthy
  and 19% in the brownout, and buys the shorter tail with them. The damage of naive retries is elsewhere:
  each lost reply costs a whole timeout, and 1.8% of the parts were reported as conflicts although nobody
  else had written their names.
- A store that throttles by rate would punish naive retries more. That was not measured.
