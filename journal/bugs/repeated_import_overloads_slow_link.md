# A repeated import overloads a slow link (open)

**Found by** the model-run `test_final` test of 2027-01-09, on commit e073fb6.

**How it shows.** An import that skips its first parts exits with 1, on a link on which an import of only the remaining parts succeeds.

**Cause.** Each skipped part enlarges the window of `PartPipeline`, although it uploads nothing.

**Attempts.** None was built. By the code, growing the window only for copied parts would make a repetition skip one part at a time.
A job would have to enter the window only when it uploads.

**Test.** The script of this name, which is expected to fail.
