# After an `OpenFile`, a writer replaced its first error

**Found by** a model-run test of the clients.

**How it showed.** After a failed `BeginFile`, `Append` and `Finish` returned `kInvalidArgument` instead of `kOverloaded`.

**Cause.** `AsyncPartWriter::RecordError` overwrote the stored error.

**Fix.** It keeps and returns the first one.

**Test.** `HostProcessTest.AWideWriterKeepsItsFirstError`.
