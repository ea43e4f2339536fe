# The window of an import underflowed on a slow link

**Found by** the model-run `test_fixes2` test of 2027-01-09, on commit 5e0ac63. It was a regression of [another fix](backup_of_small_parts_fails_on_slow_link.md).

**How it showed.** After one slow part of 1 MB, an import started all other parts at once, and exited with 1.

**Cause.** `PartPipeline::AdaptWindow` subtracted half of the part's size from an unsigned window that could now be smaller than that.

**Fix.** The subtraction stops at zero, so the window becomes the minimum.

**Test.** `PartPipelineTest` in `tests/copy`, and the script of this name.
