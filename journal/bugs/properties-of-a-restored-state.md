# Restores, exports and imports paired parts with other properties

Found by an independent tester. Tests: `tests/python_client/test_engine_calls.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A restore or `export --view` returned old parts with the current properties | Properties had no position, and only the view of a drop had a copy | S145. Without a copy, the restore fails. |
| The restore of a view of a table without properties failed after two changes of them | A view without a copy counted as no evidence | A view of all names has a copy whenever there are properties, so its absence shows that there were none |
| A restore or an import into an empty table with another schema succeeded | It ignored the target's properties | It compares the attributes |
| A failed import set properties, and created a deleted table again | It set them before it checked any part | It sets them before its first put |
| An erasure left the properties of a deleted table without parts | It woke shards and ended their views only for retained parts | `HasRetainedContent` |
| `~deed-import` could be deleted; `CreateBucket` left a bucket deleted | Missing checks | Added |
| A drop of `.deed-deleted` made listings show the deleted names | Only its deletion was rejected | `CheckKeepsDeletionMarkers` |
| `HeadBucket` answered 200 for a deleted namespace | It read nothing | It reads the properties (`tests/e2e/test_gateway.py`) |
| `deed du` listed deleted names and `.deed-deleted` | It included them for their retained bytes, which it gets from the collector | It uses the default listing |

Rejected: a chain of earlier versions inside the properties. Each change would log the whole chain, and an erasure would have to rewrite it.
The cost of S145 is that each opening and renewal of a view logs the properties.

Open:

- HTTP and Python reject properties with more than 64 attributes, which the command accepts.
- A deleted split table cannot be created with another delimiter until its shards are joined.
