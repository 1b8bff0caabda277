# Formats that can evolve

## Problem

Version 1 wrote struct fields in order with no lengths, so one new field changed every message and
record that contained its struct. Several data-loss fixes needed new fields. Directories of release
0.1 had to open whole, after a crash at any point, without rewriting object data.

## Encoding

A struct has a size prefix. Ids, positions and ranges opt out, because they are the most frequent
structs and will not grow.

The first version wrote every field. With the marker below and two new fields in `ObjectInfo`, each
object cost about 20 more bytes across its record, its batch summary and its index row, and two
`SpaceBoundTest` cases failed at a ratio of 1.51 against 1.5. Omitting last fields that are zero by
default made them pass. It also means that a field costs nothing until a feature level lets it be used.

The fuzzers found a hole in "missing fields take their defaults": a missing nested struct was never
validated, so a request could omit its object and pass with an empty key. Defaults are now validated too.

## Migration

| Option | Why not |
|---|---|
| Rewrite the log | It rewrites object data: 10 TB per server. |
| Rewrite the index at start-up, and record the first version 2 segment | It needs free space and time in proportion to the objects, and progress that survives a crash. Manifests, pg records inside snapshots and commands inside Paxos entries would each need their own version. |
| Frozen copies of the version 1 structs, with conversions | About 70 structs, twice. |
| **A marker on each stored value** | Chosen. It costs two bytes per value. |

Every version 1 value starts with a minimal LEB128 integer, so `82 00`, a non-minimal 2, starts none.
Since fields are only appended, the version 1 reader is the same template, told how many fields each
struct had. No pass rewrites values. One reads the index to compute its digests
([verified-scans.md](verified-scans.md)), and is repeated if a crash precedes the next checkpoint.

That also replaced the plan to separate disk structs from wire structs. Both now obey the same
append-only rule, so a second set would add conversions and remove no hazard.

Three things were not obvious:

- Release 0.1 takes a record that it cannot decode for a torn write, and truncates the log there. So
  `store-identity` is rewritten first, in a version that 0.1 refuses.
- Each monitor computes the hash of a cold start's epoch jump when it applies the log. Over the new
  encoding, a replayed 0.1 log would get another hash than the deltas after it name, and two releases
  would disagree during a rolling upgrade. That hash stays on the version 1 encoding.
- The gateway verifies a token by encoding its claims again, so tokens stay on it too.

## Finalization

The first design had each node register its level, and record the map's level in its directory when it
applied the map. But an append carries no epoch: a member can store an entry of the new level before it
has that map, crash, and start again as the old release. So the leader first has every node record the
level, and only then raises it. A node that is down could be in the middle of a downgrade, so a stored
level would prove nothing, and the leader asks the running processes instead.

A monitor needs no such record. Its log has the map with the new level before any command that uses it.

## Test builds

A patch that adds one field would test one struct, and would stop applying. The stand-in for the next
release is generated instead, with a non-empty field added to every request and stored struct.
