#include "takeover/operator/uplink_writer.h"

#include "base/command_range.h"

namespace mpdgram::takeover {

void UplinkWriter::write_connected(Epoch epoch) {
  latest_epoch_ = epoch;
  is_connected_ = is_reachable_ = true;
  next_sequence_ = 0;
  write_event(Connected{});
}

void UplinkWriter::write_reset(const Reset& reset, const Link* link) {
  for (const OutcomeReport& report : commands_.abandon_commands(link)) {
    write_event(report, link);
  }
  write_event(reset);
  is_connected_ = false;
}

void UplinkWriter::write_delivery(Delivery delivery) {
  delivery.epoch = latest_epoch_;
  delivery.sequence = next_sequence_;
  next_sequence_ += 1;
  host_.write_delivery(delivery, robot_name_);
}

void UplinkWriter::write_gap(std::uint64_t count) {
  write_event(Gap{std::exchange(next_sequence_, next_sequence_ + count), count});
}

void UplinkWriter::write_event(const EventDetail& detail, const Link* link) {
  if (const auto* report = std::get_if<OutcomeReport>(&detail);
      report != nullptr && report->outcome == Outcome::unknown && link != nullptr) {
    link->endpoint.record_event(encode_command_range(
        {get_epoch(), report->first_sequence, report->first_send_id, report->count,
         host_.get_logged_send_id(report->first_token, report->first_send_id)}));
  }
  host_.write_event({PeerId{}, get_epoch(), detail}, robot_name_);
}

void UplinkWriter::set_reachability(bool is_reachable) {
  if (is_connected_ && std::exchange(is_reachable_, is_reachable) != is_reachable) {
    write_event(Reachability{is_reachable});
  }
}

void UplinkWriter::record_pending_commands(const Link& link) {
  const PendingCommands commands = commands_.get_pending_commands(get_epoch());
  // The first record needs a connection, which names the operator.
  if ((link.is_connected || recorded_commands_) &&
      std::exchange(recorded_commands_, commands) != commands) {
    link.endpoint.record_event(encode_pending_commands(commands));
  }
}

}  // namespace mpdgram::takeover
