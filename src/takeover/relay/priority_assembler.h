#pragma once

#include <array>

#include "takeover/relay/batch_assembler.h"

namespace mpdgram::takeover {

/// A BatchAssembler for each priority, because a higher one may pass a batch without ending it.
class PriorityAssembler {
 public:
  PriorityAssembler(Forwarder& forwarder, const BatchAssembler::BatchSink& forward_batch)
      : assemblers_{
            {{forwarder, forward_batch}, {forwarder, forward_batch}, {forwarder, forward_batch}}} {}

  /// First forwards the batches of which no datagram can follow `delivery`.
  void add_datagram(const Delivery& delivery, EncodedMessage message, std::uint16_t subchannel) {
    BatchAssembler& own_assembler = assemblers_[static_cast<std::size_t>(delivery.priority)];
    for (BatchAssembler& assembler : assemblers_) {
      if (&assembler != &own_assembler && assembler.has_channel(delivery.channel)) {
        assembler.flush_batch();
      }
    }
    own_assembler.flush_finished_batch(delivery, subchannel);
    own_assembler.add_datagram(delivery, std::move(message), subchannel);
  }
  void handle_event(const Event& event) {
    for (BatchAssembler& assembler : assemblers_) {
      assembler.handle_event(event);
    }
  }
  /// With kNever, forwards all batches.
  void flush_overdue_batches(TimePoint now) {
    for (BatchAssembler& assembler : assemblers_) {
      assembler.flush_overdue_batch(now);
    }
  }
  /// Likewise.
  void flush_stalled_batches(TimePoint now) {
    for (BatchAssembler& assembler : assemblers_) {
      if (assembler.is_stalled(now)) {
        assembler.flush_overdue_batch(now);
      }
    }
  }

 private:
  std::array<BatchAssembler, kPriorityCount> assemblers_;
};

}  // namespace mpdgram::takeover
