#include "runtime/ipc/message_codec.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include <boost/mp11/algorithm.hpp>

#include "core/wire/byte_io.h"

namespace mpdgram::ipc {
namespace {

/// Converts to the type of any member, in order to count the members of an aggregate.
struct AnyMember {
  template <typename Member>
  operator Member() const;  // NOLINT(google-explicit-constructor)
};

template <typename Aggregate, typename... Members>
consteval std::size_t count_members() {
  if constexpr (requires { Aggregate{Members{}..., AnyMember{}}; }) {
    return count_members<Aggregate, Members..., AnyMember>();
  } else {
    return sizeof...(Members);
  }
}

/// Calls `visit` with each member of `aggregate`.
template <typename Aggregate, typename Visitor>
void visit_members(Aggregate& aggregate, Visitor& visit) {
  const auto visit_all = [&visit](auto&... members) { (visit(members), ...); };
  constexpr std::size_t kCount = count_members<Aggregate>();
  if constexpr (kCount == 1) {
    auto& [m1] = aggregate;
    visit_all(m1);
  } else if constexpr (kCount == 2) {
    auto& [m1, m2] = aggregate;
    visit_all(m1, m2);
  } else if constexpr (kCount == 3) {
    auto& [m1, m2, m3] = aggregate;
    visit_all(m1, m2, m3);
  } else if constexpr (kCount == 4) {
    auto& [m1, m2, m3, m4] = aggregate;
    visit_all(m1, m2, m3, m4);
  } else if constexpr (kCount == 5) {
    auto& [m1, m2, m3, m4, m5] = aggregate;
    visit_all(m1, m2, m3, m4, m5);
  } else {
    static_assert(kCount == 0, "group the members of a larger aggregate");
  }
}

/// A type whose encoding is its object representation, which has no padding.
template <typename Value>
concept Scalar = std::has_unique_object_representations_v<Value> && !std::ranges::view<Value> &&
                 !std::is_same_v<Value, bool>;

using SequenceLength = std::uint32_t;
using VariantIndex = std::uint8_t;

/// Passes the encoding of a value to `write_bytes`, in pieces.
template <typename ByteHandler>
struct Encoder {
  ByteHandler write_bytes;

  template <typename Value>
  void operator()(const Value& value) {
    if constexpr (Scalar<Value>) {
      write_bytes(std::as_bytes(std::span{&value, 1}));
    } else if constexpr (std::ranges::range<Value>) {
      (*this)(static_cast<SequenceLength>(value.size()));
      std::ranges::for_each(value, std::ref(*this));
    } else {
      visit_members(value, *this);
    }
  }
  template <typename... Alternatives>
  void operator()(const std::variant<Alternatives...>& value) {
    (*this)(static_cast<VariantIndex>(value.index()));
    std::visit(*this, value);
  }
  void operator()(Payload payload) {
    (*this)(static_cast<SequenceLength>(payload.size()));
    write_bytes(payload);
  }
  void operator()(bool value) { (*this)(static_cast<std::uint8_t>(value)); }
};

template <typename Value, typename ByteHandler>
void encode_value(const Value& value, ByteHandler write_bytes) {
  Encoder<ByteHandler>{write_bytes}(value);
}

class Decoder {
 public:
  explicit Decoder(std::span<const std::byte> bytes) : reader_(bytes) {}

  [[nodiscard]] bool is_complete() const {
    return !has_failed_ && !reader_.has_failed() && reader_.get_remaining_size() == 0;
  }

  template <typename Value>
  void operator()(Value& value) {
    if constexpr (Scalar<Value>) {
      std::ranges::copy(reader_.read_bytes(sizeof(value)), reinterpret_cast<std::byte*>(&value));
    } else if constexpr (std::ranges::range<Value>) {
      const auto length = read_scalar<SequenceLength>();
      while (value.size() < length && !reader_.has_failed()) {
        value.push_back({});
        (*this)(value.back());
      }
    } else {
      visit_members(value, *this);
    }
  }
  template <typename... Alternatives>
  void operator()(std::variant<Alternatives...>& value) {
    const auto index = read_scalar<VariantIndex>();
    if (index >= sizeof...(Alternatives)) {
      has_failed_ = true;
      return;
    }
    boost::mp11::mp_with_index<sizeof...(Alternatives)>(
        index, [&](auto constant) { (*this)(value.template emplace<constant>()); });
  }
  void operator()(Payload& payload) { payload = reader_.read_bytes(read_scalar<SequenceLength>()); }
  void operator()(bool& value) { value = read_scalar<std::uint8_t>() != 0; }

 private:
  template <typename Integer>
  Integer read_scalar() {
    Integer value = 0;
    (*this)(value);
    return value;
  }

  wire::ByteReader reader_;
  bool has_failed_ = false;
};

}  // namespace

template <typename Message>
std::size_t get_encoded_size(const Message& message) {
  std::size_t size = 0;
  encode_value(message, [&size](Payload bytes) { size += bytes.size(); });
  return size;
}

template <typename Message>
void encode_message(const Message& message, std::span<std::byte> output) {
  wire::ByteWriter writer{output};
  encode_value(message, [&writer](Payload bytes) { writer.write_bytes(bytes); });
}

template <typename Message>
std::optional<Message> decode_message(std::span<const std::byte> bytes) {
  std::optional<Message> message{std::in_place};
  Decoder decode{bytes};
  decode(*message);
  if (!decode.is_complete()) {
    message.reset();
  }
  return message;
}

template std::size_t get_encoded_size(const ClientMessage&);
template std::size_t get_encoded_size(const DaemonMessage&);
template void encode_message(const ClientMessage&, std::span<std::byte>);
template void encode_message(const DaemonMessage&, std::span<std::byte>);
template std::optional<ClientMessage> decode_message(std::span<const std::byte>);
template std::optional<DaemonMessage> decode_message(std::span<const std::byte>);

}  // namespace mpdgram::ipc
