# A node of 0.3.0 commits a rename that was aborted outside its home (open)

**Found by** a model-run review of [the search for older commits](abort_refuses_rename_of_older_node.md).

**How it shows.** During a rolling upgrade, an abort in `table` answers `refused`. A node of 0.3.0 then commits a rename with that id from `table` to `detached`.

**Cause.** Version 0.3.0 consults only the home, as its manual says. The search finds only commits that precede it. It also skips an id that 0.3.0 committed with a timestamp
over an hour after the last log of that version.

**State.** An abort cannot stop that node, since the home may be a namespace that does not exist yet. Answering `unresolved` to every abort during an upgrade would break the programs
that name the home, so it was not built. The upgrade steps require the home.

**Test.** `tests/reproductions/older_node_commits_aborted_rename.py`, which is expected to fail. It needs the programs of 0.3.0.
