// Any message or reply that decodes also survives a round trip through its encoding.

#include "fuzz/fuzz_target.h"
#include "monitor/relay_messages.h"
#include "paxos/messages.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/gateway_messages.h"
#include "protocol/list_messages.h"
#include "protocol/membership_messages.h"
#include "protocol/monitor_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/pg_record_messages.h"
#include "protocol/rebuild.h"
#include "protocol/witness.h"

namespace reckon {
namespace {

template <typename T>
void check_round_trip(const Bytes& body) {
  const Result<T> value = decode<T>(body);
  if (!value) return;
  const Bytes encoded = encode(*value);
  const Result<T> copy = decode<T>(encoded);
  RECKON_ASSERT(copy && encode(*copy) == encoded);
}

template <typename Message>
void check_message(const Bytes& body) {
  check_round_trip<Message>(body);
  if constexpr (requires { typename Message::Reply; }) {
    check_round_trip<typename Message::Reply>(body);
  }
}

template <typename... Messages>
void check_one_message(FuzzedDataProvider& input) {
  const auto check_body = input.PickValueInArray({&check_message<Messages>...});
  check_body(Bytes::copy_from(input.ConsumeRemainingBytesAsString()));
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  check_one_message<
      Error, LeaderRequest<GetStatusRequest>, GetMapRequest, ReadRequest, MutateRequest,
      ListRequest, ScanStoreRequest, AppendRequest, CommitNotice, ConfirmRequest, SealedNotice,
      SealRequest, StageRequest, RecordNotice, FetchRequestRowsRequest, LookupRequest, CopyRequest,
      WitnessReport, PersistCommitStampRequest, RegisterNodeRequest, StopNodeRequest,
      HeartbeatRequest, WatchMapRequest, ProbeRequest, BootstrapRequest, ReadPgRecordRequest,
      ActivatePgRequest, UpdateHolderRequest, ReadMapRequest, CreatePoolRequest, DeletePoolRequest,
      UpdatePoolRequest, UpdateKeyRequest, DeleteBucketRequest, FindObjectRequest,
      ListChangesRequest, UpdateSettingsRequest, ListNodesRequest, ChangeNodesRequest,
      SetWeightsRequest, PreviewStopRequest, CreateKeyRequest, ListKeysRequest, RevokeKeyRequest,
      GetMonitorStatusRequest, ReplaceMonitorRequest, ChangeMonitorsRequest, StoreReport,
      DeclareMonitorLostRequest, GetDirectoryRequest, UpdateBucketRequest, RelayRequest,
      paxos::PreVoteRequest, paxos::PrepareRequest, paxos::RecoverRequest, paxos::AcceptRequest,
      paxos::FetchRequest>(input);
}

}  // namespace reckon
