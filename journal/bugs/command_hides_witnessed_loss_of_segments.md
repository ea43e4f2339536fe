# A command hides a loss of segments that a running node has witnessed

**Found by** the model-run test of the promises of 0.5.0.

**How it showed.** A peer forwarded six publishes, their leader was killed, and the store lost the last two segments. `deed rm` without `--node` then
took the table over. The peer answered 404 for a part that it had acknowledged, a second create of that name committed, and `deed fsck` exited with 0.
A delay of 8 s before the command changed nothing. If a server took over instead, all calls reported the damage.

**Probable cause.** The command has heard no position of the log (S97) before it seals it, and the witness does not load that log afterwards.

**Status.** Open. No fix has been tried. A command could ask the servers for their positions before it seals a log.

**Test.** `tests/reproductions/command_hides_witnessed_loss_of_segments.py`.
