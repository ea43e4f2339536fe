# A command hides a loss of segments that a running node has witnessed

**Found by** the model-run test of the promises of 0.5.0.

**How it showed.** A peer forwarded six publishes, their leader was killed, and the store lost the last two segments. `deed rm` without `--node` then
took the table over. The peer answered 404 for a part that it had acknowledged, a second create of that name committed, and `deed fsck` exited with 0.
A delay of 8 s before the command changed nothing. If a server took over instead, all calls reported the damage.

**Cause.** The command had heard no position of the log (S97) before it sealed it, and the witness did not load that log afterwards. The same held for
`deed cat`, for `deed gc run`, and for the restarted leader, which seals its earlier log before it gossips.

**Fix.** Such a node first asks the registered servers (S134, `WitnessQuery`). The query precedes the seal, so a sealed log needs none, and a command that
follows another command pays nothing.

| Option | Verdict |
|---|---|
| The command delegates the takeover to the successor | It covers neither reads nor the restarted leader, and the successor need not be the witness. |
| A witness stores its position when it finds the writer down | It races with the command, and 300 witnesses would write one head. |
| Every sealer waits for all servers | One slow server would delay each failover, and a restart of 300 nodes would verify 90,000 pairs of processes. |

The first fix missed a read by a restarted leader with the same address. Three of 40 seeds of the lost-end scenario found that.

**What remains.** A read-only node has no peer secret, so it reads the shorter log until a server has tried to seal it. A witness that the sealer cannot reach does not count.

**Tests.** The four `LostEndTest.*AsksTheWitnesses*`, `sim/damage/lost_end_scenario.cc`, `MUTANT_WITNESSES_NOT_ASKED` in `model/lost_end.pml`, and
`tests/reproductions/command_hides_witnessed_loss_of_segments.py`.
