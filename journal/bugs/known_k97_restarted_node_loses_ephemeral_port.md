# A restarted node of `deed cluster up` exited because another listener had its port

**Found by** the 32-node fault run in CI, and reproduced by the model-run tester stress.

**How it showed.** `cannot listen on 127.0.0.1:38139: Address already in use`, and exit code 1. That line was the last one in the log of the failed run.

**Cause.** `deed cluster up` started each process with port 0, and recorded the ephemeral port that it got. While the process was down, the kernel could assign that port to any other listener.

**Fix.** The command selects ports below the ephemeral range, and holds them until its processes listen. It skips a port that another socket has bound, even without listening.
The tests' `Process` binds the ports of a killed process in that way, so that no parallel cluster selects them, and `find_free_ports` uses a separate range.
The message about an exited process now starts with the last line of its log.

**Rejected option.** A loopback address of its own for each cluster needs no reservation, but certificates and `no_proxy` settings name 127.0.0.1.

**Limit.** A second `deed cluster up` can select the port of a node that is down, with a probability of 1 in 12,768 for each pair of ports.

**Test.** `test_other_listeners_cannot_get_the_ports_of_a_killed_node`.
