# One memory budget

## Problem

Version 0.2.0 had separate limits for uploads, request bodies, reads, headers and manifests, and the gateway had a second
copy of three of them. Their sum was above 2 GiB, and listings had none: 1,000 concurrent listings crashed a node under a
limit of 4 GiB. Bodies above 4 MiB each held one of 16 threads, so 16 clients at 1 KiB/s blocked every large publish.

## Decision

`MemoryBudget` is the only limit, and every interface reserves from it through `NodeService`.

| Rule | Reason |
|---|---|
| Each class of use has its own queue and limit, and leaves headroom to the smaller classes. | With one queue, a small publish would wait behind a large part that waits for the store. |
| Requests acquire classes in one order, and an empty class admits any size. | No cycle of waits can form, and no legal request is too large to run. The total can exceed the limit by one request per class. |
| A small body and its part share one reservation. | Requests that hold a body while they wait for a second reservation can deadlock. |
| A listing reserves its largest possible page before it runs. | Its size is known only after the memory is allocated. |
| Slow clients are disconnected only in a shortage, newest request first. | A fixed minimum rate would fail slow links on an idle node. The oldest requests finish even if every client is slow. |
| A stream discards its read-ahead behind a stalled consumer. | Those bytes can be read again. |

The alternatives in the second column were rejected by reasoning, and were not built.

## Results

One run each, on a loaded machine:

| Case | Result |
|---|---|
| 1,000 concurrent listings of 10,000 parts through a forwarding node | All succeed. Peak resident size is 99 MiB on the leader and 282 MiB on the forwarding node. |
| Publishes of 8 MiB beside 16 uploads at 1 KiB/s | 4 of 4 commit within their timeout of 5 s. |

The store's replies to reads and the manifests in transfer between nodes still have limits of their own, below
`NodeService`. `docs/operations.md` lists them.
