# A follower whose embedded node had stopped never exited

**Found by** the model-run tester `backups`.

**How it showed.** After the backup's objects were deleted, it printed "this process has stopped" once a second.

**Cause.** It decided by the status code, and repeated `corrupt`.

**Fix.** After each run, it asks both nodes whether they have stopped, and exits with that error.

**Test.** `test_follower_exits_once_its_node_has_stopped`.
