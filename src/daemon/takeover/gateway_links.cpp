#include "daemon/takeover/gateway_links.h"

#include <algorithm>

#include <fmt/format.h>

#include "api/socket_endpoints.h"
#include "daemon/common/logging.h"
#include "daemon/ports/port_token.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"
#include "runtime/log/log_config.h"
#include "takeover/lease_policy.h"

namespace mpdgram::daemon {
namespace {

/// Also the time after which a link that failed to open is tried again.
constexpr Duration kLinkUpdateInterval = std::chrono::seconds{1};

/// Returns the configuration of the endpoint for the gateway at `gateway_index` in `config`.
RobotConfig select_gateway(RobotConfig config, std::size_t gateway_index) {
  for (PathConfig& path : config.paths) {
    if (path.via.size() > 1) {
      path.via = {path.via[gateway_index]};
    }
  }
  config.gateways = {config.gateways[gateway_index]};
  return config;
}

std::filesystem::path get_link_directory(const RobotConfig& config, std::size_t gateway_index) {
  return config.state_directory / fmt::format("gateway-{}", gateway_index);
}

/// Each link applies retention to its own log, but an earlier takeover may have had more links.
void delete_expired_segments_of_unused_links(const RobotConfig& config, std::size_t link_count) {
  std::error_code error;
  for (std::size_t index = link_count;
       config.log_retention && exists(get_link_directory(config, index), error); ++index) {
    log::Retention{get_link_directory(config, index) / log::kLogDirectoryName,
                   *config.log_retention, std::make_shared<log::SegmentWriteTimes>()}
        .delete_expired_segments(io::read_host_time(), std::chrono::system_clock::now());
  }
}

}  // namespace

Result<void> GatewayLinks::open_links(const RobotConfig& config) {
  config_ = config;
  store_ = std::make_shared<driver::GatewayStore>(config, /*is_operator=*/true);
  run_ = std::make_shared<log::Run>(config.state_directory,
                                    std::vector{derive_public_key(config.private_key)},
                                    /*is_operator=*/true);
  groups_ = membership::GatewayGroups{config.gateways};
  Result<void> result;
  for (std::size_t index = 0; result && index < config.gateways.size(); ++index) {
    result = add_link(select_gateway(config, index));
  }
  return result.map([&] {
    update_links(io::read_host_time());
    if (config.log_retention) {
      retention_thread_ = io::start_background_thread([config, link_count = links_.size()] {
        delete_expired_segments_of_unused_links(config, link_count);
      });
    }
  });
}

void GatewayLinks::update_links(TimePoint now) {
  const membership::Membership& membership = *store_->get_membership();
  if (applied_revision_ == membership.get_revision() && now < next_update_time_) {
    return;
  }
  applied_revision_ = membership.get_revision();
  next_update_time_ = now + kLinkUpdateInterval;
  for (const GatewayAddress& gateway : std::vector{membership.get_gateways()}) {
    if (membership.get_membership_state(gateway) != membership::MembershipState::retired &&
        needs_link(assign_group(gateway))) {
      add_learned_link(gateway);
    }
  }
  const bool has_reached_listed_gateway = std::ranges::any_of(links_, [](const auto& entry) {
    return entry.second.is_listed && entry.second.state.epoch != 0;
  });
  for (auto& [token, link] : links_) {
    link.is_listed =
        groups_.get_membership_state(link.group, membership) == membership::MembershipState::member;
    // A gateway whose key and address have both changed has two links, which supersede each other.
    const bool is_duplicate = !link.is_listed && has_reached_listed_gateway &&
                              link.state.reset_reason == ResetReason::superseded;
    if (is_duplicate) {
      link.endpoint->close();
    }
  }
}

std::size_t GatewayLinks::assign_group(const GatewayAddress& gateway) {
  return groups_.assign_group(gateway, store_->get_membership()->get_directory());
}

bool GatewayLinks::needs_link(std::size_t group) const {
  return std::ranges::none_of(links_, [&](const auto& entry) {
    const GatewayLink& link = entry.second;
    return link.group == group && !(link.is_listed && link.endpoint->is_closed());
  });
}

void GatewayLinks::add_learned_link(const GatewayAddress& gateway) {
  RobotConfig config = config_;
  config.gateways = {gateway};
  std::erase_if(config.paths, [](const PathConfig& path) { return path.via.size() > 1; });
  if (config.paths.empty()) {
    return;
  }
  if (const auto result = add_link(std::move(config)); !result) {
    log_message(LogLevel::warning, "cannot open a link to the learned gateway {}: {}",
                gateway.address, result.error().message);
  }
}

Result<void> GatewayLinks::add_link(RobotConfig config) {
  config.policy =
      takeover::make_lease_policy(config.policy);  // Both legs of a takeover have precedence.
  const std::size_t gateway_index = links_.size();
  config.state_directory = get_link_directory(config, gateway_index);
  if (!config.capture_file.empty() && gateway_index > 0) {
    config.capture_file += fmt::format(".{}", gateway_index);
  }
  const std::size_t group = assign_group(config.gateways.front());
  const api::MembershipOptions membership{
      store_,
      [this, group](const GatewayAddress& gateway) { return assign_group(gateway) == group; },
      run_};
  return api::open_socket_robot(config, io::Clock{}, membership)
      .and_then([&](std::unique_ptr<api::InternalRobot> endpoint) {
        // A client learns the position of a command in its takeover, not in this connection.
        endpoint->set_transmission_observer(
            [](SendToken token, const DatagramPosition& /*position*/, SendId send_id) {
              return make_logged_send_id(token, send_id);
            });
        return poller_.add_descriptor(endpoint->get_descriptor(), next_token_).map([&] {
          takeover::Link& link = client_.add_link(*endpoint, config.gateways.front().address);
          links_[next_token_++] = {.endpoint = std::move(endpoint),
                                   .link = &link,
                                   .state = {.change_time = io::read_host_time()},
                                   .group = group};
        });
      });
}

}  // namespace mpdgram::daemon
