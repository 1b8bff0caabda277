# Keeping private objects private

`aws s3 mv` copies an object over 8 MiB in parts, and UploadPartCopy ignored the source's ACL.

## Where a part's privacy is stored

- In the upload's marker: every part rewrites the marker with what it read at its start, so a concurrent
  part would erase the flag. A compare-and-swap would make parallel parts conflict.
- In the part's tag: a SHA-256 and an MD5 fill its 64 bytes, and only the gateway parses it.
- In the part's manifest, which was chosen. Only the selected parts count, and the C++ completion obeys it too.

The marker records an explicit `public-read`. Neither field waits for feature level 3: nodes do not
re-encode them, and a gateway of 0.2 that drops the marker's flag leaves the object private.

## Other ways that were checked

| Way | Result in 0.2 | Now |
|---|---|---|
| Metadata `X-Amz-Acl` or `X-Amz-Tagging` from the CLI or a library | Public; tags shown as user metadata | Names ignore case and surrounding whitespace |
| `bucket-owner-full-control` | Private in PutObjectAcl, public in a put | Private |
| The ACL both in a header and in the query, or twice in the query | The first won | Refused if they differ |
| Grant headers, other canned ACLs, an ACL on a part or a completion, trailers | Refused | The same |
| CopyObject by a key that reads the source only because it is public | Copied the tags | Copies none. A refusal would reveal that there are tags. |
| Metadata `x-amz-acl=public-read` from the CLI | Private | The same, because an upgrade must publish nothing |

## Limits

Making an object private rewrites it, so the 8 KiB of metadata, a quota and a full disk all refused it. The
entry no longer counts toward the 8 KiB. For the other two, a flag in the request would let any client
write to a full disk, so the primary reads the object and admits exactly the rewrite that adds the entry.
Each object can do that once while the pool is full.
