# The first page of a listing expired between two scans

**Symptom.** Seed 433 failed at commit f2a3a200: a listing without a token got `expired`.

**Cause.** A first page now takes several scans if it passes many removed stored names. Its position can expire between two of them, and only the listing of a split namespace started again.

**Fix.** The listing of a sole shard also keeps the position of its first scan, and so starts again.
