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

**Still open.** The last row changed the workload, so the reproduction now sets `manages_uploads` to 0, which turns off the bound and the deletions. It then fails:
39,382 of 80,057 parts committed and 40,514 operations were aborted, with no violation of safety. That is one run, at load averages of 30 to 42.

**Rejected, by reasoning.** A shorter idle timeout would also end the uploads of a node that has room. Releasing an upload when its connection closes would break clients
that use one connection for each request.

**Tests.** `test_new_upload_displaces_abandoned_ones` in `tests/e2e/test_staging_limits.py`, and `UploadRegistryTest.Displaces*`. The reproduction is
`tests/reproductions/abandoned_uploads_block_node.py`.
