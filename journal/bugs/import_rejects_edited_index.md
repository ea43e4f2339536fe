# An import rejected an index that an editor had saved

**Found by** a model-run test of input files as users save them.

**How it showed.** An export's index with CRLF line ends, no final newline or a trailing blank line was `corrupt`. For CRLF, the message blamed a missing key.

**Cause.** The trailer and each line's checksum were compared with their line feed.

**Fix.** The parser drops blank lines, trailing white space and a byte order mark first. The checksums and the trailer's count still detect damage.

**Test.** `test_index_survives_an_editor` in `tests/e2e/test_export.py`.
