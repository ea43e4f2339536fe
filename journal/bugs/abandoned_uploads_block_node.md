# Abandoned uploads blocked a node for an hour

**How it showed.** After kills and pauses under 2,000 parts a second, a node had 10,000 staged uploads that nobody would commit, and answered every new one with 503.

**Cause.** Only a commit, a `DELETE` or an idle hour released an upload. A client that fails over, exits or loses the reply of its upload sends neither.

**Fix.** At a limit, a new upload displaces the least recently used ones. Their commit gets `upload_lost`, as after a restart. `deed bench` also deletes the
uploads of its earlier tries once the outcome is final, as the Python client does.

| An upload is not displaced if | Reason |
|---|---|
| It was used in the last 30 s | Its transaction may wait that long for admission. In an overload, displacing it would turn a 503, which can be retried, into a final refusal. |
| A running request uses it | Its memory would stay in use. |
| Its token has a smaller share of the limits than the new one's | One tenant could otherwise make the commits of all others fail. |

So abandoned uploads block a node for at most 30 s.

That alone did not fix the reproduction, whose client had two more faults. One run each, of 80,057 parts, at load averages of 20 to 50:

| Change | Committed parts | What remained |
|---|---|---|
| Displacement, and deletion after a failover | 43,147 and 30,789 | The nodes were idle. The client spent 81% of its CPU time in `ConnectionPool::GrantSlots`, which visited every connection with an abandoned request, for each request. |
| The pool keeps those connections apart from the idle ones | 35,561 | Requests wait for a connection in arrival order, so the backlog staged the uploads of all its transactions before it sent the first one. |
| `deed bench` stages at most 2,048 uploads on a node | All | Nothing; no upload was displaced |

The last row changed the workload, so the reproduction sets `manages_uploads` to 0, which turns off the bound and the deletions. That left two causes:

| Change | Committed parts; aborted operations | Load average | What remained |
|---|---|---|---|
| None | 39,382; 40,514 | 30 to 42 | The first uploads of the backlog's transactions filled the limit of 10,000, with a few percent of the memory for uploads, and their second ones were refused. |
| The limit is 100,000, and each upload counts with 2 KiB more. Its measured overhead is 0.8 to 1.8 KB. | 58,348; 19,375, and 79,530; 0 | 72 and 55 | Nodes held up to 22,881 uploads. The client's thread was saturated, with 51% in `GrantSlots`. |
| `ReportOverdueExchanges` no longer uses `std::views::take`, which called the linear `size()` of the list of all running calls. | The reproduction passes, in one run. | 100 | |

An upload now counts as at least 4 KiB instead, since the added 2 KiB refused the last of 16 uploads of 2 MiB that used to fit exactly.
A client that fills the whole budget with the first uploads of its transactions still waits 30 s for their displacement.

**Rejected, by reasoning.** A shorter idle timeout would also end the uploads of a node that has room. Releasing an upload when its connection closes would break clients
that use one connection for each request.

**Tests.** `test_new_upload_displaces_abandoned_ones` in `tests/e2e/test_staging_limits.py`, and `UploadRegistryTest.Displaces*`. The reproduction is
`tests/reproductions/abandoned_uploads_block_node.py`.
