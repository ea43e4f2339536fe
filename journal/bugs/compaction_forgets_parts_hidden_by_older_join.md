# A compaction or a rebuild of the index lost the parts that a join of 0.5.0 had hidden

**Found by** the model-run tester `catalog`, as the remainder of [parts_hidden_by_older_join_stay_absent](parts_hidden_by_older_join_stay_absent.md).

**How it showed.** Release 0.5.0 hid about 1,600 parts, split their table and compacted it. After the upgrade, `deed fsck` named none of them, and `deed repair` copied none.
Release 0.6.0 lost them in the same way unless the operator ran the repair first.

**Cause.** Only the runs of that join have the manifests, and only stale counts of the index keep the bytes. A compaction of all tiers, an erasure and the expiry of former runs each gave up those runs.
The search also ignored the former runs, which still had the parts in the script.

**Fix (S116).**

- A leader that has current or former runs from such a join scans them first (`MayHaveHiddenParts`). Until a scan finds no hidden part, it compacts only the newer tiers, keeps those former runs, and rewrites neither.
  It logs an error and scans again every five minutes, since a drop or a publish may have replaced the parts.
- A split, a join or a transfer need not wait, because it turns the runs into former runs. fsck and the repair search those too.
- `deed fsck --rebuild-index` fails while a part is hidden. The repair rebuilds the index after it has copied them.
- The search took a full drop history for a drop of all names, so it forgot the parts after 255 other drops. It now ignores that entry.

**Rejected.** Counting the hidden parts as references in the trace. If release 0.5.0 has rebuilt the index, their objects may be condemned, and must then get no new reference (S17).

**Cost.** One scan of each table that 0.5.0 has joined, for each leader, until its runs are compacted. A table with hidden parts stays loaded, and erasures wait for the repair.

**What has no fix.** If release 0.5.0 itself has compacted the runs and has let its former runs expire, no object has the name or the manifest of a hidden part at the upgrade. Only a backup restores it.
If that release has rebuilt the index, its collector has deleted the objects that only hidden parts referenced. The repair then lists the name of such a part, but no object has its bytes. The script `older_compaction_loses_hidden_parts` shows that.

**Tests.** The script, and in `PendingDropTest`: `NoCompactionForgetsAHiddenPart`, `ASplitKeepsTheFormerRunsOfHiddenParts`, `ARenameKeepsTheFormerRunsOfHiddenParts`, `NoRebuildOfTheIndexFreesAHiddenPart`,
`TheRunsOfAnEarlierJoinAreReleasedOnceTheyHideNoPart` and `TheFormerRunsOfAnEarlierJoinExpireIfTheyHideNoPart`.
