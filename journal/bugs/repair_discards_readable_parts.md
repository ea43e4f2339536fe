# One truncated part made a repair remove all parts of its object

**Found by** the model-run `repair` test, on 0.3.0. Damage seed 72013979 and seed 71003384 showed it too.

**Symptom.** 19 readable parts were listed as lost and removed.

**Cause.** fsck attached the problem of an object to every span in it, whatever the stored size.

**Fix.** fsck reports only the spans that end beyond the stored size, and `--verify-data` reads the others. The trailer is
appended once the lost parts are removed.

**Cost.** One more read of each damaged object for each namespace that uses it.

**Test.** `TruncatedObjectLosesOnlyThePartsThatItLacks` in `tests/repair/lost_data_test.cc`. The damage scenario now has objects
that several parts share.
