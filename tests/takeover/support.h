#pragma once

#include <map>

#include "base/channel_set.h"
#include "daemon/support.h"
#include "takeover/control_message.h"
#include "takeover/host.h"

namespace mpdgram::takeover {

using namespace std::chrono_literals;
using daemon::get_error;
using daemon::kStart;
using daemon::to_payload;
using daemon::to_text;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Returns the decoded `bytes` if they are a `Message`.
template <typename Message>
std::optional<Message> decode_message_as(Payload bytes) {
  const auto message = decode_control_message(bytes);
  const Message* const match = message ? std::get_if<Message>(&*message) : nullptr;
  return match != nullptr ? std::optional{*match} : std::nullopt;
}

/// Returns the datagram that a robot sends for `payload`.
inline EncodedMessage prepend_stream_header(const StreamHeader& header, Payload payload) {
  BatchBuffer batch;
  append_stream_datagram(header, payload, batch);
  return {batch.get_payloads()[0].begin(), batch.get_payloads()[0].end()};
}

class FakeHost final : public Host {
 public:
  [[nodiscard]] bool resumes_expired_lease() const override { return resumes_lease; }
  [[nodiscard]] ChannelSet get_read_channels(PeerId /*peer*/) const override {
    return read_channels;
  }
  [[nodiscard]] std::uint64_t get_reader_version() const override { return reader_version; }
  void write_delivery(const Delivery& delivery, std::string_view /*sender_name*/) override {
    deliveries.push_back(to_text(delivery.payload));
    positions.emplace_back(delivery.epoch, delivery.sequence);
  }
  void write_event(const Event& event, std::string_view /*peer_name*/) override {
    events.push_back(event);
  }
  void count_drops(HostDropReason reason, std::uint64_t count) override {
    drop_counts[reason] += count;
  }
  void write_log(LogLevel /*level*/, const LogStatement& statement,
                 fmt::format_args arguments) override {
    log += fmt::vformat(statement.format, arguments) + "\n";
  }

  ChannelSet read_channels;
  std::uint64_t reader_version = 0;
  bool resumes_lease = true;
  std::vector<std::string> deliveries;
  std::vector<std::pair<Epoch, SequenceNumber>> positions;  ///< Of `deliveries`.
  std::vector<Event> events;
  std::map<HostDropReason, std::uint64_t> drop_counts;
  std::string log;
};

}  // namespace mpdgram::takeover
