#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <set>
#include <utility>

#include "mpdgram/client.h"

namespace mpdgram::gstreamer {

/// Passes each datagram to `peer` at once, in virtual time.
class ScriptedClient final : public Client {
 public:
  explicit ScriptedClient(const TimePoint& now) : now_(now) {}

  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    lifetime = options.lifetime;
    EXPECT_LE(batch[0].size(), kMaxMessageSize);
    const SendId send_id = std::exchange(next_send_id, next_send_id + batch.size());
    if (refusal_reason) {
      return tl::unexpected{Refusal{*refusal_reason, send_id}};
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (!is_lossy && !lost_indices.contains(index)) {
        peer->inbox_.emplace_back(batch[index].begin(), batch[index].end());
      }
    }
    batch_size = batch.size();
    return send_id;
  }
  std::optional<Datagram> receive() override {
    if (inbox_.empty()) {
      return std::nullopt;
    }
    payload_ = std::move(inbox_.front());
    inbox_.pop_front();
    return Datagram{.remaining_lifetime = received_lifetime, .payload = payload_};
  }
  std::optional<Event> poll_event() override { return std::exchange(event, std::nullopt); }
  SendRate request_rate_share(PeerId /*peer*/, std::uint64_t max_rate) override {
    return {std::min(rate, max_rate), false};
  }
  Result<PeerId> acquire_lease(std::string_view /*robot_name*/) override { return {}; }
  Result<void> release_lease(std::string_view /*robot_name*/) override { return {}; }
  Result<PeerId> observe_robot(std::string_view /*robot_name*/) override { return {}; }
  Result<void> unobserve_robot(std::string_view /*robot_name*/) override { return {}; }
  Result<void> set_path_priority(std::string_view /*path_name*/, unsigned /*priority*/,
                                 Duration /*lifetime*/) override {
    return {};
  }
  Result<void> set_path_available(std::string_view /*path_name*/, bool /*is_available*/,
                                  Duration /*lifetime*/) override {
    return {};
  }
  Result<void> report_path_queue(std::string_view /*path_name*/,
                                 std::size_t /*queued_bytes*/) override {
    return {};
  }
  [[nodiscard]] TimePoint get_time() const override { return now_; }
  [[nodiscard]] Statistics get_statistics() const override { return {.connections = {{}}}; }

  [[nodiscard]] Result<void> check_attachment() const override { return {}; }
  [[nodiscard]] bool is_gateway_client() const override { return false; }
  [[nodiscard]] std::optional<PeerId> find_peer(std::string_view /*name*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] int get_descriptor() const override { return -1; }
  [[nodiscard]] TimePoint get_next_timeout() const override { return kNever; }
  [[nodiscard]] const Peer* get_peer(PeerId /*peer*/) const override { return nullptr; }
  [[nodiscard]] bool is_closed() const override { return false; }
  void process() override {}
  void close() override {}

  ScriptedClient* peer = nullptr;
  SendId next_send_id = 0;
  std::optional<RefusalReason> refusal_reason;
  bool is_lossy = false;
  std::set<std::size_t> lost_indices;  ///< In each batch.
  std::size_t batch_size = 0;          ///< Of the latest accepted batch.
  Duration lifetime{};                 ///< Of the latest send.
  Duration received_lifetime{};
  std::optional<Event> event;
  std::uint64_t rate = 10'000'000;

 private:
  const TimePoint& now_;
  std::deque<std::vector<std::byte>> inbox_;
  std::vector<std::byte> payload_;
};

}  // namespace mpdgram::gstreamer
