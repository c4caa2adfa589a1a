#pragma once

// Encodes and decodes a message of fields.h, or a std::variant of such messages. Include it only in
// source files. Neither direction allocates, except to fill a member that owns memory.

#include <algorithm>
#include <climits>
#include <span>

#include "core/wire/byte_io.h"
#include "core/wire/field_traits.h"
#include "mpdgram/result.h"

namespace mpdgram::wire {
namespace codec {

/// Has the interface of ByteWriter.
struct SizeCounter {
  void write_bytes(std::span<const std::byte> bytes) { size += bytes.size(); }
  void write_varint(std::uint64_t value) { size += get_varint_size(value); }

  std::size_t size = 0;
};

/// Iterates over the fields of one message.
class FieldCursor {
 public:
  /// The number after the last field.
  static constexpr std::uint64_t kEnd = UINT64_MAX;

  explicit FieldCursor(std::span<const std::byte> bytes) : reader_(bytes) { advance_field(); }

  void advance_field() {
    if (reader_.get_remaining_size() == 0) {
      number_ = kEnd;
      return;
    }
    key_ = reader_.read_varint();
    integer_ = reader_.read_varint();
    content_ = reader_.read_bytes(has_length() ? integer_ : 0);
    const std::uint64_t previous_number = std::exchange(number_, key_ >> kKeyFlagCount);
    if (reader_.has_failed() || number_ < previous_number) {
      is_malformed_ = true;
      number_ = kEnd;
    }
  }

  template <typename Writer>
  void copy_field(Writer& writer) const {
    writer.write_varint(key_);
    writer.write_varint(integer_);
    writer.write_bytes(content_);
  }

  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] bool has_length() const { return (key_ & kLengthFlag) != 0; }
  [[nodiscard]] bool is_critical() const { return (key_ & kCriticalFlag) != 0; }
  [[nodiscard]] std::uint64_t get_integer() const { return integer_; }
  [[nodiscard]] std::span<const std::byte> get_content() const { return content_; }
  [[nodiscard]] bool is_malformed() const { return is_malformed_; }

 private:
  ByteReader reader_;
  std::uint64_t number_ = 1;
  std::uint64_t key_ = 0;
  std::uint64_t integer_ = 0;
  std::span<const std::byte> content_;
  bool is_malformed_ = false;
};

/// `Writer` is ByteWriter or SizeCounter.
template <typename Writer>
class Encoder {
 public:
  explicit Encoder(Writer& writer) : writer_(writer) {}

  /// Writes what follows the length of a field.
  template <typename Value>
  void write_content(const Value& value) {
    if constexpr (Variant<Value>) {
      writer_.write_varint(value.index());
      std::visit([this](const auto& alternative) { this->write_message(alternative); }, value);
    } else if constexpr (Bytes<Value>) {
      writer_.write_bytes(std::as_bytes(std::span{value.data(), value.size()}));
    } else if constexpr (kIsBitset<Value>) {
      for (Value bits = value; bits.any(); bits >>= CHAR_BIT) {
        const auto byte = static_cast<std::byte>((bits & Value{UCHAR_MAX}).to_ulong());
        writer_.write_bytes({&byte, 1});
      }
    } else {
      write_message(value);
    }
  }

 private:
  template <Message Value>
  void write_message(const Value& message) {
    [&]<typename... Fields>(FieldList<Fields...>) {
      if constexpr (KeepsUnknownFields<Value>) {
        FieldCursor unknown{message.unknown_fields.bytes};
        (merge_member<Fields>(message, unknown), ...);
        copy_fields_below(FieldCursor::kEnd, unknown);
      } else {
        (write_member<Fields>(message), ...);
      }
    }(typename CheckedSchema<Value>::Fields{});
  }

  /// A field that is also in `unknown` has an enumerator for which the member has the fallback.
  template <typename Field, typename Value>
  void merge_member(const Value& message, FieldCursor& unknown) {
    copy_fields_below(Field::kNumber, unknown);
    if (unknown.get_number() != Field::kNumber) {
      write_member<Field>(message);
    }
  }

  void copy_fields_below(std::uint64_t number, FieldCursor& cursor) {
    for (; cursor.get_number() < number; cursor.advance_field()) {
      cursor.copy_field(writer_);
    }
  }

