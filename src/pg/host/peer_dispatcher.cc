#include "pg/host/peer_dispatcher.h"

#include "pg/context/layout_check.h"
#include "pg/holders/holder_service.h"
#include "pg/holders/store_scan.h"
#include "pg/holders/version_confirmation.h"
#include "pg/host/checksum_inspectors.h"

namespace reckon {
namespace {

template <typename Reply>
Task<void> send_result(Task<Result<Reply>> handler, Responder<Reply> responder) {
  responder.send_result(co_await handler);
}

Result<SealReply> make_unknown_pg_reply(const PgContext& context, const SealRequest& /*request*/) {
  return SealReply{{context.self, false}};
}

Result<StageReply> make_unknown_pg_reply(const PgContext& context, const StageRequest& request) {
  return make_error(ErrorCode::NotPgOwner, "node {} is not a member of pg {} at epoch {}",
                    context.self.node_id, request.pg, context.map->get_epoch());
}

}  // namespace

PeerDispatcher::PeerDispatcher(PgContext& context, PgTable& pgs) : context_(context), pgs_(pgs) {
  register_replication_handlers();
  register_checksum_inspectors(context_.messenger);
  register_peering_handler<SealRequest>();
  register_peering_handler<StageRequest>();
  register_holder_handler<FetchRequestRowsRequest>();
  register_holder_handler<LookupRequest>();
  register_holder_handler<CopyRequest>();
  register_holder_handler<ListVersionsRequest>();
  context_.messenger.register_handler<ConfirmVersionsRequest>(
      {Role::Node}, [this](ConfirmVersionsRequest request, auto responder) {
        for (const VersionCheck& check : request.checks) apply_view(check.view);
        tasks_.spawn(forward_result(confirm_versions(context_, std::move(request)),
                                    [responder = std::move(responder)](const auto& reply) {
                                      responder.send_reply(reply);
                                    }));
      });
  context_.messenger.register_handler<ScanStoreRequest>(
      {Role::Node}, [this](ScanStoreRequest request, Responder<StoreScan> responder) {
        for (const PgView& view : request.views) apply_view(view);
        tasks_.spawn(forward_result(scan_all_keys(context_, std::move(request)),
                                    [responder = std::move(responder)](const StoreScan& scan) {
                                      responder.send_reply(scan);
                                    }));
      });
  register_notice_handler<SealedNotice>(
      [](Pg& pg, const SealedNotice& notice) { pg.handle_sealed_notice(notice); });
  register_notice_handler<RecordNotice>(
      [](Pg& pg, const RecordNotice& notice) { pg.get_membership().apply_record(notice.record); });
  register_notice_handler<CommitNotice>([](Pg& pg, const CommitNotice& notice) {
    pg.get_membership().get_replica().apply_watermark(notice.activation, notice.committed);
  });
}

template <typename Notice>
void PeerDispatcher::register_notice_handler(void (*handler)(Pg&, const Notice&)) {
  context_.messenger.register_handler<Notice>({Role::Node}, [this, handler](const Notice& notice) {
    if (Pg* const pg = pgs_.find_pg(notice.pg)) handler(*pg, notice);
  });
}

void PeerDispatcher::register_replication_handlers() {
  Messenger& messenger = context_.messenger;
  messenger.register_handler<AppendRequest>(
      {Role::Node}, [this](AppendRequest request, Responder<AppendReply> responder) {
        if (Pg* const pg = request.record ? pgs_.find_pg(request.pg) : nullptr) {
          pg->get_membership().apply_record(*request.record);
        }
        const Result<ActiveMember*> member = find_active_member(request.pg, request.activation);
        if (!member) return responder.send_result(forward_error(member));
        (*member)->handle_append(std::move(request), std::move(responder));
      });
  messenger.register_handler<ConfirmRequest>(
      {Role::Node},
      [this](const ConfirmRequest& request, const Responder<ConfirmReply>& responder) {
        const Result<ActiveMember*> member = find_active_member(request.pg, request.activation);
        if (!member) return responder.send_result(forward_error(member));
        (*member)->handle_confirm(request, responder);
      });
  messenger.allow_reverse_calls<ConfirmRequest>();
}

void PeerDispatcher::apply_view(const PgView& view) {
  if (Pg* const pg = pgs_.find_pg(view.pg)) {
    pg->get_membership().apply_record(view.record);
    pg->get_membership().get_replica().apply_watermark(view.record.writable.id, view.committed);
  }
}

Result<ActiveMember*> PeerDispatcher::find_active_member(PgId id, ActivationId activation) {
  if (Pg* const pg = pgs_.find_pg(id)) return pg->get_membership().find_active_member(activation);
  return make_error(ErrorCode::Sealed, "node {} has no copy of pg {}", context_.self.node_id, id);
}

template <typename Request>
void PeerDispatcher::register_peering_handler() {
  context_.messenger.register_handler<Request>(
      {Role::Node}, [this](Request request, auto responder) {
        tasks_.spawn(dispatch_peering_request(std::move(request), std::move(responder)));
      });
}

template <typename Request>
Task<Result<void>> PeerDispatcher::prepare_peering_request(const Request& request) {
  if (!co_await context_.services.wait_for_map(request.map_stamp, request.sender,
                                               std::is_same_v<Request, StageRequest>)) {
    co_return make_error(ErrorCode::Unavailable, "node {} has not reached epoch {}",
                         context_.self.node_id, request.map_stamp.epoch);
  }
  // The sender may be the only witness of the record, so a monitor cold start could still undo it.
  // Any reply from the leader rules that out, or makes this node a witness too.
  Pg* const pg = pgs_.find_pg(request.pg);
  if (pg != nullptr && pg->get_membership().get_replica().has_stage_decided_by(request.record)) {
    RECKON_CO_RETURN_IF_ERROR(co_await context_.services.read_pg_record({request.pg}));
  }
  co_return {};
}

template <typename Request>
Task<void> PeerDispatcher::dispatch_peering_request(Request request,
                                                    Responder<typename Request::Reply> responder) {
  Result<void> preparation = co_await prepare_peering_request(request);
  if (preparation) preparation = check_layout(*context_.map, context_.store, request.pg);
  if (!preparation) {
    responder.send_result(forward_error(preparation));
  } else if (Pg* const pg = pgs_.find_pg(request.pg)) {
    pg->spawn_task(send_result(pg->get_membership().handle_peering_request(std::move(request)),
                               std::move(responder)));
  } else {
    responder.send_result(make_unknown_pg_reply(context_, request));
  }
}

template <typename Request>
void PeerDispatcher::register_holder_handler() {
  context_.messenger.register_handler<Request>(
      {Role::Node}, [this](Request request, auto responder) {
        apply_view(request.view);
        tasks_.spawn(
            send_result(serve_holder_request(context_, std::move(request)), std::move(responder)));
      });
}

}  // namespace reckon
