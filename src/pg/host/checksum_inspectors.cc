#include "pg/host/checksum_inspectors.h"

#include "protocol/client_messages.h"
#include "protocol/peer_messages.h"
#include "store/log/block_checksums.h"

namespace reckon {

void register_checksum_inspectors(Messenger& messenger) {
  messenger.register_inspector<MutateRequest>([](const MutateRequest& request) {
    precompute_block_checksums(request.mutation.object.data);
  });
  messenger.register_inspector<AppendRequest>([](const AppendRequest& request) {
    if (!request.block_checksums.empty()) return;
    for (const LogEntry& entry : request.entries) precompute_block_checksums(entry.object.data);
  });
}

}  // namespace reckon
