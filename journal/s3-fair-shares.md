# Slow transfers and rights in the S3 gateway

## Problem

An upload reserved 10 MiB when its headers arrived, so 210 uploads of one byte used all 2 GiB, and every
user's large requests got `SlowDown`. Stalled downloads could do the same with real memory, and either
could occupy all 10,000 connections.

## Options

| Option | Result |
|---|---|
| Charge an upload only for what has arrived | Done, but alone it only raises 210 to 2,048. |
| A higher minimum rate | Cuts off mobile viewers, and a user with more connections still takes everything. |
| A fixed limit per key | Too low for a gateway with one user, or too high for one with many. |
| A key may hold 3/4 of what the others leave (chosen) | No setting and no preemption. One key that stalls leaves 25%, and two leave 6%. A gateway with one user loses a quarter of its capacity. |

The same class limits the requests in progress. A connection without one belongs to no user, so at the
limit the oldest such connection is evicted.

Objects that readers share have an account of their own. Charging the reader who loaded one would let
another reader keep it in memory at the first one's expense. When that account is full, readers stream.

## Rights

Each operation was compared with what its key can do through the native protocol.

- Publishing a bucket gives others a right, which only an admin can do natively.
- `If-Match` on a write told a write-only key whether it had guessed the content's MD5.
- A slow upload could commit days after its key was revoked. Each piece of a body now checks the key.
- A write-only key can still list unfinished uploads and their parts, which clients need to resume one.
