// Compares the field names, defaults and encoded bytes of every message and record with
// version-2.txt, level-3.txt and level-4.txt, which releases 0.2 to 0.4 fixed, and with
// level-5.txt, which has the structs that were added or extended since. The fixtures in
// tests/cluster cover structs that no header declares.

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <boost/core/demangle.hpp>
#include <fstream>
#include <regex>

#include "all_messages.h"
#include "common/codec.h"
#include "map/map_update.h"
#include "monitor/state/replicated_state.h"
#include "paxos/disk_format.h"
#include "protocol/large_object.h"
#include "protocol/shard.h"
#include "store/maintenance/checkpoint.h"
#include "store/store_identity.h"

namespace reckon {
namespace {

using codec_internal::kIsInstance;

template <typename T>
std::string get_type_name() {
  return boost::core::demangle(typeid(T).name());
}

std::string format_hex(std::string_view bytes) {
  return boost::algorithm::hex_lower(std::string(bytes));
}

template <typename T>
std::string encode_as_hex(const T& value) {
  return format_hex(encode(value).view());
}

// A line of a release's file. A variant has only a name.
struct ReleasedType {
  // The message type, if any, and the field names, each after a space.
  std::string signature;
  size_t field_count = 0;
  std::string default_hex;
  std::string sample_hex;
};

// The types of the release that load_release() has selected.
std::map<std::string, ReleasedType>& get_released_types() {
  static std::map<std::string, ReleasedType> types;
  return types;
}

void load_release(const std::string& file_name) {
  const std::regex pattern(R"((.*?)((?: type=\d+)?:((?: \w+)*)) default=(\w*) sample=(\w*))");
  std::map<std::string, ReleasedType>& types = get_released_types();
  types.clear();
  std::ifstream file(SOURCE_DIRECTORY "/" + file_name);
  for (std::string line; std::getline(file, line);) {
    if (std::smatch match; std::regex_match(line, match, pattern)) {
      const auto field_count = static_cast<size_t>(std::ranges::count(match.str(3), ' '));
      types[match[1]] = {match[2], field_count, match[4], match[5]};
    } else {
      types[line] = {};
    }
  }
}

template <typename T>
size_t count_released_fields() {
  const auto type = get_released_types().find(get_type_name<T>());
  return type == get_released_types().end() ? 0 : type->second.field_count;
}

// An output for the codec that omits the fields that were appended after the release.
struct ReleasedWriter {
  static constexpr auto kLayout = codec_internal::Layout::Extensible;
  std::string encoding;
  void append(const char* data, size_t length) { encoding.append(data, length); }
};

// The codec finds this overload by argument-dependent lookup.
template <typename T>
  requires(std::is_aggregate_v<T> && !codec_internal::FixedStruct<T>)
void write_value(ReleasedWriter& output, const T& value) {
  using codec_internal::is_zero;
  using codec_internal::write_value;
  const T defaults{};
  ReleasedWriter fields;
  size_t required_size = 0;
  boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
    if (index >= count_released_fields<T>()) return;
    write_value(fields, field);
    if (!is_zero(field) || !is_zero(boost::pfr::get<decltype(index)::value>(defaults))) {
      required_size = fields.encoding.size();
    }
  });
  write_value(output, fields.encoding.substr(0, required_size));
}

// `value` has defaults in its appended fields, and the release encoded it as `released_hex`.
template <typename T>
void expect_released_bytes(const T& value, const std::string& released_hex) {
  using codec_internal::write_value;
  ReleasedWriter writer;
  write_value(writer, value);
  EXPECT_EQ(format_hex(writer.encoding), released_hex);
  // The is_valid() of some structs rejects the default or the sample.
  if (!decode<T>(encode(value))) return;
  const Result<T> decoded = decode<T>(std::string_view(boost::algorithm::unhex(released_hex)));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode_as_hex(*decoded), encode_as_hex(value));
}

// Receives the calls of __builtin_dump_struct(), which passes the indentation, type and name of
// each field first.
template <typename... Arguments>
void append_field_name(std::string& names, const char* /*format*/, const Arguments&... arguments) {
  if constexpr (sizeof...(arguments) >= 3) {
    const std::tuple<const Arguments&...> values(arguments...);
    if (std::string_view(std::get<0>(values)) == "  ") (names += ' ') += std::get<2>(values);
  }
}

class FormatCatalog {
 public:
  // Adds `T` and every struct in it.
  template <typename T>
  void add_type() {
    SampleState state;
    make_sample<T>(state);
  }

  template <typename... Types>
  void add_types() {
    (add_type<Types>(), ...);
  }

  // Returns a line for each type that is new or has appended fields or alternatives.
  std::string format_additions() const {
    std::string text;
    for (const auto& [name, description] : types_) {
      if (description.is_addition) text += name + description.text + "\n";
    }
    return text;
  }

  // A variant also matches one with appended alternatives.
  bool contains_type(const std::string& name) const {
    if (types_.contains(name)) return true;
    if (!name.starts_with("std::variant<")) return false;
    const std::string prefix = name.substr(0, name.size() - (name.ends_with(" >") ? 2 : 1)) + ',';
    const auto next = types_.lower_bound(prefix);
    return next != types_.end() && next->first.starts_with(prefix);
  }

 private:
  struct Description {
    std::string text;
    bool is_addition = false;
  };

