# A repeated PUT ended an open upload of 100,000 files

**Found by** a model-run test of suspected losses.

**How it showed.** The repeated PUT got 413, and the upload was released.

**Cause.** The replaced files counted toward the limit of files.

**Fix.** They have a limit of their own, 700,000, since each keeps its entry and its extents until the part is finished.

**Test.** `ReplacedFilesTest.AFileOfAFullPartCanBeReplaced`.
