# Views multiplied a table's schema in memory

**Found by** the model-run test `tables`, on version 0.5.0.

**How it showed.** 2,000 views of a table with a schema of 100 KB took 433 MiB at a limit of 256 MiB.

**Cause.** Each view, also that of a drop, stored the whole properties, and a list of views sent all copies.

**Fix.** The views of one version share an internal part with its attributes (S145). The leader removes it after the last of them. Only a query for one view returns the attributes.
The views that format 4 has stored keep their copies until they end. If a repair loses the shared part, a renewal and a restore get `expired`.

**Rejected without a build.** A budget for the copies, which would permit only tens of views of a table with a large schema.

**Cost.** A new kind of internal part, and one more query in a restore of replaced properties.

**Test.** `ViewLimitsTest.ViewsShareOneCopyOfEachSchemaUntilTheLastOneEnds`.
