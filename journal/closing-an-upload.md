# Closing a multipart upload once

## Problem

Release 0.1 wrote the object on condition that the marker was present, and deleted the marker with a
second request. Between the two, an abort or another completion succeeded too. If the client died there,
a repeated completion wrote the object again, even after its deletion. A third fault appeared when the
rules were written down as a model: a part could be replaced, and acknowledged, between the completion's
read of the parts and its commit, so neither order of the two requests explained their results.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Record the decision in the marker, then let anybody write the object | No protocol change. But the object write must happen at most once, and no condition on the object ensures that: absent, written, deleted and purged is absent again. A failed `if_absent` would also have to reopen the upload. |
| One entry with two keys and two sequence numbers | The store, the stage and the replicator index entries by sequence number, and a record has one object. All would change, and a receipt needs a third key. |
| A group of ordinary entries, each but the last flagged (chosen) | One flag and two call sites of `pg/entry_group.h`. The store, replay, compaction and recovery do not know about groups. |

Only the primary's watermark and the staged tail decide that an entry commits, so only they must respect
groups. An append, a disk batch or a copied range may end inside one. For a copy that is harmless
because both entries are committed by then, and a read of a key in an unclaimed range goes through the
holders. Dropping a partial group from the longest log is safe for the usual reason: one member lacks its
last entry, so no watermark has passed it.

A streamed put uses a group too, which removes one of its three small writes.

## Repeated requests

The request table covers the retries of one call for 60 s. An S3 client's retry is a new call, perhaps
through another gateway, so the closing mutation also writes a receipt with a digest of its request.
Keeping that in the marker would make ListMultipartUploads read every closed upload, and would need a new
condition on every chunk, so receipts have their own key space. The object's version is the receipt's
less one.

The first version let an abort on a full store go without its receipt. The random simulation then found a
repeated abort that got `NoSuchUpload`. The receipt now omits the object's name, which makes it as small
as a tombstone, and a full store accepts it.

## Parts

A condition for each of 10,000 parts does not fit in a mutation. Each part write therefore rewrites the
marker in its group, and a completion is conditional on the marker version that it read before the parts.
If the version is unchanged after a failure, the caller's arguments caused it; otherwise it starts again.

## Evidence

`tests/simulation/s3` sends signed requests through the gateway's request handler and checks each round
of 30 against a sequential model. The mutations `completion-keeps-marker` and
`completion-ignores-new-part` restore the behavior of 0.1, and that check detects both.
