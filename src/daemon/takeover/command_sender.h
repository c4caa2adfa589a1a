#pragma once

#include <vector>

#include "daemon/takeover/gateway_links.h"
#include "daemon/takeover/health_monitor.h"

namespace mpdgram::daemon {

/// Sends an operator's commands on any link, and numbers them with one SendId counter.
class CommandSender {
 public:
  CommandSender(SessionId session, HealthMonitor& monitor) : session_(session), monitor_(monitor) {}

  [[nodiscard]] SendResult send_commands(GatewayLink& link, Batch batch, SendOptions options);
  /// Numbers a batch that is offered to no link.
  [[nodiscard]] SendResult refuse_commands(Batch batch, RefusalReason reason);
  /// Returns the reports for the commands in `report`, with the identifiers of send_commands.
  [[nodiscard]] std::vector<OutcomeReport> translate_outcome(GatewayLink& link,
                                                             const OutcomeReport& report);

  /// Returns how many commands were offered to links, whether or not they were accepted.
  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }

 private:
  void attribute_refusal(RefusalReason reason, std::size_t count);

  SessionId session_;
  HealthMonitor& monitor_;
  SendId next_send_id_ = 0;
  std::uint64_t command_count_ = 0;
};

}  // namespace mpdgram::daemon
