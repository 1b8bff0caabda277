# Ordered activation ids, and versions that are sequence numbers

These changes to the starting design come from reasoning about interleavings, before any code ran.
The simulator and the Spin model check them.

## Activation ids are ballots

A member must refuse a sealed activation "for good", even one that it has not seen start.

- First idea: id = (predecessor's number + 1, random nonce), and remember the highest sealed number.
  Wrong: when an attempt is sealed and then loses, its retry has the same number and is refused
  forever. Remembering each nonce is unbounded.
- Chosen: id = (primary's epoch, attempt number). A pg has one primary process per epoch, so ids are
  unique and totally ordered, and a seal is one watermark.

Two mechanisms fall away. A member that sees its replica set change at epoch E seals through (E, 0),
which also covers a pg whose in-memory state was dropped and created again. And a release needs no
record version ([rule S12](../docs/guarantees.md#safety-rules)): a store deletes only if the record
does not list it and it has no stage above
the record's activation, since only a staged attempt can list it again.

## A version is a sequence number

The starting design had (activation, sequence). A new activation starts after the end of the committed log,
so a committed sequence number is never reused, and only committed versions leave a node. One
integer is enough for conditions, for "highest version wins" and for users. Pending entries all
belong to the store's one installed activation, so they need no tag either.

## Confirm first, then look up

The starting design looks a version up and then verifies the activation, and repeats both after a
read-through. The other order is as strong. Once a lease check or a confirmation that began after
the read arrived has passed, the member's watermark covers every write acknowledged before the
read, and any committed version at least that new is linearizable. So a read that has passed the
barrier survives a seal, and nothing is repeated. Conditions still re-evaluate at the moment that
their entry is appended.

## Members pull the request table

The starting design returns the request table in each seal reply and sends it with each stage. A hot pg has
millions of rows, which fit no frame. Rows up to the highest watermark are committed and immutable,
so each new member pages what it lacks from the node with the longest log, outside the stage. Old
members fetch nothing.
