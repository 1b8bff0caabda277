#pragma once

// The binary encoding of every message and disk record.
//
//   integer, enum, bool, time   LEB128 of the value (two's complement if signed)
//   std::string, Bytes          length, then the bytes; a ByteChain is the same
//   vector, set, map            element count, then the elements
//   optional                    0, or 1 and the value
//   variant                     index of the alternative, then its value
//   pair                        both values
//   aggregate struct            size in bytes, then the fields in declaration order
//
// Decoding gives the missing last fields of a struct their defaults, and skips unknown ones.
// Encoding omits last fields that are zero or empty, if that is their default. Fields and
// alternatives can therefore be appended, but never removed, reordered or given another default.
// A struct may declare:
//
//   bool is_valid() const       Decoding fails if it returns false.
//   kHasFixedLayout             The struct never gains a field, so its size is omitted.
//   kVersion1FieldCount         Release 0.1 stored that many fields of the struct, with no size.

#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>

#include "common/byte_chain.h"
#include "common/result.h"
#include "reckon/bytes.h"

namespace reckon {

// The highest element counts of each container. They are checked before any element is decoded.
struct DecodeLimits {
  size_t max_integer_count = SIZE_MAX;
  // For all other elements, where one byte of input can construct a whole struct.
  size_t max_element_count = SIZE_MAX;
};

namespace codec_internal {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept Integer = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept ByteString = std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>;
template <typename T>
concept Container =
    requires(T container) { container.insert(container.end(), *container.begin()); };

template <typename T>
concept FixedStruct = T::kHasFixedLayout;
template <typename T>
concept Version1Struct = FixedStruct<T> || requires { T::kVersion1FieldCount; };

enum class Layout : uint8_t { Version1, Extensible };

template <Layout kLayout, typename T>
constexpr size_t count_fields() {
  if constexpr (kLayout == Layout::Version1 && !FixedStruct<T>) return T::kVersion1FieldCount;
  return boost::pfr::tuple_size_v<T>;
}

// Calls `function` with each field that `value` has in `kLayout`.
template <Layout kLayout, typename T, typename Function>
void visit_fields(T& value, Function function) {
  boost::pfr::for_each_field(value, [&](auto& field, auto index) {
    if constexpr (decltype(index)::value < count_fields<kLayout, T>()) function(field);
  });
}

struct SizeCounter {
  static constexpr Layout kLayout = Layout::Extensible;
  size_t size = 0;
  void append(const char* /*data*/, size_t length) { size += length; }
};

struct BufferWriter {
  static constexpr Layout kLayout = Layout::Extensible;
  char* position;
  void append(const char* data, size_t length) { position = std::copy_n(data, length, position); }
};

struct Version1Writer {
  static constexpr Layout kLayout = Layout::Version1;
  std::string encoding;
  void append(const char* data, size_t length) { encoding.append(data, length); }
};

template <typename Output, typename T>
void write_value(Output& output, const T& value);

template <typename T>
bool is_zero(const T& value) {
  if constexpr (Integer<T>) {
    return value == T{};
  } else if constexpr (ByteString<T> || std::is_same_v<T, ByteChain> || Container<T>) {
    return value.empty();
  } else if constexpr (kIsInstance<T, std::optional>) {
    return !value.has_value();
  } else {
    return false;
  }
}

// Writes the fields through the last one that cannot be omitted.
template <typename Output, typename T, size_t... Indexes>
void write_required_fields(Output& output, const T& value,
                           std::index_sequence<Indexes...> /*indexes*/) {
  using boost::pfr::get;
  [[maybe_unused]] const T defaults{};
  [[maybe_unused]] size_t count = 0;
  ((count = is_zero(get<Indexes>(value)) && is_zero(get<Indexes>(defaults)) ? count : Indexes + 1),
   ...);
  ((Indexes < count ? write_value(output, get<Indexes>(value)) : void()), ...);
}

template <typename Output>
void write_bytes(Output& output, const ByteString auto& bytes) {
  if constexpr (requires { output.share_bytes(bytes); }) {
    if (output.share_bytes(bytes)) return;
  }
  output.append(bytes.data(), bytes.size());
}

template <typename Output, typename T>
void write_value(Output& output, const T& value) {
  if constexpr (Integer<T> && std::is_base_of_v<SizeCounter, Output>) {
    output.size += (std::bit_width(static_cast<uint64_t>(value) | 1) + 6) / 7;
  } else if constexpr (Integer<T>) {
    auto remainder = static_cast<uint64_t>(value);
    do {
      const auto byte = static_cast<char>((remainder & 0x7f) | (remainder > 0x7f ? 0x80 : 0));
      output.append(&byte, 1);
      remainder >>= 7;
    } while (remainder != 0);
  } else if constexpr (ByteString<T>) {
    write_value(output, value.size());
    write_bytes(output, value);
  } else if constexpr (std::is_same_v<T, ByteChain>) {
    write_value(output, value.size());
    for (const Bytes& piece : value.pieces) write_bytes(output, piece);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    write_value(output, value.count());
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    write_value(output, value.time_since_epoch());
  } else if constexpr (kIsInstance<T, std::optional>) {
    write_value(output, value.has_value());
    if (value) write_value(output, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    write_value(output, value.index());
    std::visit([&](const auto& alternative) { write_value(output, alternative); }, value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    write_value(output, value.first);
    write_value(output, value.second);
  } else if constexpr (Container<T>) {
    write_value(output, value.size());
    for (const auto& element : value) write_value(output, element);
  } else if constexpr (Output::kLayout == Layout::Version1 || FixedStruct<T>) {
    visit_fields<Output::kLayout>(value, [&](const auto& field) { write_value(output, field); });
  } else {
    static_assert(std::is_aggregate_v<T>, "the codec does not support this type");
    constexpr std::make_index_sequence<boost::pfr::tuple_size_v<T>> kIndexes;
    SizeCounter counter;
    write_required_fields(counter, value, kIndexes);
    write_value(output, counter.size);
    if constexpr (std::is_same_v<Output, SizeCounter>) {
      output.size += counter.size;
    } else {
      write_required_fields(output, value, kIndexes);
    }
  }
}

// Checks the default of a missing field. A field whose default is not valid is thereby required.
template <typename T>
bool is_valid_default(const T& value) {
  bool is_valid = true;
  if constexpr (kIsInstance<T, std::variant>) {
    is_valid =
        std::visit([](const auto& alternative) { return is_valid_default(alternative); }, value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    is_valid = is_valid_default(value.first) && is_valid_default(value.second);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(
        value, [&](const auto& field) { is_valid = is_valid && is_valid_default(field); });
    if constexpr (requires { value.is_valid(); }) is_valid = is_valid && value.is_valid();
  }
  return is_valid;
}

// Reads values from untrusted input. Memory use is proportional to the size of the input.
template <Layout kLayout>
class Reader {
 public:
  // If `owner` is not null, it holds `input` and decoded Bytes share its memory.
  Reader(std::string_view input, const Bytes* owner, size_t offset = 0, DecodeLimits limits = {})
      : input_(input), owner_(owner), offset_(offset), end_(input.size()), limits_(limits) {}

  template <typename T>
  Result<T> read_all() {
    T value{};
    if (read_value(value) && get_remaining_size() == 0) return value;
    return make_error(ErrorCode::ProtocolError, "invalid encoding at byte {} of {}", offset_,
                      input_.size());
  }

 private:
  size_t get_remaining_size() const { return end_ - offset_; }

  bool read_varint(uint64_t& value) {
    value = 0;
    for (unsigned shift = 0; shift < 64 && get_remaining_size() > 0; shift += 7) {
      const auto byte = static_cast<uint8_t>(input_[offset_++]);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return shift < 63 || byte <= 1;
    }
    return false;
  }

  bool read_length(uint64_t& length) {
    return read_varint(length) && length <= get_remaining_size();
  }

  template <typename Representation, typename T>
  bool read_converted(T& value) {
    Representation representation{};
    if (!read_value(representation)) return false;
    value = T(representation);
    return true;
  }

  template <typename Element, typename T>
  bool read_elements(T& container) {
    uint64_t count = 0;
    const size_t max_count =
        Integer<Element> ? limits_.max_integer_count : limits_.max_element_count;
    if (!read_length(count) || count > max_count) return false;
    for (; count > 0; --count) {
      Element element{};
      if (!read_value(element)) return false;
      container.insert(container.end(), std::move(element));
    }
    return true;
  }

  template <typename T, size_t... Indexes>
  bool read_variant(T& value, std::index_sequence<Indexes...> /*indexes*/) {
    uint64_t index = 0;
    return read_varint(index) &&
           ((index == Indexes && read_value(value.template emplace<Indexes>())) || ...);
  }

  template <typename T>
  bool read_struct(T& value) {
    bool is_valid = true;
    if constexpr (kLayout == Layout::Extensible && !FixedStruct<T>) {
      uint64_t size = 0;
      if (!read_length(size)) return false;
      const size_t outer_end = std::exchange(end_, offset_ + size);
      visit_fields<kLayout>(value, [&](auto& field) {
        is_valid =
            is_valid && (offset_ == end_ ? is_valid_default(field) : this->read_value(field));
      });
      offset_ = std::exchange(end_, outer_end);
    } else if constexpr (Version1Struct<T>) {
      visit_fields<kLayout>(value,
                            [&](auto& field) { is_valid = is_valid && this->read_value(field); });
    } else {
      is_valid = false;
    }
    if constexpr (requires { value.is_valid(); }) is_valid = is_valid && value.is_valid();
    return is_valid;
  }

  template <typename T>
  bool read_value(T& value) {
    if constexpr (Integer<T>) {
      uint64_t integer = 0;
      if (!read_varint(integer)) return false;
      value = static_cast<T>(integer);
      return static_cast<uint64_t>(value) == integer;
    } else if constexpr (ByteString<T>) {
      uint64_t length = 0;
      if (!read_length(length)) return false;
      if constexpr (std::is_same_v<T, std::string>) {
        value = input_.substr(offset_, length);
      } else if (owner_ != nullptr && length > 0) {
        value = owner_->slice(offset_, length);
      } else {
        value = Bytes::copy_from(input_.substr(offset_, length));
      }
      offset_ += length;
      return true;
    } else if constexpr (std::is_same_v<T, ByteChain>) {
      value.pieces.resize(1);
      return read_value(value.pieces.front());
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      return read_converted<typename T::rep>(value);
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      return read_converted<typename T::duration>(value);
    } else if constexpr (kIsInstance<T, std::optional>) {
      bool has_value = false;
      value.reset();
      return read_value(has_value) && (!has_value || read_value(value.emplace()));
    } else if constexpr (kIsInstance<T, std::variant>) {
      return read_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIsInstance<T, std::pair>) {
      return read_value(value.first) && read_value(value.second);
    } else if constexpr (requires { typename T::mapped_type; }) {
      return read_elements<std::pair<typename T::key_type, typename T::mapped_type>>(value);
    } else if constexpr (Container<T>) {
      return read_elements<typename T::value_type>(value);
    } else {
      return read_struct(value);
    }
  }

  std::string_view input_;
  const Bytes* owner_;
  size_t offset_;
  // The end of the innermost struct that has a size, or of the input.
  size_t end_;
  DecodeLimits limits_;
};

}  // namespace codec_internal

template <typename T>
size_t get_encoded_size(const T& value) {
  codec_internal::SizeCounter counter;
  codec_internal::write_value(counter, value);
  return counter.size;
}

// Writes get_encoded_size(value) bytes to `destination`.
template <typename T>
void encode_to(const T& value, char* destination) {
  codec_internal::BufferWriter writer{destination};
  codec_internal::write_value(writer, value);
}

template <typename T>
Bytes encode(const T& value) {
  return Bytes::create(get_encoded_size(value), [&](char* data) { encode_to(value, data); });
}

// Decodes all of `input`, or returns ErrorCode::ProtocolError. Fields of type Bytes share the
// memory of `input`.
template <typename T>
Result<T> decode(const Bytes& input, DecodeLimits limits = {}) {
  return codec_internal::Reader<codec_internal::Layout::Extensible>(input.view(), &input, 0, limits)
      .read_all<T>();
}

// As above, but fields of type Bytes are copies.
template <typename T>
Result<T> decode(std::string_view input) {
  return codec_internal::Reader<codec_internal::Layout::Extensible>(input, nullptr).read_all<T>();
}

// Returns the bytes that release 0.1 produced. Appended fields do not change them.
template <typename T>
std::string encode_version1(const T& value) {
  codec_internal::Version1Writer writer;
  codec_internal::write_value(writer, value);
  return std::move(writer.encoding);
}

template <typename T>
Result<T> decode_version1(std::string_view input) {
  return codec_internal::Reader<codec_internal::Layout::Version1>(input, nullptr).read_all<T>();
}

}  // namespace reckon
