#include "pg/host/request_stage.h"

#include "pg/peering/pg.h"

namespace reckon {
namespace {

RequestWait identify_lookup_wait(const ActiveMember& member) {
  return {member.get_context().has_whole_history() ? RequestStage::Disk : RequestStage::RemoteRead};
}

}  // namespace

std::string_view get_stage_name(RequestStage stage) {
  constexpr std::array<std::string_view, kRequestStageCount> kNames{
      "execution", "map", "queue", "peering", "confirmation", "remote_read", "disk", "replication"};
  return kNames.at(static_cast<size_t>(stage));
}

RequestWait identify_read_wait(Pg& pg, std::string_view key) {
  ActiveMember* const member = pg.get_membership().get_active_member();
  if (member == nullptr) return {RequestStage::Peering};
  if (!member->get_read_barrier().is_open(key)) return {RequestStage::Confirmation};
  return identify_lookup_wait(*member);
}

RequestWait identify_mutation_wait(Pg& pg) {
  const ActiveMember* const member = pg.get_membership().get_active_member();
  if (member == nullptr) return {RequestStage::Peering};
  const std::optional<NodeId> slowest_member = member->find_slowest_member();
  if (!slowest_member) return identify_lookup_wait(*member);
  if (*slowest_member == member->get_context().get_primary()) return {RequestStage::Disk};
  return {RequestStage::Replication, slowest_member};
}

}  // namespace reckon