  template <typename Field, typename Value>
  void write_member(const Value& message) {
    constexpr std::uint64_t kKey =
        std::uint64_t{Field::kNumber} << kKeyFlagCount | (Field::kIsCritical ? kCriticalFlag : 0);
    const auto& member = Field::get_member(message);
    using Member = std::remove_cvref_t<decltype(member)>;
    if constexpr (!std::same_as<typename Field::Conversion, Unconverted>) {
      write_field(kKey, Field::Conversion::to_encoded(member), false);
    } else if constexpr (Optional<Member>) {
      if (member) {
        write_field(kKey, *member, true);
      }
    } else if constexpr (Repeated<Member>) {
      for (const auto& element : member) {
        write_field(kKey, element, true);
      }
    } else if constexpr (Bytes<Member> && FixedSize<Member>) {
      if (member != Member{}) {
        write_field(kKey, member, true);
      }
    } else {
      write_field(kKey, member, false);
    }
  }

  template <typename Value>
  void write_field(std::uint64_t key, const Value& value, bool writes_zero) {
    if constexpr (Scalar<Value>) {
      if (const std::uint64_t integer = to_integer(value); integer != 0 || writes_zero) {
        writer_.write_varint(key);
        writer_.write_varint(integer);
      }
    } else {
      SizeCounter counter;
      Encoder<SizeCounter>{counter}.write_content(value);
      if (counter.size != 0 || writes_zero) {
        writer_.write_varint(key | kLengthFlag);
        writer_.write_varint(counter.size);
        if constexpr (std::same_as<Writer, SizeCounter>) {
          writer_.size += counter.size;
        } else {
          write_content(value);
        }
      }
    }
  }

  Writer& writer_;
};

/// Keeps the first error, and reads on: its work is bounded by the size of the input either way.
class Decoder {
 public:
  [[nodiscard]] const std::optional<DecodeError>& get_error() const { return error_; }

  /// Reads what follows the length of the field `number`.
  template <typename Value>
  void read_content(std::span<const std::byte> bytes, Value& value, std::uint64_t number) {
    if constexpr (Variant<Value>) {
      read_variant(bytes, value);
    } else if constexpr (Bytes<Value>) {
      require(assign_bytes(bytes, value), Kind::unknown_value, number);
    } else if constexpr (kIsBitset<Value>) {
      // Bits beyond the size of the set are ignored.
      value.reset();
      for (std::size_t index = 0; index < bytes.size() && index * CHAR_BIT < value.size();
           ++index) {
        value |= Value{std::to_integer<std::uint8_t>(bytes[index])} << (index * CHAR_BIT);
      }
    } else {
      read_message(bytes, value);
    }
  }

 private:
  using Kind = DecodeError::Kind;

  bool require(bool condition, Kind kind, std::uint64_t number = 0) {
    if (!condition && !error_) {
      error_ = {kind, number};
    }
    return condition;
  }

  template <Bytes Value>
  static bool assign_bytes(std::span<const std::byte> bytes, Value& value) {
    const auto* const data = reinterpret_cast<const typename Value::value_type*>(bytes.data());
    if constexpr (std::ranges::borrowed_range<Value>) {
      value = Value{data, bytes.size()};
    } else if constexpr (FixedSize<Value>) {
      value = {};
      std::copy_n(data, std::min(bytes.size(), value.size()), value.begin());
      return bytes.empty() || bytes.size() == value.size();
    } else {
      value.assign(data, data + std::min<std::size_t>(bytes.size(), value.max_size()));
    }
    return bytes.size() == value.size();
  }

