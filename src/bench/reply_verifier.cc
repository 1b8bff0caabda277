#include "bench/reply_verifier.h"

#include "bench/object_value.h"

namespace reckon::bench {
namespace {

Result<KeyState> verify_write(const Operation& operation, Version version) {
  const Version known_version = operation.state_at_start.version;
  if (version <= known_version) {
    return make_error(ErrorCode::Corrupt, "a write received version {} after version {} was seen",
                      version, known_version);
  }
  return KeyState{version, get_fingerprint(operation.value_id)};
}

Result<void> verify_content(const Operation& operation, const Object& object, uint64_t value_id) {
  const uint64_t remaining_size =
      object.stat.size_bytes - std::min(operation.offset, object.stat.size_bytes);
  const uint64_t expected_size = std::min(remaining_size, operation.length.value_or(UINT64_MAX));
  if (object.data.size() != expected_size) {
    return make_error(ErrorCode::Corrupt, "received {} bytes at offset {}; expected {}",
                      object.data.size(), operation.offset, expected_size);
  }
  if (!matches_content(operation.key, value_id, operation.offset, object.data.view())) {
    return make_error(ErrorCode::Corrupt, "the content of version {} is not what was written",
                      object.stat.version);
  }
  return {};
}

Result<KeyState> verify_read(const Operation& operation, const Object& object) {
  const ObjectStat& stat = object.stat;
  const std::optional<uint64_t> value_id = parse_value_id(stat.tag);
  if (!value_id || !matches_value_id(operation.key, *value_id, stat.size_bytes)) {
    return make_error(ErrorCode::Corrupt,
                      "no value with tag {:?} and size {} was written to this key", stat.tag,
                      stat.size_bytes);
  }
  if (operation.kind == OperationKind::Get) {
    RECKON_RETURN_IF_ERROR(verify_content(operation, object, *value_id));
  }

  const Version known_version = operation.state_at_start.version;
  if (stat.version < known_version) {
    return make_error(ErrorCode::Corrupt, "stale read of version {} after version {} was seen",
                      stat.version, known_version);
  }
  if (stat.version == known_version &&
      get_fingerprint(*value_id) != operation.state_at_start.fingerprint) {
    return make_error(ErrorCode::Corrupt, "version {} has two different values", stat.version);
  }
  return KeyState{stat.version, get_fingerprint(*value_id)};
}

Result<void> verify_error(const Operation& operation, const Error& error,
                          const KeySpace& key_space) {
  if (error.code == ErrorCode::NotFound && key_space.must_exist(operation)) {
    return make_error(ErrorCode::Corrupt, "not found, although it was written and never deleted");
  }
  if (error.code == ErrorCode::ConditionFailed && !operation.if_absent && !operation.if_version) {
    return make_error(ErrorCode::Corrupt, "a condition failed, although the request had none");
  }
  if (error.code == ErrorCode::MapConflict) {
    return make_error(ErrorCode::Corrupt, "{}", error.message);
  }
  return {};
}

}  // namespace

Outcome get_outcome(const Reply& reply) {
  if (reply) return Outcome::Ok;
  switch (reply.error().code) {
    case ErrorCode::NotFound:
      return Outcome::NotFound;
    case ErrorCode::ConditionFailed:
      return Outcome::ConditionFailed;
    case ErrorCode::OutcomeUnknown:
      return Outcome::Unknown;
    default:
      return Outcome::Refused;
  }
}

Result<void> verify_reply(const Operation& operation, const Reply& reply, KeySpace& key_space) {
  if (!reply) return verify_error(operation, reply.error(), key_space);
  const Result<KeyState> state = operation.is_write() ? verify_write(operation, reply->stat.version)
                                                      : verify_read(operation, *reply);
  RECKON_RETURN_IF_ERROR(state);
  key_space.advance_state(operation.key_id, *state);
  return {};
}

}  // namespace reckon::bench
