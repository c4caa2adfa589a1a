#include "runtime/ipc/message_codec.h"

#include <array>

#include <gmock/gmock.h>

namespace mpdgram::ipc {
namespace {

template <typename Message>
std::vector<std::byte> encode_to_vector(const Message& message) {
  std::vector<std::byte> bytes(get_encoded_size(message));
  encode_message(message, bytes);
  return bytes;
}

TEST(MessageCodecTest, PreservesEvents) {
  const SocketAddress address{.ip = {192, 0, 2, 1}, .port = 7000, .family = AddressFamily::ipv4};
  const std::vector<EventDetail> details{
      Connected{},
      Reset{ResetReason::drained},
      Reachability{true},
      Gap{5, 6},
      OutcomeReport{1, 2, Outcome::refused, 3, RefusalReason::too_large},
      PathTable{{{1, 2, 3}, {4, 5, 6}}, {{7, address}}},
      LossHint{4, 5, 6},
      LeaseChange{"alice"}};
  for (const EventDetail& detail : details) {
    const Event event{PeerId{9}, 10, detail};
    const auto decoded = decode_message<DaemonMessage>(encode_to_vector<DaemonMessage>(event));
    ASSERT_TRUE(decoded);
    EXPECT_EQ(std::get<Event>(*decoded), event);
  }
}

TEST(MessageCodecTest, AcceptsOnlyTheExactLength) {
  const std::array payload{std::byte{1}, std::byte{2}};
  auto bytes = encode_to_vector<ClientMessage>(SendRequest{.payloads = {payload, Payload{}}});
  const std::size_t exact_size = bytes.size();
  bytes.emplace_back();
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    EXPECT_EQ(decode_message<ClientMessage>(std::span{bytes}.first(size)).has_value(),
              size == exact_size);
  }
}

TEST(MessageCodecTest, RejectsUnknownEnumeratorFromDaemon) {
  const Event event{.detail = Reset{static_cast<ResetReason>(kResetReasonCount)}};
  EXPECT_FALSE(decode_message<DaemonMessage>(encode_to_vector<DaemonMessage>(event)));
}

TEST(MessageCodecTest, RejectsSequenceLengthBeyondTheMessage) {
  auto bytes = encode_to_vector<ClientMessage>(Subscription{});
  std::fill(bytes.end() - 4, bytes.end(), std::byte{0xFF});
  EXPECT_FALSE(decode_message<ClientMessage>(bytes));
}

}  // namespace
}  // namespace mpdgram::ipc
