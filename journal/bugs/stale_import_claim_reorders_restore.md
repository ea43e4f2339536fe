# The claim of a killed import gave a later undo an offset

**Found by** the model-run tester `copy_offset_fixes`. It was a regression of 41bf1eb5.

**How it showed.** An import was killed, and a later export completed the table. Each later undo with `restart` then put its parts after all others.

**Cause.** Only the same run releases a claim, and a restart avoided every claim.

**Fix (S151).** A restart of the target's own state ignores the claims that precede that state, since their imports have compared their sequences with its parts. A restart also ignores the claims for its own source table.

**Limit.** The claim still causes an offset for other tables, and for the target's states from before that import.

**Tests.** The script.
