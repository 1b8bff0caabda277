# Registering a node's process

## Problem

A registration must be repeatable, a delayed one from a dead process must not supersede its
successor, and a second live process with the same node id must be refused. The node's disk may be
empty or old, so it cannot supply an ordering.

## Options

- A counter on the node's disk fails with an old or empty disk. A wall clock fails when it steps.
- The leader probes the new process before accepting it. That orders processes correctly, but the
  node must then authenticate the monitors before it has joined.
- Compare-and-swap on the boot id. The request names the boot id that it replaces, and a mismatch
  returns the current one. Only a live process can repeat the request with it.

The third was chosen. It costs one more round trip for each restart. A random nonce, recorded with
the boot id, makes the request idempotent.

## A second live process

The first idea was to refuse a registration while the old process's heartbeats keep arriving. But a
delayed heartbeat of a dead process would then make its successor exit. The leader instead probes the
registered address, and refuses only if the registered boot id answers. A paused or unreachable
process is superseded: it gets no more leases, and exits when it sees the new map.

## A registration in flight undid `node lost`

`node lost` did not change the boot id, so the swap of a process that had died after sending it still
succeeded and cleared the flag. A delayed first request, which names boot id 0, likewise added a
removed node again. The simulator hid this by repeating the command; it no longer does.

| Option | Problem |
|---|---|
| The request names the epoch that it has seen | Repeating `node lost` makes no epoch, and a removed node has no record for the epoch of its removal |
| `node lost` increments the boot id in the map | A process that was only cut off would exit instead of returning |
| The swap compares the higher of the boot id and the cluster's boot id floor, and the commands raise the floor (chosen) | Other nodes that register at that moment repeat one request |

The leader's own "up" edit had the same race, when it was queued behind the command. It now applies
only if the node's liveness is still the one that it was decided on.
