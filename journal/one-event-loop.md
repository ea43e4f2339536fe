# One event loop, and one interface to the node

## Problem

In version 0.2.0 the HTTP server, the peer server and the node each had an event loop, and the servers called the blocking
library. A small part cost 6.7 thread wake-ups, a large body held one of 16 threads, and the simulator could run none of
the library, the server or the gateway.

## Decision

`NodeService` is a coroutine interface with one asynchronous part writer and one read stream. The library, the HTTP API and
the gateway adapt it, and all run on the node's loop. Workers decode bodies above 256 KiB and encode listings above 100
entries, so that neither delays the log.

The cost is that `--http-threads` has no effect: one thread does all of a node's socket I/O and TLS. A node that is
saturated by its clients' TLS was not measured. [A later change](node-cpu.md) gave the option to the TLS threads.

## Results

Release builds on an AMD EPYC virtual machine with 32 cores and a load average of about 35. The runs were alternated. The
newer build also has the other changes between 0.2.0 and this one, which were not separated.

Six nodes served the reference workload at 800 parts/s, from the `deed bench` of 0.2.0. The figures are the nodes' CPU time and
voluntary context switches over 10 s.

| Three runs each | 0.2.0 | One loop |
|---|---|---|
| CPU per part, us | 1,117, 1,119, 1,104 | 924, 944, 924 |
| Wake-ups per part | 6.7, 6.8, 6.7 | 3.1, 2.9, 3.0 |
| Publish p50, ms | 90, 92, 93 | 92, 93, 96 |
| Publish p99, ms | 179, 186, 178 | 187, 182, 184 |

CPU time fell by 16%. The median was 1 to 2 ms higher in each pair, and the cause was not investigated.

One node then served 40 concurrent transfers of 40 MiB from a Python client:

| Two runs each | 0.2.0 | One loop |
|---|---|---|
| Publishes, s | 3.5, 3.0 | 2.7, 2.8 |
| Peak resident size after them, MiB | 764, 736 | 628, 617 |
| Reads, s | 1.5, 1.6 | 1.6, 1.6 |
| Peak resident size after them, MiB | 764, 863 | 874, 862 |

## The gateway in the simulator

`sim/gateway` calls `CommitObjectWrite` on a `NodeService`. Its 40 seeds found no fault. To check its oracle, one build had
two deliberate faults: operation ids that depend on the try number, and a refusal that ignores the write marker. All 40 seeds
then failed: 40 with a double commit, 39 with a false refusal and 21 with an overwrite by an earlier call. Multipart uploads
and copies are not simulated.
