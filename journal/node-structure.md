# The structure of a node

## Problem

`src/node` was 47 modules in one directory, 16 dependency levels deep. They shared a mutable `NodeContext`, several classes
changed the leader's state, and a takeover's state was five booleans and optionals. Load control, placement and shards would
each have touched most of them.

## Decision

| Layer | Owns |
|---|---|
| `pool` | Setup, identity and bindings; `ShardId` |
| `replica` | One replica type, for leaders and for readers without a leader, and its loader |
| `peer` | Calls to other nodes |
| `leader` | The node's own log session, its shards, epochs, holds and checkpoints |
| `placement` | Routes, and takeovers as a named state machine |
| `routing` | The path from a caller to a leader |
| `repack` | Repacking |
| `node` | Wiring |

Each layer is a CMake target, and `scripts/check_layers.py` rejects an include of a later one. A class gets the few objects
that it uses as constructor arguments. The alternative, a const context with accessors, would have kept every dependency
invisible to that check.

The split changed no behavior, so the existing tests and simulator seeds checked it.
