# Bucket policies

## Problem

A public bucket listed all its keys to anybody, so an origin could not publish a title without publishing its catalog.
The options were compared by reasoning.

| Option | Result |
|---|---|
| A flag "public without listing" | No S3 tool can set it, and it has no prefixes. |
| An evaluator for the whole policy language | `Deny` and named principals would bind only the gateway, while the same key reaches the nodes directly. |
| Only grants to anybody, compiled to key patterns (chosen) | Anonymous users have no other path than the gateway, so its check is complete. |

The gateway parses the document once. The monitors store it, for GetBucketPolicy, together with the patterns. A later parser
therefore cannot change what a stored policy grants, and a gateway that does not know the field grants nothing.

A policy is refused as a whole if any part is not understood: an ignored condition would grant too much. That includes a repeated
member name, of which the JSON library would keep the last.

## Differences from S3

- A policy does not publish an object that was sent as private. In S3 it does, but here that would break an existing promise.
- An absent key gets 404 without the right to list. A CDN caches that answer for a late segment differently from a 403.

A change takes the path of the ACL's: it returns once every gateway has it, running downloads check it for each piece, and
`reckon monitor recover` suspends it.
