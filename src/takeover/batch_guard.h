#pragma once

#include <array>
#include <map>
#include <optional>
#include <utility>

#include "takeover/control_message.h"
#include "takeover/host.h"

namespace mpdgram::takeover {

/// Follows the batches that the applications of a robot or an operator receive. No datagram of its
/// priority may come inside a batch, but a gateway that has forwarded it in parts cannot ensure
/// that. The rest of such a batch is dropped.
///
/// A Delivery has the application's channel and batch flags.
class BatchGuard {
 public:
  /// Returns true if another datagram of its priority has followed a part of `delivery`'s batch.
  [[nodiscard]] bool is_interrupted(const Delivery& delivery, std::uint16_t subchannel = 0) const {
    return !delivery.starts_batch && get_level(delivery.priority)
                                         .interrupted_deadlines.contains(
                                             get_command_subchannel(delivery.channel, subchannel));
  }
  /// Returns true if a datagram with `priority` on `channel` would interrupt a batch.
  [[nodiscard]] bool would_interrupt(Priority priority, ChannelId channel) const {
    const auto& batch = get_level(priority).open_batch;
    return batch && batch->key != get_command_subchannel(channel);
  }

  /// Notes that the applications get `delivery`.
  void record_delivery(const Delivery& delivery, std::uint16_t subchannel = 0) {
    Level& level = levels_[static_cast<std::size_t>(delivery.priority)];
    const std::uint16_t key = get_command_subchannel(delivery.channel, subchannel);
    level.interrupt_batch();
    level.interrupted_deadlines.erase(key);
    level.open_batch =
        delivery.ends_batch ? std::nullopt : std::optional{OpenBatch{key, delivery.deadline}};
  }
  /// Ends the batches whose deadlines have passed. Each part of a batch has its own bound of the
  /// deadline, so a later one may still arrive, and is dropped.
  void expire_batches(TimePoint now) {
    for (Level& level : levels_) {
      std::erase_if(level.interrupted_deadlines,
                    [now](const auto& entry) { return entry.second + kMaxLifetime < now; });
      if (level.open_batch && level.open_batch->deadline < now) {
        level.interrupt_batch();
      }
    }
  }

 private:
  struct OpenBatch {
    std::uint16_t key = 0;  ///< By get_command_subchannel.
    TimePoint deadline;
  };
  /// The batches of one priority whose ends have not been delivered.
  struct Level {
    void interrupt_batch() {
      if (const auto batch = std::exchange(open_batch, std::nullopt)) {
        interrupted_deadlines[batch->key] = batch->deadline;
      }
    }

    std::optional<OpenBatch> open_batch;
    std::map<std::uint16_t, TimePoint> interrupted_deadlines;  ///< By key.
  };

  [[nodiscard]] const Level& get_level(Priority priority) const {
    return levels_[static_cast<std::size_t>(priority)];
  }

  std::array<Level, kPriorityCount> levels_;
};

}  // namespace mpdgram::takeover
