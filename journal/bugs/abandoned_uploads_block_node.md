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

**Rejected, by reasoning.** A shorter idle timeout would also end the uploads of a node that has room. Releasing an upload when its connection closes would break clients
that use one connection for each request.

**Tests.** `test_new_upload_displaces_abandoned_ones` in `tests/e2e/test_staging_limits.py`, and `UploadRegistryTest.Displaces*`. The reproduction is
`tests/reproductions/abandoned_uploads_block_node.py`.
