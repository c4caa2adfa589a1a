#pragma once

#include <map>

#include "api/internal_endpoint.h"
#include "takeover/host.h"
#include "takeover/relay/relay_message.h"

namespace mpdgram::takeover {

/// Returns true if a Forwarder has issued `token`.
[[nodiscard]] constexpr bool is_relay_token(SendToken token) {
  return token >= kFirstTakeoverToken;
}

/// Passes datagrams from the worker that received them to the one that sends them on, and their
/// outcomes back. A relayed datagram is thus delivered on its first leg only once it is delivered
/// on its second. Its send token on the second leg names the worker and the receipt of the first.
class Forwarder {
 public:
  Forwarder(api::InternalGateway& gateway, WorkerBus& bus, Host& host);
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder() { expire_receipts(kNever); }

  [[nodiscard]] TimePoint get_time() const { return gateway_.get_time(); }

  // The first leg.
  /// Keeps each receipt until its Settlement, and returns the first of their consecutive tokens.
  [[nodiscard]] SendToken hold_receipts(std::span<const Delivery> deliveries);
  void handle_settlement(const Settlement& settlement);
  /// Tells the datagrams' source.
  void handle_loss(const LossNotice& notice);
  void expire_receipts(TimePoint now);

  /// Returns false if the worker's queue has `capacity` messages.
  bool post_message(std::size_t worker_index, const RelayMessage& message,
                    std::size_t capacity = kWorkerQueueCapacity);

  // The second leg.
  /// Returns the reason if `batch` is refused, which leaves its receipts unsettled.
  [[nodiscard]] std::optional<RefusalReason> send_batch(PeerId peer, const RelayBatch& batch);
  /// Returns true if `message` is accepted.
  bool send_message(PeerId peer, const ControlMessage& message,
                    const SendOptions& options = kControlSendOptions);
  /// Makes the datagrams of `batch` a gap of their first leg.
  void discard_batch(const RelayBatch& batch);
  /// Passes on the outcome or loss hint in `event`, if it concerns relayed datagrams. Returns the
  /// report if they were refused.
  const OutcomeReport* handle_feedback(const Event& event);

 private:
  /// What the gateway's own applications have done with a relayed datagram.
  enum class LocalOutcome : std::uint8_t { settled, not_delivered, unknown };

  struct HeldReceipt {
    [[nodiscard]] LocalOutcome get_local_outcome() const;

    api::Receipt receipt;
    TimePoint expiry;
    PeerId source{};
    Epoch epoch = 0;
    SequenceNumber sequence = 0;
    LocalOutcome outcome_at_expiry = LocalOutcome::settled;
  };

  [[nodiscard]] auto find_receipts(SendToken first_token, std::uint64_t count) {
    return std::pair{held_receipts_.lower_bound(first_token),
                     held_receipts_.lower_bound(first_token + count)};
  }
  /// Logs where the operator's log has those of `receipts` that `settlement` concerns.
  void record_relayed_ranges(const std::map<SendToken, HeldReceipt>& receipts,
                             const Settlement& settlement);
  void post_settlement(const Settlement& settlement);

  api::InternalGateway& gateway_;
  WorkerBus& bus_;
  Host& host_;
  std::map<SendToken, HeldReceipt> held_receipts_;
  /// The empty receipts of datagrams that were settled as unknown before their Settlement.
  std::map<SendToken, HeldReceipt> expired_receipts_;
  SendToken next_token_;
};

}  // namespace mpdgram::takeover
