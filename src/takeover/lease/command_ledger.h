#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Finds the lost commands of one session from their numbers, wherever they were lost.
///
/// A command is settled once it has arrived, a later one of its subchannel has, or a request says
/// that its deadline has passed.
class CommandLedger {
 public:
  /// Returns false if a later command of the subchannel has arrived, through another gateway.
  [[nodiscard]] bool add_command(const Command& command);
  void handle_request(const LeaseRequest& request);

  /// Returns true if a loss was found since the previous call.
  [[nodiscard]] bool take_loss() { return std::exchange(has_loss_, false); }
  /// Returns true if none of the first `command_count` commands can still arrive.
  [[nodiscard]] bool has_settled(std::uint64_t command_count) const {
    return settled_count_ >= command_count;
  }
  /// See LeaseStatus::missed_command_count. It includes commands that a request has overtaken.
  [[nodiscard]] std::uint64_t get_missed_count() const { return missed_count_; }

 private:
  /// Returns false if command `number` was settled before.
  bool settle_command(std::uint64_t number);
  void expire_commands(std::uint64_t command_count);

  /// All commands with lower numbers are settled. Nothing before the session's first message.
  std::optional<std::uint64_t> settled_count_;
  std::set<std::uint64_t> settled_numbers_;  ///< Those above `settled_count_`.
  /// The latest reported loss stands for the missing commands with lower numbers.
  std::uint64_t reported_count_ = 0;
  bool has_loss_ = false;
  /// The commands that have arrived, or that preceded the first request to this process.
  std::optional<std::uint64_t> arrived_count_;
  std::uint64_t missed_count_ = 0;
  std::map<std::uint16_t, std::uint64_t> latest_numbers_;  ///< By get_command_subchannel.
};

}  // namespace mpdgram::takeover
