#pragma once

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include <absl/container/btree_map.h>

#include "api/internal_endpoint.h"
#include "daemon/channels/channel_counters.h"
#include "daemon/channels/delivery.h"
#include "daemon/common/mailbox.h"
#include "daemon/takeover/control_message.h"
#include "daemon/takeover/send_map.h"

namespace mpdgram::daemon {

/// Refers to a Receipt from another thread.
struct ReceiptId {
  std::size_t worker_index = 0;
  std::uint64_t number = 0;
};

/// Control messages that a leg sends together or not at all.
struct RelayBatch {
  std::vector<EncodedMessage> messages;
  SendOptions options = kControlSendOptions;
  /// If the messages carry application datagrams, the first of their consecutive receipts.
  std::optional<ReceiptId> first_receipt;
};

/// One connection of an operator.
struct OperatorRoute {
  std::size_t worker_index = 0;
  PeerId peer{};
  Epoch epoch = 0;
};

struct ToRobotLeg {
  OperatorRoute route;
  std::string operator_name;
  RelayBatch batch;
};

struct ToOperatorLeg {
  OperatorRoute route;
  std::size_t robot_worker_index = 0;
  RelayBatch batch;
};

/// The second leg's outcome of a relayed datagram.
struct Settlement {
  std::uint64_t receipt_number = 0;
  Outcome outcome = Outcome::unknown;
};

/// A relayed datagram was probably lost on the second leg.
struct LossNotice {
  std::uint64_t receipt_number = 0;
};

using RelayMessage = std::variant<ToRobotLeg, ToOperatorLeg, Settlement, LossNotice>;
/// One mailbox per worker.
using RelayMailboxes = std::vector<std::unique_ptr<Mailbox<RelayMessage>>>;

/// Passes datagrams from the worker that received them to the one that sends them on, and their
/// outcomes back. A relayed datagram is thus delivered on its first leg only once it is delivered
/// on its second.
class RelayExchange {
 public:
  RelayExchange(api::InternalGateway& gateway, const RelayMailboxes& mailboxes,
                std::size_t worker_index, ChannelCounters& counters)
      : gateway_(gateway),
        mailboxes_(mailboxes),
        worker_index_(worker_index),
        counters_(counters) {}
  RelayExchange(const RelayExchange&) = delete;
  RelayExchange& operator=(const RelayExchange&) = delete;
  ~RelayExchange() { expire_receipts(kNever); }

  /// Returns false if the worker's mailbox is full.
  bool post_message(std::size_t worker_index, const RelayMessage& message);
  /// Discards `batch` if the mailbox is full.
  void post_to_operator(const OperatorRoute& route, const RelayBatch& batch);
  void post_to_operator(const OperatorRoute& route, const ControlMessage& message) {
    post_to_operator(route, RelayBatch{{encode_control_message(message)}});
  }
  [[nodiscard]] std::span<const RelayMessage> take_messages() {
    return mailboxes_[worker_index_]->take_messages();
  }

  /// Keeps each receipt until its Settlement, and returns the first of their consecutive numbers.
  ReceiptId hold_receipts(std::span<const Delivery> deliveries);
  void settle_receipt(const Settlement& settlement);
  void expire_receipts(TimePoint now);
  void record_loss(const LossNotice& notice);
  /// Tells the sources of the datagrams that were refused or lost since the last call.
  void flush_losses();

  /// Returns the reason if `batch` is refused, which leaves its receipts unsettled.
  std::optional<RefusalReason> send_batch(PeerId peer, const RelayBatch& batch);
  /// Returns true if `message` is accepted.
  bool send_message(PeerId peer, const ControlMessage& message,
                    const SendOptions& options = kControlSendOptions);
  /// Makes the datagrams of `batch` a gap of their first leg.
  void discard_batch(const RelayBatch& batch);
  /// Returns how many of the datagrams in `report` were relayed.
  std::uint32_t handle_outcome(PeerId peer, const OutcomeReport& report);
  void handle_loss_hint(PeerId peer, const LossHint& hint);

  [[nodiscard]] api::InternalGateway& get_gateway() const { return gateway_; }
  [[nodiscard]] std::size_t get_worker_index() const { return worker_index_; }
  [[nodiscard]] std::size_t get_worker_count() const { return mailboxes_.size(); }
  [[nodiscard]] ChannelCounters& get_counters() { return counters_; }

 private:
  struct HeldReceipt {
    Receipt receipt;
    TimePoint expiry;
    PeerId source{};
    Epoch epoch = 0;
    SequenceNumber sequence = 0;
  };

  void report_outcome(const ReceiptId& id, Outcome outcome);

  api::InternalGateway& gateway_;
  const RelayMailboxes& mailboxes_;
  std::size_t worker_index_;
  ChannelCounters& counters_;
  absl::btree_map<std::uint64_t, HeldReceipt> held_receipts_;
  std::uint64_t next_receipt_number_ = 0;
  SendMap<ReceiptId> sent_datagrams_;
  PeerId loss_source_{};
  RelayedLoss loss_;  ///< The consecutive losses that `loss_source_` has not been told.
};

}  // namespace mpdgram::daemon
