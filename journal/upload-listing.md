# Listing multipart uploads

## Problem

A page is ordered by key, but a marker is stored under the hash of its key, which only its data contains.
Each page therefore read every marker of the pool.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A second stored key for each upload, ordered by name | Clients of 0.2 do not write it, an abort does not carry the name, and existing uploads need a migration whose end must be known. |
| Cache the names in the gateway | It saves the reads, but each page still lists every marker key. |
| Each node keeps the names of its markers sorted in memory (chosen) | No stored format changes, and it is exact for any writer. |

`UploadDirectory` starts with a pool's first listing, follows the store's changes, and ends after an hour
without a listing. It returns object keys, so the merge of an ordinary listing applies, common prefixes
included. The client then reads the markers of the page's keys.

A page of one upload through the gateway, best of five calls, on a loaded machine:

| Open uploads | Release 0.2 | Now |
|---|---|---|
| 2,000 | 15 ms | 4 ms |
| 20,000 | 121 ms | 3 ms |

`LaterPageReadsOnlyItsOwnMarkers` counts two client reads among 1,500 uploads.

## Limits

- The first listing reads each marker once, on the nodes.
- Each key of a page costs one request more than its reads.
- Before feature level 3, or if a pg has no member with its whole history, the client reads every marker.
