# Keys that are limited to a prefix, or may not delete

## Problem

Any write key could delete a whole pool. Checking a prefix is easy for an object's key, but a large object is stored under keys that have only a 64-bit hash
of its name and a random upload id. The holder of a key can send any message, not only those of our libraries.

## Options for chunks, parts and markers

| Option | Result |
|---|---|
| The request names the object, and the node compares the hash | Wrong. XXH3 ignores 8 bytes of a name if the next 8 equal a word of its secret, so `narrow_access_test.cc` has a collision across prefixes as a literal. |
| The upload id is a secret | Wrong for writes. Whoever may read a manifest knows its id, and `--read POOL --write POOL --no-delete` is the common key. |
| The upload id is a cryptographic hash of the name | Needs new clients, and does not stop a key from changing its own committed object. |
| **The node takes the name from a stored record** | Chosen. Chunks, parts and markers have had the name since 0.1, so clients of 0.4 work unchanged. |

A read is checked by the record that it returns, which also covers cache nodes and shards. A listing of internal keys is filtered by each upload's marker,
and its `next_key` is replaced. A receipt has no name, so a narrow key gets it without the ETag.

A mutation first reads the marker, and then commits on the condition that the marker exists. That costs a narrow key one small read for each chunk. Keys with whole-pool rights skip all of this.

## Holes in the first designs

| Attack | Rule |
|---|---|
| Create the marker of a committed upload again, then replace or delete its chunks | A marker is created only if the upload has no chunk, on the condition that it has no tombstone after that listing. |
| Add a chunk with another name, so that the collector finds no manifest and deletes the upload | Every record has the name in its marker. |
| Commit a manifest and keep its marker | The commit must delete it. |
| Reference a foreign upload from an own manifest or part, and read with `content_range` | A manifest needs its marker, and internal keys return no content. |
| Override the added condition with a gateway's fence | The node drops the fence. |
| Backdate a new object, so that a lifecycle rule deletes it | A key that may not delete sets no time. |
| Replace the chunks of another key's open overwrite | The node writes the creator into the marker, and a key that may not delete changes only its own uploads. |

## Retries

Refusing a put because the object exists would also refuse the retry of the put that created it. The node instead adds the condition `Absent`, and turns a
failed condition into `AccessDenied` afterwards, so the request table answers a retry first. For the same reason a mutation of a closed upload gets a false condition and no denial.

An S3 retry is a new request. The gateway answers 200 if the object has the same MD5 and metadata. That confirms a guess of the content, so the puts of a key without
the right to read store its name in the metadata, and match no other key's object. S3 responses omit the entry, and the libraries show it. A limit of 15 minutes on the object's
age was tried first, and left every new object open to guesses. If the entry does not fit into the metadata's 8 KiB, a retry gets 403.

## Release 0.4

A prefix as a new field of `PoolRights` would be skipped by a gateway of 0.4, which would grant the pool. A prefix inside the pool's name would give effect to
rights such as `videos/a/`, which were once stored unchecked and grant nothing. So narrow rights are a separate list, which 0.4 skips whole.

The monitors, not the gateway, require an admin key for the lifecycle rules of a protected pool, so gateways of 0.4 are covered too.
