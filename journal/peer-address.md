# The default peer address

## Problem

`peer-listen` defaulted to loopback. Nodes on two machines then stored addresses that the other could not
dial. Every result stayed correct, but each write from the other machine moved the namespace through the
store, and a release logged nothing. `tests/faults/test_peer_address.py` reproduces it in network namespaces.

## Options

None was chosen by measurement.

| Option | Why not |
|---|---|
| Refuse to start if another open member has an unreachable loopback address | An open head does not show a live process. A server that restarts on another machine would be refused, and so would a command on a laptop. |
| Require the option | It breaks programs written for 0.1, and the single-machine case. |
| Listen on all interfaces and advertise the host name | It opens a port on public interfaces, and host names often resolve only locally. |
| Only warn | The default stays wrong for the main use. |
| The source address of the route to the store, if it is private | Chosen. |

Machines that share a store usually share the network that leads to it, and a store on loopback selects
loopback, so local clusters are unchanged. Peers always authenticate with the pool's secret. The remaining
cases (public addresses, a local proxy, NAT, a firewall) behave as before, and now log the address.

The cost: credentials that can read `secret` can now write through a default node from its private network,
not only from its machine. The readers' bucket policy in docs/operations.md denies that key.
