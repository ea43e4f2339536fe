# I/O threads

## Problem

One event loop did all of a node's socket calls, TLS, hashing and parsing, so a node could not use more than 1.2 cores.

## Options

| Option | Result |
|---|---|
| Several loops that own the connections, with proxies for `HttpExchange`, `ObjectStore` and `PeerTransport` | Not built. It needs three proxies, the migration of connections when the load changes, and a second thread in each check of S92. |
| The loop keeps polling, and hands each transfer and each decoding step to a thread | Chosen. `Stream` is the only place that changes for all three protocols, and each step decides anew. Polling is 1% of the loop's time. |

The loop is busy while it and its I/O threads use 60% of a core. It hands over up to 16 jobs under one lock, and wakes one thread for each 16 unfinished jobs.
A finished job interrupts the loop only if that sleeps.
