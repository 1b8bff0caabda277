#include "store/index/sequence_table.h"

#include <algorithm>
#include <ranges>

namespace reckon {
namespace {

// Precedes the key in the row of a tombstone. No KeySpace has this value.
constexpr char kTombstoneMarker = '-';

IndexKey make_row_key(Generation generation, Sequence sequence) {
  return IndexKey(IndexTable::Sequences, generation, ~sequence);
}

Sequence parse_sequence(std::string_view row_key) {
  return ~boost::endian::load_big_u64(
      reinterpret_cast<const unsigned char*>(&row_key[row_key.size() - sizeof(Sequence)]));
}

SequenceRows read_step(ScanStep step, const SequenceSelection& selection, size_t max_count) {
  SequenceRows scan{.remainder = selection.range};
  for (; step.has_row() && scan.rows.size() < max_count; step.advance_key()) {
    const Sequence sequence = parse_sequence(step.get_key());
    scan.remainder.through = std::max(sequence - 1, selection.range.after);
    if (sequence <= selection.range.after) break;
    const std::string_view value = step.get_value();
    if (selection.has_only_tombstones ? value.starts_with(kTombstoneMarker) : !value.empty()) {
      scan.rows.push_back(SequenceRow::parse_row(step.get_key(), value));
    }
  }
  if (!step.get_next_key()) scan.remainder.through = selection.range.after;
  return scan;
}

}  // namespace

SequenceRow SequenceRow::parse_row(std::string_view row_key, std::string_view value) {
  const bool is_tombstone = value.starts_with(kTombstoneMarker);
  return {parse_sequence(row_key), std::string(value.substr(is_tombstone ? 1 : 0)), is_tombstone};
}

void SequenceTable::put_row(Generation generation, Sequence sequence, std::string_view key,
                            bool is_tombstone) {
  const IndexKey row_key = make_row_key(generation, sequence);
  if (is_tombstone) {
    index_.put_value(row_key, kTombstoneMarker + std::string(key));
  } else {
    index_.put_value(row_key, key);
  }
  if (verifications_.empty()) return;
  update_verifications(generation, sequence, VersionDigest::from_version(key, sequence));
}

void SequenceTable::erase_row(Generation generation, Sequence sequence, std::string_view key) {
  index_.erase_value(make_row_key(generation, sequence));
  if (verifications_.empty()) return;
  update_verifications(generation, sequence, -VersionDigest::from_version(key, sequence));
}

void SequenceTable::update_verifications(Generation generation, Sequence sequence,
                                         VersionDigest change) {
  std::erase_if(verifications_, [](const auto& verification) { return verification.expired(); });
  for (const std::weak_ptr<Verification>& pointer : verifications_) {
    const std::shared_ptr<Verification> verification = pointer.lock();
    auto& [range, digest] = verification->remainder;
    if (verification->generation == generation && sequence > range.after &&
        sequence <= range.through) {
      digest += change;
    }
  }
}

Task<SequenceRows> SequenceTable::read_rows(SequenceSelection selection, size_t max_count) {
  if (selection.range.is_empty()) co_return SequenceRows{.remainder = selection.range};
  std::string prefix(IndexKey(IndexTable::Sequences, selection.generation));
  std::string start_key(make_row_key(selection.generation, selection.range.through));
  co_return read_step(co_await scanner_.open_step(std::move(prefix), std::move(start_key)),
                      selection, max_count);
}

Task<SequenceRows> SequenceTable::scan_rows(SequenceSelection selection, size_t max_count,
                                            RowPrefetcher prefetch_row) {
  while (true) {
    SequenceRows scan = co_await read_rows(selection, max_count);
    std::vector<Future<>> prefetches;
    for (const SequenceRow& row : scan.rows) {
      const IndexKey row_key = make_object_row_key(selection.pool, row.key);
      if (index_.is_value_cached(row_key)) continue;
      if (prefetch_row) {
        prefetch_row(row.key, prefetches.emplace_back().get_callback());
      } else {
        index_.prefetch_value(row_key, prefetches.emplace_back().get_callback());
      }
    }
    if (std::ranges::all_of(prefetches, &Future<>::is_ready)) co_return scan;
    for (const Future<>& prefetch : prefetches) co_await prefetch;
  }
}

Task<RangeSet> SequenceTable::verify_rows(Generation generation, RangeDigest expected) {
  const auto verification = std::make_shared<Verification>(generation, expected);
  std::erase_if(verifications_, [](const auto& other) { return other.expired(); });
  verifications_.push_back(verification);
  RangeDigest& remainder = verification->remainder;
  std::vector<Sequence> descending_sequences;
  while (!remainder.range.is_empty()) {
    const SequenceRows scan =
        co_await read_rows({.generation = generation, .range = remainder.range}, SIZE_MAX);
    for (const SequenceRow& row : scan.rows) {
      remainder.digest += -VersionDigest::from_version(row.key, row.sequence);
      descending_sequences.push_back(row.sequence);
    }
    remainder.range = scan.remainder;
    if (!remainder.range.is_empty()) co_await scanner_.yield_to_loop();
  }
  if (remainder.digest != VersionDigest()) {
    index_.report_damage(fmt::format(
        "the {} rows of sequence numbers {} to {} in generation {} do not match their digest",
        descending_sequences.size(), expected.range.after + 1, expected.range.through, generation));
  }
  RangeSet sequences;
  for (const Sequence sequence : std::views::reverse(descending_sequences)) {
    sequences.add(SequenceRange{sequence - 1, sequence});
  }
  co_return sequences;
}

}  // namespace reckon
