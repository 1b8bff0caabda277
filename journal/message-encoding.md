# Message encoding

## Problem

Every request and disk record is encoded, and payloads should not be copied on decoding. The options
were Protocol Buffers, or `common/codec.h`, which encodes plain structs by reflection.

## Measurement

Ranges over three alternated runs of 500,000 operations, on a loaded machine, with libprotobuf-lite
3.21. The Protocol Buffers schemas were flatter than the structs, and its times exclude conversion
to and from them.

| Message | Encoding | Bytes | Encode (ns) | Decode (ns) |
|---|---|---|---|---|
| `ReadRequest` | codec | 63 | 70-92 | 78-95 |
| | Protocol Buffers | 66 | 69-76 | 146-163 |
| `MutateRequest`, 4 KiB | codec | 4,181 | 189-201 | 189-199 |
| | Protocol Buffers | 4,183 | 209-222 | 282-283 |
| `PgRecord`, 4 holders | codec | 142 | 193-294 | 360-552 |
| | Protocol Buffers | 175 | 117-193 | 489-908 |

## Decision

Speed does not decide it: the difference is under 0.1 us per request, and Protocol Buffers encodes
two of the three faster. The codec was chosen because each type is defined once, with its distinct
id types and its `is_valid()`, and because a decoded payload shares the memory of its frame.

The cost is that fields have no tags. Adding one changes the format, and so needs a new wire or disk
version, or a new message type.
