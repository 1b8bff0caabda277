#include "read_node.h"

#include "common/assertion.h"
#include "common/stored_value.h"
#include "disk/posix_file_system.h"
#include "erasure/codec.h"
#include "net/tls_transport.h"

namespace reckon::coded_reads {
namespace {

struct ReadDiskRequest {
  static constexpr MessageType kType{2};
  using Reply = Bytes;

  DiskRange range;
};

// One read of a coded record, in either layout.
struct CodedRead {
  ReadRecordRequest request;
  Responder<Bytes> responder;
  Locator locator;
  // By slot, which is also the planner's source index.
  std::vector<DiskRange> sources;
  ShardReadPlanner planner;
  ShardDecoder decoder{locator};
  std::array<Bytes, kMaxSlotCount> stripe_parts;

  bool is_packed() const { return request.policy.layout == Layout::PackedStripes; }
};

class ReadNode {
 public:
  ReadNode(const Cluster& cluster, size_t node)
      : cluster_(cluster),
        file_system_(
            open_posix_file_system(loop_, cluster.data_set.get_node_directory(node)).value()),
        file_(file_system_->open_file(kDataFileName, OpenMode::Existing).value()) {
    const auto result =
        transport_.listen(cluster.get_address(node), [this](auto) -> auto& { return key_; });
    RECKON_ASSERT(result, "{}", result.error().message);
    messenger_.register_handler<ReadDiskRequest>(
        {Role::Client}, [this](const ReadDiskRequest& request, const Responder<Bytes>& responder) {
          read_disk(request.range,
                    [this, responder](const Bytes& data) { send_result(responder, data); });
        });
    messenger_.register_handler<ReadRecordRequest>({Role::Client},
                                                   std::bind_front(&ReadNode::read_record, this));
  }

  void serve_requests() { RECKON_ASSERT(loop_.run()); }

 private:
  void send_result(const Responder<Bytes>& responder, const Result<Bytes>& data) const {
    if (data) cluster_.counters->sent_bytes += data->size();
    responder.send_result(data);
  }

  void read_disk(const DiskRange& range, auto on_done) {
    ++cluster_.counters->disk_read_count;
    file_->read_uncached_async(range.offset, range.size_bytes, [=](const Result<Bytes>& data) {
      RECKON_ASSERT(data && (!range.checksum || hash_content(data->view()) == range.checksum));
      on_done(*data);
    });
  }

  void read_record(const ReadRecordRequest& request, const Responder<Bytes>& responder) {
    const Record& record = cluster_.data_set.records.at(request.record_index);
    if (request.policy.layout == Layout::Replicas || !record.coded) {
      read_disk(record.replicas.at(request.member_index), [=, this](const Bytes& data) {
        send_result(responder, data.slice(request.range.offset, request.range.length));
      });
      return;
    }
    const CodedCopies* const coded = &*record.coded;
    read_disk(coded->locators.at(request.member_index), [=, this](const Bytes& data) {
      start_coded_read(request, responder, *coded, decode_stored<Locator>(data).value());
    });
  }

  void start_coded_read(const ReadRecordRequest& request, const Responder<Bytes>& responder,
                        const CodedCopies& coded, const Locator& locator) {
    std::vector<DiskRange> ranges = coded.shards;
    SlotSet needed_slots = get_overlapping_slots(locator, request.range);
    if (request.policy.layout == Layout::PackedStripes) {
      ranges = coded.stripe_ranges;
      for (DiskRange& range : ranges) {
        range.offset += request.range.offset;
        range.size_bytes = request.range.length;
      }
      needed_slots = SlotSet().set(coded.packed_slot);
    }
    std::vector<ShardSource> sources;
    for (const DiskRange& range : ranges) {
      HolderHealth health = cluster_.health.at(range.node);
      if (health == HolderHealth::Slow && !request.policy.avoids_slow_holders) {
        health = HolderHealth::Fast;
      }
      sources.push_back({static_cast<SlotIndex>(sources.size()), health});
    }
    advance_read(std::make_shared<CodedRead>(CodedRead{
        request, responder, locator, std::move(ranges), {locator.profile, needed_slots, sources}}));
  }

  void advance_read(const std::shared_ptr<CodedRead>& read) {
    const ShardReadStatus status = read->planner.get_status();
    if (status == ShardReadStatus::Complete) {
      return send_result(read->responder, read->is_packed()
                                              ? decode_packed_record(*read)
                                              : read->decoder.read_range(read->request.range));
    }
    if (status != ShardReadStatus::InProgress) {
      return send_result(read->responder, make_error(ErrorCode::Unavailable, "too few shards"));
    }
    const std::vector<size_t> slots = read->planner.plan_requests();
    if (slots.empty()) return;
    for (const size_t slot : slots) {
      const DiskRange& range = read->sources[slot];
      messenger_.call(cluster_.get_address(range.node), ReadDiskRequest{range},
                      make_call_options(range.size_bytes),
                      [=, this](const Result<Bytes>& data) { receive_shard(read, slot, data); });
    }
    loop_.start_timer(read->request.policy.hedge_delay, [this, slots, owner = std::weak_ptr(read)] {
      const std::shared_ptr<CodedRead> read = owner.lock();
      if (!read || read->planner.get_status() != ShardReadStatus::InProgress) return;
      for (const size_t slot : slots) read->planner.mark_overdue(slot);
      advance_read(read);
    });
  }

  void receive_shard(const std::shared_ptr<CodedRead>& read, SlotIndex slot,
                     const Result<Bytes>& data) {
    if (read->planner.get_status() != ShardReadStatus::InProgress) return;
    if (data && read->is_packed()) read->stripe_parts.at(slot) = *data;
    if (data && !read->is_packed()) RECKON_ASSERT(read->decoder.add_shard(slot, *data));
    read->planner.record_outcome(slot,
                                 data ? ShardReadOutcome::Verified : ShardReadOutcome::Unreachable);
    advance_read(read);
  }

  // The prototype verifies only a whole record.
  Bytes decode_packed_record(const CodedRead& read) const {
    const SlotIndex packed_slot =
        cluster_.data_set.records[read.request.record_index].coded.value().packed_slot;
    const size_t size_bytes = read.request.range.length;
    Bytes data = read.stripe_parts.at(packed_slot);
    if (data.empty()) {
      std::vector<InputShard> inputs;
      for (SlotIndex slot = 0; inputs.size() < read.locator.profile.data_count; ++slot) {
        const Bytes& part = read.stripe_parts.at(slot);
        if (!part.empty()) inputs.push_back({slot, part.data()});
      }
      data = Bytes::create(size_bytes, [&](char* buffer) {
        compute_shards(read.locator.profile, size_bytes, inputs, {{{packed_slot, buffer}}});
      });
    }
    RECKON_ASSERT(size_bytes < read.locator.size_bytes ||
                  hash_content(data.view()) == read.locator.content_hash);
    return data;
  }

  const Cluster& cluster_;
  std::shared_ptr<const AccessKey> key_ = std::make_shared<const AccessKey>(cluster_.key);
  EventLoop loop_;
  TlsTransport transport_{loop_, cluster_.key};
  Messenger messenger_{loop_, transport_};
  std::unique_ptr<FileSystem> file_system_;
  std::shared_ptr<File> file_;
};

}  // namespace

CallOptions make_call_options(size_t size_bytes) {
  return {.timeout = 2s, .channel = size_bytes >= 128 * kKiB ? Channel::Bulk : Channel::Data};
}

void run_node(const Cluster& cluster, size_t node) { ReadNode(cluster, node).serve_requests(); }

}  // namespace reckon::coded_reads
