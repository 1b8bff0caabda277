#pragma once

#include "pg/peering/pg_table.h"

namespace reckon {

// Routes the messages from other storage nodes to their pgs.
class PeerDispatcher {
 public:
  PeerDispatcher(PgContext& context, PgTable& pgs);

 private:
  void register_replication_handlers();
  template <typename Notice>
  void register_notice_handler(void (*handler)(Pg&, const Notice&));
  template <typename Request>
  void register_peering_handler();
  template <typename Request>
  void register_holder_handler();

  template <typename Request>
  Task<Result<void>> prepare_peering_request(const Request& request);
  template <typename Request>
  Task<void> dispatch_peering_request(Request request,
                                      Responder<typename Request::Reply> responder);
  void apply_view(const PgView& view);
  Result<ActiveMember*> find_active_member(PgId id, ActivationId activation);

  PgContext& context_;
  PgTable& pgs_;
  TaskScope tasks_;
};

}  // namespace reckon
