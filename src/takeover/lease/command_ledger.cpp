#include "takeover/lease/command_ledger.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// More than a connection carries in kMaxLifetime.
constexpr std::size_t kMaxSettledNumberCount = 65536;

}  // namespace

bool CommandLedger::add_command(const Command& command) {
  std::uint64_t& latest_number =
      latest_numbers_[get_command_subchannel(command.channel, command.subchannel)];
  if (command.number < latest_number) {
    return false;
  }
  latest_number = command.number;
  if (arrived_count_) {
    ++*arrived_count_;
  }
  if (!settled_count_) {  // Earlier commands may have been sent after the previous process ended.
    settled_count_ = command.number;
    has_loss_ = command.number > 0;
  }
  if (command.predecessor_end > 0 && settle_command(command.predecessor_end - 1)) {
    has_loss_ = true;
    reported_count_ = std::max(reported_count_, command.predecessor_end);
  }
  settle_command(command.number);
  expire_commands(settled_numbers_.size() > kMaxSettledNumberCount ? *settled_numbers_.begin() : 0);
  return true;
}

void CommandLedger::handle_request(const LeaseRequest& request) {
  arrived_count_ = arrived_count_.value_or(request.command_count);
  missed_count_ = request.command_count - std::min(request.command_count, *arrived_count_);
  settled_count_ = settled_count_.value_or(request.state.expired_command_count);
  expire_commands(request.state.expired_command_count);
}

bool CommandLedger::settle_command(std::uint64_t number) {
  return number >= settled_count_ && settled_numbers_.insert(number).second;
}

void CommandLedger::expire_commands(std::uint64_t command_count) {
  std::uint64_t& settled_count = *settled_count_;
  const auto skip_to = [&](std::uint64_t end) {
    has_loss_ = has_loss_ || end > std::max(settled_count, reported_count_);
    settled_count = std::max(settled_count, end);
  };
  while (!settled_numbers_.empty() &&
         *settled_numbers_.begin() <= std::max(settled_count, command_count)) {
    skip_to(settled_numbers_.extract(settled_numbers_.begin()).value());
    ++settled_count;
  }
  skip_to(command_count);
}

}  // namespace mpdgram::takeover
