# Ownership logs with attempt ids

## Problem

300 servers publish 40,000 parts a second into one bucket. Two of them may want the same name, often
with identical bytes, because replicas compute the same merge. In a brownout 2% of the conditional
writes end with no usable reply. Each claim must still have one proven owner.

A conditional write alone does not give that. Three guesses are common, and each is wrong:

| Guess | Counterexample | Reported in |
|---|---|---|
| The stored bytes equal mine, so I won | Two writers of identical bytes both lose their replies | Altinity/ClickHouse#2207 |
| 412 means that someone else won | An SDK or a proxy resends, and the copy meets the original | aws/aws-sdk-java-v2#6580, opentofu/opentofu#4405 |
| 404 on read-back means that my write is lost | The write is applied after the read | apache/iceberg#3717 |

These reports, and the systems below, come from the project's survey of repositories and trackers; most
threads were read as excerpts.

## What others do

| System | Mechanism | What it leaves open |
|---|---|---|
| Altinity's ClickHouse CAS disk | A write-once reference log per server and table; a blob per file; a 30 s lease | Servers never share a name. Equal bytes count as a win. |
| SlateDB | Numbered log objects, a fence in the next slot, a put id in object metadata | A failed read-back is reported as a conflict. Collecting the fence lost acknowledged writes (slatedb/slatedb#1622). |
| Icechunk | A write id in metadata, checked by HEAD | A write that landed and was overwritten is reported as a conflict. |
| Delta Lake, Lance | One create-if-absent per commit, with a transaction id inside | One commit at a time per table. |
| Chroma wal3 | Fragments, and a manifest overwritten with If-Match | Two serial PUTs per batch. |
| FoundationDB, RIFL | The operation id is stored with the commit, and a write is blocked before it is declared lost | Ids expire. |

## How the two mechanisms combine

Each covers the other's gap.

- An attempt id answers "did this write of mine land?", but only while the object still holds it. In a
  write-once log it holds it for as long as anyone asks. The few objects that must be overwritten keep a
  short history of ids.
- A log with one writer turns every ambiguous write into a question with two answers: my segment or a
  seal. Retransmitting the same bytes forces one of them, so the writer never has to wait for a timeout
  or decide that a write is lost.
- Neither answers "did my request take effect?" after a crash, since the attempt id dies with the
  process. That needs a second id, chosen by the caller and stored in the record. So there are two
  levels: attempt ids prove writes, and operation ids with receipts prove requests.
- Per-writer logs cannot arbitrate a name that two servers want. So each namespace is bound to one log
  at a time, and that log's writer decides.

## Options

Costs are computed from $5 per million PUTs at 40,000 parts/s, not measured.

| Option | Round trips per publish | PUTs per part | Cost per month | Verdict |
|---|---|---|---|---|
| An object per file, then a conditional write per name | 2 | 11 | $5.7 million | Simple, but a merge or a rename is not atomic without a second protocol. |
| One object per part, created conditionally under its name | 1 | 1 | $518,000 | The same lack of transactions; a listing is not a snapshot. |
| One shared log per table, with all writers racing for the next slot | 1 or more | 1 or more | | Throughput per table is one commit per round trip. |
| A consensus service for metadata | 1, and a quorum | under 1 | | A second stateful system to operate. |
| Per-writer logs, small files in the segment, a leader per namespace | 1 | about 0.25 | about $130,000 | Chosen. |

The price of the choice is leadership: forwarding, failure detection and takeover
([takeover.md](takeover.md)), and a collector that must count references to shared segments.
