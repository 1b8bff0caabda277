// Compares the field names, defaults and encoded bytes of every message and record with
// version-2.txt. The release fixtures in tests/cluster cover structs that no header declares.

#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>
#include <fstream>

#include "all_messages.h"
#include "common/codec.h"
#include "map/map_update.h"
#include "monitor/state/replicated_state.h"
#include "paxos/disk_format.h"
#include "protocol/large_object.h"
#include "store/maintenance/checkpoint.h"
#include "store/store_identity.h"

namespace reckon {
namespace {

using codec_internal::kIsInstance;

template <typename T>
std::string get_type_name() {
  return boost::core::demangle(typeid(T).name());
}

template <typename T>
std::string encode_as_hex(const T& value) {
  std::string text;
  for (const Bytes bytes = encode(value); const char byte : bytes.view()) {
    text += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  }
  return text;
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
    uint8_t counter = 0;
    make_sample<T>(counter);
  }

  template <typename... Types>
  void add_types() {
    (add_type<Types>(), ...);
  }

  std::string format_lines() const {
    std::string text;
    for (const auto& [name, description] : structs_) text += name + description + "\n";
    return text;
  }

 private:
  // Returns a value whose integers and strings are consecutive values of `counter`.
  template <typename T>
  T make_sample(uint8_t& counter) {
    if constexpr (codec_internal::Integer<T>) {
      return static_cast<T>(++counter);
    } else if constexpr (std::is_same_v<T, std::string>) {
      return std::string(1, static_cast<char>(++counter));
    } else if constexpr (std::is_same_v<T, Bytes>) {
      return Bytes::from_string(make_sample<std::string>(counter));
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      return std::chrono::seconds(++counter);
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      return T(make_sample<typename T::duration>(counter));
    } else if constexpr (kIsInstance<T, std::variant>) {
      return make_variant<T>(counter, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIsInstance<T, std::pair>) {
      return {make_sample<std::remove_const_t<typename T::first_type>>(counter),
              make_sample<typename T::second_type>(counter)};
    } else if constexpr (kIsInstance<T, std::optional> || codec_internal::Container<T>) {
      return T{make_sample<typename T::value_type>(counter)};
    } else {
      add_struct<T>();
      return make_struct<T>(counter);
    }
  }

  template <typename T, size_t... Indexes>
  T make_variant(uint8_t& counter, std::index_sequence<Indexes...> /*indexes*/) {
    structs_.try_emplace(get_type_name<T>());
    add_types<std::variant_alternative_t<Indexes, T>...>();
    return T(std::in_place_index<0>, make_sample<std::variant_alternative_t<0, T>>(counter));
  }

  template <typename T>
  T make_struct(uint8_t& counter) {
    T value{};
    boost::pfr::for_each_field(
        value, [&]<typename Field>(Field& field) { field = this->make_sample<Field>(counter); });
    return value;
  }

  template <typename T>
  void add_struct() {
    std::string& description = structs_[get_type_name<T>()];
    if (!description.empty()) return;
    if constexpr (requires { T::kType; }) description = fmt::format(" type={}", T::kType);
    description += ':';
    uint8_t counter = 0;
    const T sample = make_struct<T>(counter);
    __builtin_dump_struct(&sample, append_field_name, description);
    description += fmt::format(" default={} sample={}", encode_as_hex(T{}), encode_as_hex(sample));
    if constexpr (requires { typename T::Reply; }) add_type<typename T::Reply>();
  }

  std::map<std::string, std::string> structs_;
};

TEST(Formats, MessagesAndRecordsHaveFixedBytes) {
  FormatCatalog catalog;
  catalog.add_types<RECKON_ALL_MESSAGES, Error, LeaderRequest<ReadMapRequest>, MapUpdateContent,
                    MonitorCommand, paxos::LogRecord, paxos::Snapshot, StoreIdentity, LocatedRecord,
                    Checkpoint, ObjectRow, Manifest, UploadMarker>();
  const std::string actual = catalog.format_lines();
  std::ofstream(ACTUAL_PATH) << actual;
  std::ifstream expected(EXPECTED_PATH);
  EXPECT_TRUE(actual == std::string(std::istreambuf_iterator(expected), {}))
      << "if the change only appends fields, alternatives or messages, copy " ACTUAL_PATH
         " to " EXPECTED_PATH;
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
