#pragma once

#include <map>

#include <boost/container/flat_map.hpp>

#include "base/payload_pool.h"
#include "core/wire/transfer_options.h"
#include "mpdgram/statistics.h"

namespace mpdgram::receive {

/// Joins the fragments of one connection's messages, which may arrive in any order.
class Reassembler {
 public:
  /// The most bytes of messages, complete or not, that wait for their delivery or gap.
  static constexpr std::size_t kCapacity = 2 * kMaxBatchBytes;

  explicit Reassembler(PayloadPool& pool) : pool_(pool) {}

  /// Returns the message `sequence` if `payload` completes it, null if bytes are still missing, or
  /// why the message cannot be delivered.
  [[nodiscard]] Result<PayloadPool::Handle, DropReason> add_fragment(SequenceNumber sequence,
                                                                     const wire::Fragment& fragment,
                                                                     Payload payload);
  /// Forgets the messages before `end`, which were delivered or have become gaps.
  void discard_before(SequenceNumber end);

 private:
  struct Message {
    /// Marks the bytes from `begin` to `end` as received. Returns false if any of them already is.
    [[nodiscard]] bool add_range(std::uint32_t begin, std::uint32_t end);

    std::size_t size = 0;
    std::size_t missing_size = 0;
    PayloadPool::Handle payload;
    boost::container::flat_map<std::uint32_t, std::uint32_t> range_begins;  ///< Keyed by the end.
  };

  PayloadPool& pool_;
  std::map<SequenceNumber, Message> messages_;
  std::size_t total_size_ = 0;
};

}  // namespace mpdgram::receive
