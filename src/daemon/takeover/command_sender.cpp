#include "daemon/takeover/command_sender.h"

#include "daemon/channels/application_port.h"

namespace mpdgram::daemon {

SendResult CommandSender::send_commands(GatewayLink& link, Batch batch, SendOptions options) {
  const ChannelId channel = std::exchange(options.channel, kControlChannel);
  std::vector<EncodedMessage> commands;
  for (const Payload payload : batch) {
    commands.push_back(
        encode_control_message(Command{session_, command_count_++, channel, payload}));
  }
  monitor_.count_offered(Direction::commands, batch.size());
  monitor_.set_command_lifetime(options.lifetime);
  const SendResult result =
      link.endpoint->send_batch(std::vector<Payload>{commands.begin(), commands.end()}, options);
  if (!result) {
    attribute_refusal(result.error().reason, batch.size());
    return refuse_commands(batch, result.error().reason);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    link.command_ids.add_datagram(kOnlyPeer, *result + index, next_send_id_ + index);
  }
  return std::exchange(next_send_id_, next_send_id_ + batch.size());
}

SendResult CommandSender::refuse_commands(Batch batch, RefusalReason reason) {
  return tl::unexpected{
      Refusal{reason, std::exchange(next_send_id_, next_send_id_ + batch.size())}};
}

std::vector<OutcomeReport> CommandSender::translate_outcome(GatewayLink& link,
                                                            const OutcomeReport& report) {
  std::vector<OutcomeReport> reports;
  link.command_ids.resolve_datagrams(kOnlyPeer, report, [&](std::uint64_t index, SendId send_id) {
    reports.push_back(
        {send_id, 1, report.outcome, report.first_sequence + index, report.refusal_reason});
  });
  if (report.outcome == Outcome::refused) {
    attribute_refusal(report.refusal_reason, reports.size());
  }
  return reports;
}

void CommandSender::attribute_refusal(RefusalReason reason, std::size_t count) {
  monitor_.attribute_misses({Direction::commands,
                             to_miss_cause(reason, MissCause::operator_link_full),
                             static_cast<std::uint32_t>(count)});
}

}  // namespace mpdgram::daemon
