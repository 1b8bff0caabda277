#pragma once

// Conversions between the public types and stored objects.

#include "protocol/client_messages.h"
#include "reckon/types.h"

namespace reckon {

// Returns InvalidArgument unless `key` has 1 to kMaxNameSize bytes.
Result<void> validate_key(std::string_view key);

// Empty metadata is stored as no bytes.
Result<Bytes> encode_metadata(const Metadata& metadata);
Result<Metadata> decode_metadata(const Bytes& encoded);

// Each validates its arguments. The put has no content until set_inline_data() gives it some.
Result<Mutation> make_put_mutation(std::string_view key, const PutOptions& options);
Result<Mutation> make_remove_mutation(std::string_view key, const RemoveOptions& options);
Result<ReadRequest> make_read_request(std::string_view key, const GetOptions& options);

void set_inline_data(StoredObject& object, Bytes data);

// Maps the outcome to a version, ConditionFailed or NotFound.
Result<Version> get_mutation_version(const Result<MutationResult>& result);

ObjectStat make_object_stat(ObjectInfo info);

// Maps an absent key to NotFound. If ReadResult::needs_chunk_reads(), `data` is the manifest.
Result<Object> make_object(Result<ReadResult> result);

}  // namespace reckon
