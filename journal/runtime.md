# The coroutine runtime and the network layer

Unless stated otherwise, the figures are the range of three runs of
`ninja -C build/release net_benchmark && build/release/bin/net_benchmark` (it needs `ulimit -n 20000`),
on loopback in a 32-core AMD EPYC virtual machine. Builds ran at the same time (load average 6 to 10),
which explains part of the spread.

## Why a Task type beside Asio

The protocol code needs a timeout around any sequence of steps, and the simulator must crash a node at
any suspension point and replay the run from a seed.

| | `asio::awaitable` (Boost 1.81) | `Task` (chosen) |
|---|---|---|
| Cancellation | Cooperative: a signal, then the coroutine resumes with an error | Destroying the frame; only destructors run |
| Simulated crash | Error paths still run, and could issue requests that a dead process cannot | Destroy the node's `TaskScope` |
| Await of a child that completes at once | 16.8 to 28.7 ns | 17.7 to 26.0 ns |
| Compiler CPU time for one file | 3.3 to 5.1 s | 1.4 to 2.2 s |
| Machine code of that file | 90 kB | 15 kB |

The file was a chain of 20 coroutines and one timeout (`RunWithDeadline`, or Asio's `||` with a timer),
compiled three times with `clang++-19 -O2`. The cost of an await is the same within the noise, so speed
is no argument for `Task`. The reasons are the cancellation semantics, and that protocol files compile
without Asio. The price is a runtime to maintain, and one rule: state that must be restored belongs in a
destructor.

## Readiness instead of completion

A Task can be destroyed while its I/O is pending. With `async_read` and `async_write`, each callback
would have to share ownership of the socket and the buffer. `Stream` asks Asio only for readiness and
makes the non-blocking call from the Task, so a callback holds nothing but a condition variable. The cost
is one `epoll_ctl` for each wait. The completion variant was not built, so that cost was not measured.
[A later change](node-cpu.md) replaced Asio's reactor with one registration for each socket.

Beast parses heads and chunked bodies. A body with a Content-Length bypasses the parser and is read into
its final memory. OpenSSL runs on a BIO of ours: its socket BIO would raise SIGPIPE in a host process, and
`asio::ssl::stream` keeps fixed buffers for each connection.

| HTTP PUT, body echoed | 1 thread per side | 4 threads per side |
|---|---|---|
| 100 bytes, 64 connections per thread | 63,000 to 77,000 requests/s | 267,000 to 293,000 requests/s |
| 16 MiB, 4 connections per thread, sum of both directions | 1.7 to 2.3 GB/s | 7.8 to 9.3 GB/s |

## Why peers multiplex over TLS with a pre-shared key

A node calls up to 1,000 peers, a forwarded call stays open for at least one store write, and a ping must
detect a paused peer within 250 ms. Two options were rejected without being built:

- HTTP/1.1 needs a connection for each concurrent call, so a slow store would cause a burst of
  handshakes exactly when latency matters.
- Certificates need an authority, and rotation. Every node can already read the pool's secret, and
  TLS 1.3 with an external PSK and X25519 derives mutual authentication and forward secrecy from it.

Messages are cut into 64 KiB fragments. A message of one fragment overtakes larger ones, and
`TCP_NOTSENT_LOWAT` limits what it cannot overtake in the kernel. One-fragment messages stay in order, so
a ping does wait behind a backlog of them. The gain of each of the two measures alone was not measured.

| One connection, one thread per side, request echoed | Throughput | Concurrent ping, median / maximum |
|---|---|---|
| 100 bytes, 256 calls in flight | 442,000 to 525,000 calls/s | 0.4 to 0.5 ms / 2.2 ms |
| 16 MiB, 4 calls in flight, sum of both directions | 0.7 to 1.2 GB/s | 1.6 to 2.7 ms / 17 ms |

An idle connection takes 41 kB of heap for both ends together, measured over 1,000 connections. The first
call, with connect and handshake, takes 0.8 to 0.9 ms.

## What failed

- Asio's socket destructor clears `SO_LINGER`, so the intended RST was a FIN. `ResetConnection` closes
  the socket explicitly.
- OpenSSL reports a certificate verification error for a PSK session, which has no certificate. The
  result counts only where verification was requested.
- Boost.URL 1.81 rejects a host name that starts with an IPv4 address, such as `1.2.3.4.a`.
  `ParseHostPort` uses it only for IPv6 addresses.
