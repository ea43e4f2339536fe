# A flood made one leader after another declare itself degraded

**Symptom.** `one_table_congested_link` sealed 1 to 3 logs, against its limit of 2, and its first split usually failed.

**Cause.** The flood filled the leader's link, so its store requests were slower than those of its peers. It took that for a faulty
path, and gave its table to the next node in the middle of the split.

**Fix.** A node does not suspect its path to the store for 3 s after its work has more than doubled (`SurgeDetector`). Seeds 1 to 5 now seal no
log, and commit 94% to 99% of the offered parts in the 10 s.

The first try compared the loads of `TrafficMeter`. Their time constant of 5 s was too slow: 1 to 3 seals, and 72% to 91%.

A path that really becomes slow during a surge is now noticed later, by up to about 10 s.
