# Concurrent restarts of two prefixes get different offsets

**Open. Found by** the model-run tester `restart_range_fixes`. The script of this name is an expected failure.

**How it shows.** Two prefixes of one state are restored with `restart` at the same time, and only one repeats a stated sequence of the target. Only that one gets an offset, which changes the order of the parts.

**Cause.** A restart compares the parts of other prefixes only with assigned sequences, and its first transaction does not require the unstarted restarts of the same state.

**No fix was tried.** Making restarts exclude each other has [made parallel undos time out](parallel_restarts_time_out.md).
