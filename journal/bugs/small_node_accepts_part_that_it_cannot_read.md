# A small node committed a part that it could not read

**Found by** the model-run check of the new features, on commit 6b38e988.

**How it showed.** With a `memory-limit` of 256 MiB, a part of 100,000 files committed, and its reads got 413: they needed 62 MB, and the node permitted 57 MB.

**Cause.** Only reads reserved the memory of a decoded manifest.

**Fix.** The encoder applies the same estimate while the files arrive, and fails with `too_large` above two thirds of the largest reservation.

**Failed attempt.** With the whole reservation as the limit, the files of the largest accepted part were readable, but its resolve got 503. The reply needs the same overdraft.

[Clones and batch resolves](small_node_cannot_read_extended_clone.md) were fixed later.

**Test.** `tests/reproductions/small_node_accepts_part_that_it_cannot_read.py`.
