#include "monitor/admin/key_users.h"

namespace reckon {
namespace {

struct GetKeyNameRequest {
  static constexpr MessageType kType{540};
  using Reply = std::string;
};

tl::unexpected<Error> make_in_use_error(const std::string& key_name, const std::string& users) {
  return make_error(ErrorCode::Unsafe,
                    "key {:?} is in use by {}; restart each with another key first", key_name,
                    users);
}

}  // namespace

void serve_key_name(const MonitorContext& context) {
  context.messenger.register_handler<GetKeyNameRequest>(
      {Role::Monitor}, [&context](GetKeyNameRequest /*request*/, const auto& responder) {
        responder.send_reply(context.options.monitor_key.name);
      });
}

Task<Result<void>> check_no_monitor_uses_key(const MonitorContext& context, std::string key_name) {
  // The revocation of a client's key must not wait for a silent monitor.
  const std::vector<AccessKey>& keys = context.state.get_cluster_record().access_keys.keys;
  const auto key = std::ranges::find(keys, key_name, &AccessKey::name);
  if (key == keys.end() || key->role != Role::Monitor) co_return {};

  std::map<MonitorId, Future<Result<std::string>>> calls;
  for (const auto& [id, address] : context.replica.get_members()) {
    if (id == context.options.id) {
      calls[id].get_callback()(context.options.monitor_key.name);
    } else {
      calls[id] = context.messenger.call({id, address}, GetKeyNameRequest{},
                                         {context.options.probe_timeout, Channel::Control});
    }
  }
  std::vector<std::string> users;
  for (const auto& [id, call] : calls) {
    const Result<std::string> name = co_await call;
    if (!name) {
      co_return make_error(
          ErrorCode::Unsafe,
          "key {:?} may be in use by monitor {}; start or remove that monitor first: {}", key_name,
          id, name.error().message);
    }
    if (*name == key_name) users.push_back(fmt::format("monitor {}", id));
  }
  if (users.empty()) co_return {};
  co_return make_in_use_error(key_name, fmt::to_string(fmt::join(users, ", ")));
}

Result<void> check_no_node_uses_key(const StateDraft& draft, const std::string& key_name) {
  const MapPointer map = draft.get_map().build_map();
  std::set<NodeId> users;
  for (const NodeInfo& node : map->get_nodes()) {
    const NodeLiveness liveness = map->get_liveness(node.id);
    const NodeRecord record = draft.get_node_record(node.id);
    if (record.key_name == key_name && !record.is_stopped && (liveness.is_up || liveness.is_in)) {
      users.insert(node.id);
    }
  }
  if (users.empty()) return {};
  return make_in_use_error(key_name, format_node_ids(users));
}

}  // namespace reckon
