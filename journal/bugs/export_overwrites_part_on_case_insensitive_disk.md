# An export lost a part on a case-insensitive file system

**Found by** the model-run `reports` test, on 0.3.0.

**Symptom.** With the parts `city=Paris/0` and `city=paris/0` on NTFS with `ignore_case`, the export exited with 0, and the first
had the bytes of the second.

**Cause.** `WritePart` removed whatever was at a part's location, since that could be a file that a power loss had torn.

**Fix.** A part is moved to its location only after the `syncfs` that makes it durable, so nothing there is ever torn, and nothing
is replaced. If the location has exactly the part's files, they are kept. Otherwise the part goes to `.deed/escaped`. Directories
move by `rename` and files by `link`, which both fail on an occupied target, also between shares.

Probing for case folding was rejected: file systems also fold Unicode forms and short names, each in its own way.

**Cost.** A second `syncfs` each second. Parts appear up to a second later, and one thread moves them all.

**Test.** `test_occupied_location_is_never_replaced` in `tests/e2e/test_export.py`.
