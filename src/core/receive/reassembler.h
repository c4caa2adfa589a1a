#pragma once

#include <map>
#include <set>

#include "base/payload_pool.h"
#include "core/wire/transfer_options.h"
#include "mpdgram/statistics.h"

namespace mpdgram::receive {

/// Joins the fragments of one connection's messages, which may arrive in any order. A fragment
/// costs the time and memory of one packet, whatever size it declares for its message.
class Reassembler {
 public:
  /// The most memory of one connection's messages, complete or not, that wait for delivery or a
  /// gap.
  static constexpr std::size_t kCapacity = 3 * kMaxBatchBytes;
  /// The same for all connections of an endpoint. A connection may also hold no more than remains
  /// free of this, so the largest holders are refused first and always leave space for the others.
  static constexpr std::size_t kEndpointCapacity = std::size_t{256} << 20U;
  /// The memory of one fragment, with its index entries.
  static constexpr std::size_t kFragmentCost = 2048;

  struct Progress {
    /// Known once the last fragment has arrived.
    std::optional<SequenceNumber> sequence;
    /// The message, if this fragment has completed it.
    PayloadPool::Handle payload;
    /// Why the message can never be delivered.
    std::optional<DropReason> drop_reason;
  };

  /// `endpoint_size` counts the memory of all reassemblers of the endpoint.
  Reassembler(PayloadPool& pool, std::size_t& endpoint_size)
      : pool_(pool), endpoint_size_(endpoint_size) {}
  Reassembler(const Reassembler&) = delete;
  Reassembler& operator=(const Reassembler&) = delete;
  ~Reassembler() { endpoint_size_ -= size_; }

  /// `sequence` is set if `payload` is the last fragment. An incomplete message ends at `deadline`.
  [[nodiscard]] Progress add_fragment(const wire::Fragment& fragment, Payload payload,
                                      std::optional<SequenceNumber> sequence, TimePoint deadline);
  /// Frees the messages before `end`, which were delivered or have become gaps.
  void discard_before(SequenceNumber end) {
    while (!by_sequence_.empty() && by_sequence_.begin()->first < end) {
      discard_message(by_sequence_.begin()->second);
    }
  }
  /// Frees the incomplete messages with a deadline before `now`.
  void discard_expired(TimePoint now);

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  void prefetch_state() const { prefetch_object(messages_); }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return by_deadline_.empty() ? kNever : by_deadline_.begin()->first + Duration{1};
  }

 private:
  using MessageNumber = std::uint32_t;

  struct Message {
    std::size_t size = 0;
    std::size_t missing_size = 0;
    TimePoint deadline;
    std::size_t memory_size = 0;
    std::optional<SequenceNumber> sequence;
    std::optional<DropReason> drop_reason;
    std::map<std::size_t, PayloadPool::Handle> fragments;  ///< By offset.
  };

  [[nodiscard]] bool has_space() const;
  [[nodiscard]] std::optional<DropReason> store_fragment(Message& message,
                                                         const wire::Fragment& fragment,
                                                         Payload payload);
  [[nodiscard]] PayloadPool::Handle join_fragments(Message& message);
  void set_memory_size(Message& message, std::size_t size);
  void discard_message(MessageNumber number);

  std::map<MessageNumber, Message> messages_;
  std::set<std::pair<SequenceNumber, MessageNumber>> by_sequence_;
  std::set<std::pair<TimePoint, MessageNumber>> by_deadline_;  ///< The incomplete messages.
  PayloadPool& pool_;
  std::size_t& endpoint_size_;
  std::size_t size_ = 0;
};

}  // namespace mpdgram::receive
