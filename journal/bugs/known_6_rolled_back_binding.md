# A binding that was rolled back just after a takeover gave a name two owners

**Found by** a model-run review of the manual, which stated the window; the model-run `log` test reproduced it on 0.3.0.

**Symptom.** A leader crashed within 2 s of its takeover, and its binding was replaced by the previous revision. An acknowledged
part was `not_found`, and a second create of its name committed.

**Cause.** The marker is the evidence of the binding's term, but got a new term only with the first checkpoint.

**Fix.** Rule S78. `RecordServedTerm` stores the term and its log in two new fields of the marker, before the leader adopts the
namespace. It fails if another log has that term, so a contender whose write succeeds because of the rollback serves nothing. A load
checks both fields, now also for an unloaded binding. The repair takes the log from them, so it restores even a term without records
and lists no loss. The damage scenario now rolls back every binding whose term was served.

| Option | Verdict |
|---|---|
| Raise the marker's `term` | Rejected. That field says which snapshot is obsolete (S36). |
| Write the marker beside the binding | Rejected. After a crash between the two, an intact binding would look rolled back. |
| Write it beside the first segment | Not built. It saves the latency, but reads, intents and the feed would each have to wait for it. |
| A write-once object for each term | Rejected. It needs a new kind of garbage, and a further read in each load. |

The first version compared the log whenever the fields had the last term. A dead leader's late write could then contradict a repair
that had bound the same term. So the log counts only until a checkpoint has that term.

**Cost.** Each takeover and planned move takes one more PUT, and a GET beside the binding's write. Waking an unloaded namespace
rewrites its snapshot. A read of one takes a second GET, of one byte, beside that of the binding. Nodes of 0.3.0 neither write nor
check the fields, so their own takeovers keep the window.

`killed_leader_300_nodes` then read one binding six times in a second, with hedges. A load of several terms had read the binding both
after its views and at its end. It now verifies the first of these reads, and reuses it.

**Tests.** `BindingRollbackTest` in `tests/node/binding_rollback_test.cc`.
