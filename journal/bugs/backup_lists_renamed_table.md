# A backup lists a renamed table that had no properties

**Found by** the [independent check](../independent-check.md#the-new-features-of-050), before the release. It is open.

**How it shows.** After the rename, the next run removes the parts of the old name, but does not delete that namespace. The recovered pool lists both names. No part is lost or duplicated.

**Cause.** A run deletes a namespace of the backup only if that loses its properties. Here, it finds no properties on either side.

**Fix.** None was tried. The source's view would have to state that its namespace is deleted. A table with properties is not affected.
