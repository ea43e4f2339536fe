# One combined simulation

## Problem

Each scenario of `deed-sim` had its own cluster, and omitted the features of the others. The engine, transfer, drop and id scenarios also had only two or three kinds of fault: no partition, no lost
reply, no late write, no graceful stop, no unloading and no zonal log. The worst bugs of 0.5.0 and 0.6.0 lay where two features met.

## Decision

The calls and checks of those four scenarios are now *workloads* (`sim/workload.h`), which start no node and inject no fault. `--combined` runs the main simulation, with its settings, hosts, faults and clients, beside a
random subset of them and a repeated backup of the whole pool. After the faults come the main simulation's recovery check, an idle phase, an erasure, each workload's final check, and `fsck` with the data.

The scenarios keep their options. Their faults are aimed at one mechanism each, and the mutants rely on that.

Workloads in separate tables share only logs, nodes and the collector. So two of them also gained features in their own tables: the transferred tables have parts with TTLs, and the model of drops has views
that outlast drops, splits, renames and exchanges. The backup and the main simulation's views of the whole pool cover every table.

## Options

| Option | Result |
|---|---|
| `CatalogOracle` follows the workloads' tables too | Tried: 92 of 100 seeds failed in the oracle, which has no model of transfers, deletions and expiries. It now omits those tables. The oracles of logs, terms, references, registers and zonal slots still see them. |
| The main simulation's check that all garbage is deleted | It needs the references of `CatalogOracle`, so the idle check and the erasure take its place. |
| One model for all features in one table | Not built. The model of drops is the nearest start, since it compares whole tables after each round. |

## Settings that a combined seed changes

Each was found by a failing seed, and none was a bug of the product.

| Change | Failure |
|---|---|
| Checkpoint objects have at least 4 KiB, and collector rounds their default size. | An erasure timed out behind thousands of tiny checkpoint objects. |
| `flush_bytes` is at most `max_flush_bytes`. | A transfer waited for a flush that was never due. |
| A clock jumps by at most 10 s beside TTLs. | A clock that was hours wrong extended a TTL, as the manual permits. |
| A list of namespaces may omit one while the store's listings are incomplete. | The main simulation has the same exception. |

A combined seed also keeps receipts for their default period, and runs no erasure during the faults. Beside the workload of drops, the main clients open no views and restore nothing.

## What remains

CI runs no combined seed yet. Each change of the code gives it other seeds, so that needs some thousand clean ones on one commit first. A seed takes about 1.5 s of CPU time.

The damage, upgrade, gateway and disk cache scenarios, imports and exports are not workloads yet. A deletion of an object that only a workload's table references is found by a later read or by `fsck`, not at its instant.
