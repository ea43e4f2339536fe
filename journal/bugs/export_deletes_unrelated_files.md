# An export deleted the user's files in a directory with an entry `.deed`

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** After an export had failed before it stored its settings, the next one removed a directory of the user that had a
part's name, and exited with 0.

**Cause.** Any `.deed` counted as an unfinished export, and a part replaced whatever was at its location.

**Fix.** Other entries are accepted only beside `.deed/export.json`. An export also replaces nothing any more; see
`export_overwrites_part_on_case_insensitive_disk.md`.

**Cost.** None.

**Test.** `test_earlier_export_is_no_success` and `test_occupied_location_is_never_replaced` in `tests/e2e/test_export.py`.
