#pragma once

#include "base/ring_queue.h"
#include "takeover/drop_counters.h"
#include "takeover/relay/relay_message.h"

namespace mpdgram::takeover {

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
  void expire_receipts(TimePoint now);

  /// Returns false if the worker's queue has `capacity` messages.
  bool post_message(std::size_t worker_index, const RelayMessage& message,
                    std::size_t capacity = kWorkerQueueCapacity);

  // The second leg.
  /// Returns false, and discards `batch`, if it is refused.
  bool send_batch(PeerId peer, const RelayBatch& batch);
  /// Returns true if `message` is accepted.
  bool send_message(PeerId peer, const ControlMessage& message,
                    const SendOptions& options = kControlSendOptions);
  /// Each makes the datagrams of `batch` a gap of their first leg.
  void discard_batch(const RelayBatch& batch, MissCause cause) {
    post_settlement({batch.options.token, batch.size(), Outcome::refused, cause});
  }
  void refuse_batch(PeerId peer, const RelayBatch& batch, RefusalReason reason) {
    settle_refusal(peer, batch.options.token, batch.size(), reason);
  }
  /// Returns true, and passes it on, if `event` is an outcome or a loss hint of relayed datagrams.
  bool handle_feedback(const Event& event);

  /// Returns the drops of both directions of the driver `peer` that it has not been told of.
  [[nodiscard]] DropCounters& get_drops(PeerId peer) { return drops_[peer]; }
  void remove_unknown_peers() {
    std::erase_if(drops_,
                  [this](const auto& entry) { return gateway_.get_peer(entry.first) == nullptr; });
  }

 private:
  /// What the gateway's own applications have done with a relayed datagram.
  enum class LocalOutcome : std::uint8_t { settled, not_delivered, unknown };

  struct HeldReceipt {
    [[nodiscard]] LocalOutcome get_local_outcome() const;

    api::Receipt receipt;
    TimePoint expiry;
    TimePoint removal_time;
    Epoch epoch = 0;
    SequenceNumber sequence = 0;
    PeerId source{};
    LocalOutcome outcome_at_expiry = LocalOutcome::settled;
  };

  [[nodiscard]] bool is_robot(PeerId peer) const {
    const Peer* const identity =
        gateway_.get_peer(peer);  // A stalled worker may name a removed one.
    return identity != nullptr && identity->role == PeerRole::robot;
  }
  void settle_refusal(PeerId peer, SendToken token, std::uint64_t count, RefusalReason reason);
  /// `settlement` concerns the consecutive datagrams from `first`, whose local outcomes are equal.
  void report_range(const HeldReceipt& first, const Settlement& settlement);
  void post_settlement(const Settlement& settlement);

  api::InternalGateway& gateway_;
  WorkerBus& bus_;
  Host& host_;
  RingQueue<HeldReceipt> receipts_;
  SendToken first_token_;       ///< Of `receipts_`.
  SendToken expiry_token_ = 0;  ///< No receipt with a lower token can still expire.
  std::map<PeerId, DropCounters> drops_;
};

}  // namespace mpdgram::takeover
