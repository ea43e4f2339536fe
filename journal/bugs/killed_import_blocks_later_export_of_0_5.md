# A killed import blocks a later export of 0.5

**Found by** the model-run tester `copy_offset_fixes`. It is a regression of 41bf1eb5.

**How it showed.** The import of an export without a pool id was killed. That of a later export of the table then waited for its timeout and failed.

**Cause.** Such exports may be from two pools, so each counts as its own table for the claims.

**Status.** Open. Treating them as one table lets concurrent imports from two pools repeat sequences. A common part is no proof, since engines derive names from sequences. The error now names the claim, which `deed rm` removes.

**Tests.** The script, as an expected failure.
