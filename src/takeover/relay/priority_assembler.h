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

  void add_datagram(const Delivery& delivery, EncodedMessage message,
                    std::uint16_t subchannel = 0) {
    flush_finished_batches(delivery, subchannel);
    get_assembler(delivery.priority).add_datagram(delivery, std::move(message), subchannel);
  }
  /// Forwards the batches of which no datagram can follow `delivery`.
  void flush_finished_batches(const Delivery& delivery, std::uint16_t subchannel = 0) {
    BatchAssembler& own_assembler = get_assembler(delivery.priority);
    for (BatchAssembler& assembler : assemblers_) {
      if (&assembler != &own_assembler && assembler.has_channel(delivery.channel)) {
        assembler.flush_batch();
      }
    }
    own_assembler.flush_finished_batch(delivery, subchannel);
  }
  void handle_event(const Event& event) {
    for (BatchAssembler& assembler : assemblers_) {
      assembler.handle_event(event);
    }
  }
  [[nodiscard]] bool has_batch_of(const Delivery& delivery) const {
    return assemblers_[static_cast<std::size_t>(delivery.priority)].has_batch_of(delivery);
  }
  void flush_batch(Priority priority) { get_assembler(priority).flush_batch(); }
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
  [[nodiscard]] BatchAssembler& get_assembler(Priority priority) {
    return assemblers_[static_cast<std::size_t>(priority)];
  }

  std::array<BatchAssembler, kPriorityCount> assemblers_;
};

}  // namespace mpdgram::takeover
