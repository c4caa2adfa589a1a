#include "takeover/lease/command_recorder.h"

#include "base/command_range.h"

namespace mpdgram::takeover {
namespace {

/// More than a connection carries in kMaxLifetime.
constexpr std::size_t kMaxArrivedNumberCount = 65536;

}  // namespace

bool CommandRecorder::track_lease_id(LeaseId lease_id, bool is_holder) {
  if (is_holder && lease_id_ != lease_id) {
    lease_id_ = lease_id;
    recorded_count_.reset();
    arrived_numbers_.clear();
  }
  return lease_id_ == lease_id;
}

void CommandRecorder::handle_command(const Command& command, const api::Receipt& receipt,
                                     bool is_admitted) {
  if (!track_lease_id(command.lease_id, is_admitted)) {
    return;
  }
  arrived_numbers_.insert(command.number);
  if (arrived_numbers_.size() > kMaxArrivedNumberCount) {
    const std::uint64_t number = arrived_numbers_.extract(arrived_numbers_.begin()).value();
    recorded_count_ = recorded_count_ ? std::max(*recorded_count_, number + 1) : recorded_count_;
  }
  const SequenceNumber sequence = get_command_sequence(command.lease_id, command.number);
  receipt.set_observer([&robot = robot_, sequence](Disposition disposition) {
    if (disposition != Disposition::unknown && disposition != Disposition::relayed) {
      robot.record_event(std::nullopt,
                         encode_settled_commands({get_range_kind(disposition), sequence, 1}));
    }
  });
}

void CommandRecorder::handle_request(const LeaseRequest& request, bool is_holder) {
  // Only a request that names this process is newer than every command that the previous one got.
  if (!track_lease_id(request.lease_id, is_holder) ||
      (!recorded_count_ && request.instance != instance_)) {
    return;
  }
  std::uint64_t& recorded_count =
      recorded_count_.emplace(recorded_count_.value_or(request.command_count));
  const auto record_gap = [&](std::uint64_t end) {
    if (recorded_count < end) {
      robot_.record_event(
          std::nullopt, encode_settled_commands(
                            {RangeKind::gap, get_command_sequence(request.lease_id, recorded_count),
                             end - recorded_count}));
      recorded_count = end;
    }
  };
  const bool is_released = request.action == LeaseAction::release && !is_holder;
  const std::uint64_t expired_count =
      is_released ? request.command_count : request.state.expired_command_count;
  while (!arrived_numbers_.empty() && *arrived_numbers_.begin() < expired_count) {
    const std::uint64_t number = arrived_numbers_.extract(arrived_numbers_.begin()).value();
    record_gap(number);
    recorded_count = std::max(recorded_count, number + 1);
  }
  record_gap(expired_count);
}

}  // namespace mpdgram::takeover