  template <Variant Value>
  void read_variant(std::span<const std::byte> bytes, Value& value) {
    constexpr std::size_t kTypeCount = std::variant_size_v<Value>;
    ByteReader reader{bytes};
    const std::uint64_t type = reader.read_varint();
    if (require(!reader.has_failed(), Kind::malformed) &&
        require(type < kTypeCount, Kind::unknown_type, type)) {
      boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) {
        read_message(bytes.last(reader.get_remaining_size()),
                     value.template emplace<decltype(index)::value>());
      });
    }
  }

  template <Message Value>
  void read_message(std::span<const std::byte> bytes, Value& message) {
    FieldCursor cursor{bytes};
    [&]<typename... Fields>(FieldList<Fields...>) {
      ((skip_fields_below(Fields::kNumber, cursor, message), read_member<Fields>(cursor, message)),
       ...);
    }(typename CheckedSchema<Value>::Fields{});
    skip_fields_below(FieldCursor::kEnd, cursor, message);
    require(!cursor.is_malformed(), Kind::malformed);
    if constexpr (requires { message.is_valid(); }) {
      require(error_ || message.is_valid(), Kind::malformed);
    }
  }

  template <Message Value>
  void skip_fields_below(std::uint64_t number, FieldCursor& cursor, Value& message) {
    for (; cursor.get_number() < number; cursor.advance_field()) {
      require(!cursor.is_critical(), Kind::unknown_field, cursor.get_number());
      if constexpr (KeepsUnknownFields<Value>) {
        keep_field(cursor, message.unknown_fields.bytes);
      }
    }
  }

  static void keep_field(const FieldCursor& cursor, std::vector<std::byte>& bytes) {
    if (cursor.get_number() < kFirstHopFieldNumber) {
      SizeCounter counter;
      cursor.copy_field(counter);
      bytes.resize(bytes.size() + counter.size);
      ByteWriter writer{std::span{bytes}.last(counter.size)};
      cursor.copy_field(writer);
    }
  }

  template <typename Field, typename Value>
  void read_member(FieldCursor& cursor, Value& message) {
    auto& member = Field::get_member(message);
    using Member = std::remove_cvref_t<decltype(member)>;
    using Conversion = typename Field::Conversion;
    if constexpr (KeepsUnknownFields<Value> && Enumeration<Member>) {
      if (cursor.get_number() == Field::kNumber &&
          cursor.get_integer() > to_integer(get_enum_range(Member{}).last)) {
        keep_field(cursor, message.unknown_fields.bytes);
      }
    }
    if constexpr (!std::same_as<Conversion, Unconverted>) {
      typename Conversion::Encoded encoded{};
      read_field(Field::kNumber, cursor, encoded);
      Conversion::from_encoded(encoded, member);
    } else if constexpr (Optional<Member>) {
      member.reset();
      if (cursor.get_number() == Field::kNumber) {
        read_field(Field::kNumber, cursor, member.emplace());
      }
    } else if constexpr (Repeated<Member>) {
      read_elements(Field::kNumber, cursor, member);
    } else {
      read_field(Field::kNumber, cursor, member);
    }
    require(cursor.get_number() != Field::kNumber, Kind::malformed, Field::kNumber);
  }

  template <Repeated Value>
  void read_elements(FieldNumber number, FieldCursor& cursor, Value& elements) {
    if constexpr (FixedSize<Value>) {
      for (auto& element : elements) {
        read_field(number, cursor, element);
      }
    } else {
      elements.clear();
      while (cursor.get_number() == number &&
             require(elements.size() < elements.max_size(), Kind::unknown_value, number)) {
        elements.resize(elements.size() + 1);
        read_field(number, cursor, elements.back());
      }
    }
    // An array is a table by some enumeration, so it ignores the elements of later enumerators.
    while (cursor.get_number() == number) {
      cursor.advance_field();
    }
  }

  /// Makes `value` zero or empty if the cursor is not at the field `number`.
  template <typename Value>
  void read_field(FieldNumber number, FieldCursor& cursor, Value& value) {
    const bool is_present = cursor.get_number() == number;
    require(!is_present || cursor.has_length() != Scalar<Value>, Kind::malformed, number);
    if constexpr (Scalar<Value>) {
      require(assign_integer(is_present ? cursor.get_integer() : 0, value), Kind::unknown_value,
              number);
    } else {
      read_content(is_present ? cursor.get_content() : std::span<const std::byte>{}, value, number);
    }
    if (is_present) {
      cursor.advance_field();
    }
  }

  std::optional<DecodeError> error_;
};

}  // namespace codec

template <typename Message>
[[nodiscard]] std::size_t get_fields_size(const Message& message) {
  codec::SizeCounter counter;
  codec::Encoder{counter}.write_content(message);
  return counter.size;
}

/// `writer` fails unless it has space for get_fields_size bytes.
template <typename Message>
void encode_fields(const Message& message, ByteWriter& writer) {
  codec::Encoder{writer}.write_content(message);
}

template <typename Message>
[[nodiscard]] std::vector<std::byte> encode_fields(const Message& message) {
  std::vector<std::byte> bytes(get_fields_size(message));
  ByteWriter writer{bytes};
  encode_fields(message, writer);
  return bytes;
}

/// Decodes into `message`, whose views refer to `bytes`. After an error other than `malformed`, the
/// other fields of `message` are still set.
template <typename Message>
[[nodiscard]] std::optional<DecodeError> decode_fields(std::span<const std::byte> bytes,
                                                       Message& message) {
  codec::Decoder decoder;
  decoder.read_content(bytes, message, 0);
  return decoder.get_error();
}

template <typename Message>
[[nodiscard]] Result<Message, DecodeError> decode_fields(std::span<const std::byte> bytes) {
  Result<Message, DecodeError> message;
  if (const auto error = decode_fields(bytes, *message)) {
    message = tl::unexpected{*error};
  }
  return message;
}

}  // namespace mpdgram::wire
