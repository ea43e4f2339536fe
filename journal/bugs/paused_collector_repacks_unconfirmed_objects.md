# A leader repacked objects while the collector was paused

**Found by** a model-run review of version 0.4.0.

**How it showed.** `deed gc pause` ran during an erasure, beside renames to the table of another leader. The leader of the
source table then still copied its parts into a new pack. Nothing was deleted.

**Cause.** The repacker checked the pause and the stop in its main loop, but not before it repacked the objects that an
erasure lists as unconfirmed.

**Fix.** Both places call `PermitsRepacking`.

The [new evidence of erasures](../erasure.md) has since removed that repack and its list.

**Test.** `ErasureTest.PauseStopsTheRepackOfARequest`.