  struct SampleState {
    // Whether appended fields keep their defaults.
    bool has_only_released_fields = false;
    uint8_t counter = 0;
  };

  // Returns a value whose integers and strings are consecutive values of `state.counter`.
  template <typename T>
  T make_sample(SampleState& state) {
    if constexpr (codec_internal::Integer<T>) {
      return static_cast<T>(++state.counter);
    } else if constexpr (std::is_same_v<T, std::string>) {
      return std::string(1, static_cast<char>(++state.counter));
    } else if constexpr (std::is_same_v<T, Bytes>) {
      return Bytes::from_string(make_sample<std::string>(state));
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      return std::chrono::seconds(++state.counter);
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      return T(make_sample<typename T::duration>(state));
    } else if constexpr (kIsInstance<T, std::variant>) {
      return make_variant<T>(state, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIsInstance<T, std::pair>) {
      return {make_sample<std::remove_const_t<typename T::first_type>>(state),
              make_sample<typename T::second_type>(state)};
    } else if constexpr (kIsInstance<T, std::optional> || codec_internal::Container<T>) {
      return T{make_sample<typename T::value_type>(state)};
    } else {
      add_struct<T>();
      return make_struct<T>(state);
    }
  }

  template <typename T, size_t... Indexes>
  T make_variant(SampleState& state, std::index_sequence<Indexes...> /*indexes*/) {
    const std::string name = get_type_name<T>();
    types_[name].is_addition = !get_released_types().contains(name);
    add_types<std::variant_alternative_t<Indexes, T>...>();
    return T(std::in_place_index<0>, make_sample<std::variant_alternative_t<0, T>>(state));
  }

  template <typename T>
  T make_struct(SampleState& state) {
    T value{};
    boost::pfr::for_each_field(value, [&]<typename Field>(Field& field, size_t index) {
      if (!state.has_only_released_fields || index < count_released_fields<T>()) {
        field = this->make_sample<Field>(state);
      } else {
        EXPECT_TRUE(codec_internal::is_valid_default(field)) << "appended field " << index;
      }
    });
    return value;
  }

  template <typename T>
  void add_struct() {
    const std::string name = get_type_name<T>();
    const auto [entry, is_new] = types_.try_emplace(name);
    if (!is_new) return;
    std::string signature = ":";
    if constexpr (requires { T::kType; }) signature = fmt::format(" type={}:", T::kType);
    SampleState state;
    const T sample = make_struct<T>(state);
    __builtin_dump_struct(&sample, append_field_name, signature);
    const auto released = get_released_types().find(name);
    entry->second = {
        fmt::format("{} default={} sample={}", signature, encode_as_hex(T{}),
                    encode_as_hex(sample)),
        released == get_released_types().end() || released->second.signature != signature};
    if (released != get_released_types().end()) {
      SCOPED_TRACE(name);
      EXPECT_TRUE((signature + ' ').starts_with(released->second.signature + ' '))
          << "the release has" << released->second.signature << ", and this build" << signature;
      SampleState released_state{.has_only_released_fields = true};
      expect_released_bytes(T{}, released->second.default_hex);
      expect_released_bytes(make_struct<T>(released_state), released->second.sample_hex);
    }
    if constexpr (requires { typename T::Reply; }) add_type<typename T::Reply>();
  }

  std::map<std::string, Description> types_;
};

// Messages that no daemon sends at kMinFeatureLevel or above. Stored types are never retired.
bool is_retired(const std::string& type_name) {
  return type_name == "reckon::SampleUsageRequest" || type_name == "reckon::UsageSample";
}

// Returns the additions since the release of `file_name`.
std::string compare_with_release(const std::string& file_name) {
  SCOPED_TRACE(file_name);
  load_release(file_name);
  FormatCatalog catalog;
  catalog.add_types<RECKON_ALL_MESSAGES, Error, LeaderRequest<ReadMapRequest>, MapUpdateContent,
                    MonitorCommand, paxos::LogRecord, paxos::Snapshot, StoreIdentity, LocatedRecord,
                    Checkpoint, ObjectRow, Manifest, UploadMarker, Shard, Locator>();
  EXPECT_FALSE(get_released_types().empty());
  for (const auto& [name, type] : get_released_types()) {
    EXPECT_NE(catalog.contains_type(name), is_retired(name))
        << name << " is missing, or retired but used";
  }
  return catalog.format_additions();
}

TEST(Formats, MessagesAndRecordsHaveFixedBytes) {
  compare_with_release("version-2.txt");
  compare_with_release("level-3.txt");
  const std::string actual = compare_with_release("level-4.txt");
  std::ofstream(ACTUAL_PATH) << actual;
  std::ifstream expected(EXPECTED_PATH);
  EXPECT_TRUE(actual == std::string(std::istreambuf_iterator(expected), {}))
      << "if this is the only failure, copy " ACTUAL_PATH " to " EXPECTED_PATH;
}

template <typename... Messages>
void expect_distinct_types() {
  std::map<MessageType, std::string> names;
  for (const auto& [type, name] : {std::pair(Messages::kType, get_type_name<Messages>())...}) {
    EXPECT_TRUE(names.emplace(type, name).second) << name << " has the type of " << names[type];
  }
}

TEST(Formats, MessageTypesAreDistinct) { expect_distinct_types<RECKON_ALL_MESSAGES>(); }

}  // namespace
}  // namespace reckon
