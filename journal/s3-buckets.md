# Buckets and credentials of the S3 gateway

## What is a bucket?

| Option | Consequence |
|---|---|
| A prefix in one pool | Buckets are free. But rights are per pool, so they would need a second rights system, and `s3://b/k` would not be `b/k` in the CLI. |
| A pool (chosen) | Rights, names and listings are shared with the other clients. Each bucket costs pgs: on 600 nodes the default is 32,768, so only 32 fit unless `gateway.bucket_pg_count` is lowered. |

A video platform has few, very large buckets, and its transcoders write with the libraries what the
CDN reads through S3.

## Deleting a bucket

"List, and delete the pool if it is empty" loses a put that is acknowledged between the two steps.
The options were compared by reasoning; only the last was built.

1. Mark the bucket, wait for a lease of every gateway, list, then delete. Native clients do not see the
   mark, so their writes are still lost. Gateways would also stop writing without a monitor quorum.
2. Freeze the pool in the map, commit a barrier in every pg, list, then delete. This is correct, but it
   changes the map format and the write path, and a gateway that dies halfway leaves the pool frozen.
3. Never destroy the pool (chosen). The monitors record `is_deleted`. A gateway that meets the flag lists
   the pool, and clears the flag if there is an object. No interleaving loses data, because no step
   deletes any, and the gateway's key needs no right to delete pools.

The costs of 3: the empty pgs remain until `reckon pool delete`; a request for a deleted bucket costs a
listing; and a put that outlasts DeleteBucket brings the bucket back instead of failing.

The first cost was underestimated: 1,000 deleted buckets took a cluster down. Release 0.2 uses option 2,
with the monitors in place of the gateway; see [pool-deletion.md](pool-deletion.md).

## Credentials

Signature V4 is symmetric, so a gateway needs every user's secret. The gateway is also the one process
that faces the internet. With the TLS keys, or with an admin key, whoever took it over could act as a
node or remove nodes. So there is a gateway role, and the monitors send it only
HMAC-SHA256(TLS key, label). The gateway enforces the users' rights itself; a connection to each node
for each user would let the nodes do it, but needs the TLS keys.

Keys and bucket settings come from the monitors in one versioned reply, polled every 100 ms. Fetching on
a miss was rejected: unauthenticated requests would then load the monitors. The version is a sum of
change counters, not the epoch, so a flapping rack resends nothing.

A gateway without a quorum keeps its last keys. Expiring them would turn a monitor outage, during which
intact pgs serve and no key can change, into an S3 outage. The price is that a gateway cut off from the
monitors alone misses a revocation; an alert covers that.

ffmpeg cannot sign, and a presigned URL names one key, not a stream of segments. Hence bearer tokens,
signed offline with the S3 secret.
