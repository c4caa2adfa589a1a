#include "runtime/ipc/message_codec.h"

#include <sys/socket.h>

#include <array>

#include <gmock/gmock.h>

#include "runtime/ipc/attach_response.h"
#include "runtime/ipc/message_stream.h"
#include "wire/wire_test_support.h"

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
      LeaseChange{"alice"},
      Rejected{RejectionReason::duplicate_key},
      AccessChange{AccessState::pending, AccessState::active, "held by bob"},
      LinkQuality{{{"lte", PathStatus::lossy, Duration{40}, 0.25}}, 1, Duration{2}, Duration{3}}};
  for (const EventDetail& detail : details) {
    const Event event{PeerId{9}, 10, detail};
    const auto decoded = decode_message<DaemonMessage>(encode_to_vector<DaemonMessage>(event));
    ASSERT_TRUE(decoded);
    EXPECT_EQ(std::get<Event>(*decoded), event);
  }
}

TEST(MessageCodecTest, RejectsTruncatedPayload) {
  const std::array payload{std::byte{1}, std::byte{2}};
  auto bytes = encode_to_vector<ClientMessage>(SendRequest{.payloads = {Payload{}, payload}});
  EXPECT_THAT(std::get<SendRequest>(decode_message<ClientMessage>(bytes).value()).payloads,
              testing::ElementsAre(testing::IsEmpty(), testing::SizeIs(2)));
  bytes.pop_back();
  EXPECT_FALSE(decode_message<ClientMessage>(bytes));
}

TEST(MessageCodecTest, ReplacesUnknownEnumeratorsFromDaemon) {
  const std::vector<std::pair<EventDetail, EventDetail>> cases{
      {Reset{ResetReason{200}}, Reset{ResetReason::closed_by_peer}},
      {OutcomeReport{.outcome = Outcome{200}}, OutcomeReport{.outcome = Outcome::unknown}},
      {OutcomeReport{.outcome = Outcome::refused, .refusal_reason = RefusalReason{200}},
       OutcomeReport{.outcome = Outcome::refused, .refusal_reason = RefusalReason::expired}}};
  for (const auto& [detail, expected_detail] : cases) {
    const auto bytes = encode_to_vector<DaemonMessage>(Event{.detail = detail});
    EXPECT_EQ(std::get<Event>(decode_message<DaemonMessage>(bytes).value()).detail,
              expected_detail);
  }
}

/// A MessageStream whose other end sends the frames of a later release.
class LaterReleaseTest : public testing::Test {
 protected:
  /// Sends the frame `text` and then `message`, and returns how many messages the stream reads.
  template <typename Message>
  int count_messages(const std::string& text, const Message& message) {
    for (const wire::Bytes& frame : {wire::parse_hex(text), encode_to_vector(message)}) {
      const auto length = static_cast<std::uint32_t>(frame.size());
      send(link_.second.socket.get(), &length, sizeof(length), 0);
      send(link_.second.socket.get(), frame.data(), frame.size(), 0);
    }
    int count = 0;
    stream_.read_messages<Message>([&](const auto& /*message*/) { ++count; });
    return count;
  }

  std::pair<LinkDescriptors, LinkDescriptors> link_ = create_link().value();
  MessageStream stream_{std::move(link_.first.socket)};
};

TEST_F(LaterReleaseTest, ClientSkipsUnknownMessageAndEventButNoCriticalField) {
  const DaemonMessage message = SubscriptionReply{};
  EXPECT_EQ(count_messages("7f 0401", message), 1);
  EXPECT_EQ(count_messages("05 0401 0d01 7f", message), 1);
  EXPECT_FALSE(stream_.is_broken());
  EXPECT_EQ(count_messages("01 7e01", message), 0);
  EXPECT_TRUE(stream_.is_broken());
}

TEST_F(LaterReleaseTest, DaemonSkipsUnknownFieldButNoUnknownRequest) {
  const ClientMessage message = RateRequest{};
  EXPECT_EQ(count_messages("02 7c01", message), 2);
  EXPECT_EQ(count_messages("7f", message), 0);
  EXPECT_TRUE(stream_.is_broken());
  EXPECT_EQ(stream_.get_decode_error(),
            (wire::DecodeError{wire::DecodeError::Kind::unknown_type, 127}));
}

}  // namespace
}  // namespace mpdgram::ipc
