# Commands that keep creating tables keep an erasure from finishing (open)

**Found by** the model that fixed [erase_starves_beside_commands.md](erase_starves_beside_commands.md), by varying its script.

**How it shows.** Beside a `deed publish` into a new table every 5 s, `deed gc erase` fails at its deadline. It never succeeds wrongly.

**Cause.** Each such command leads its table, and leaves a sealed log with a term. Every cut has one, and the adoption of its table also withdraws the
adopter's report. Only logs report a request, so nothing shows that a shard which changes logs has executed it.

**Considered, and not built.**

- Ignoring the sealed logs that registered after the request is wrong. One of them may have adopted a table, or cloned a part, whose objects keep removed data.
- A command could execute the request before it exits. The adoption would still withdraw a report in each round.
- Each shard could store the request that it has executed, so that its moves withdraw nothing. That would fix it, and needs a new safety argument for S35.

**Test.** The script, which is expected to fail.
