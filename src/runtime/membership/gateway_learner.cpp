#include "runtime/membership/gateway_learner.h"

#include <algorithm>

#include "runtime/log/diagnostics.h"
#include "runtime/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

using robot::MembershipState;

/// Bounds the memory that lists can take. A restart reclaims the PeerIds of forgotten gateways.
constexpr std::size_t kMaxPeerCount = 8 * kMaxGatewayListSize;

}  // namespace

GatewayLearner::GatewayLearner(robot::RobotCore& core,
                               std::vector<GatewayAddress> configured_gateways,
                               MembershipOptions options)
    : core_(core), options_(std::move(options)), gateways_(std::move(configured_gateways)) {}

bool GatewayLearner::update_gateways(TimePoint now) {
  const auto list_text = core_.poll_gateway_list();
  const auto current_gateway = core_.get_current_gateway();
  if (std::exchange(current_gateway_, current_gateway) != current_gateway || list_text) {
    update_store(list_text);
  } else if (applied_revision_ == get_store().get_revision()) {
    return false;
  }
  applied_revision_ = get_store().get_revision();
  const GatewayDirectory& directory = get_store().get_directory();
  const std::size_t previous_count = gateways_.size();
  for (const GatewayAddress& gateway : directory.list_gateways()) {
    if (gateways_.size() < kMaxPeerCount && std::ranges::count(gateways_, gateway) == 0 &&
        options_.is_in_scope(gateway)) {
      gateways_.push_back(gateway);
    }
  }
  core_.set_gateways(now, make_table());
  core_.set_gateway_list_version(directory.get_version());
  return gateways_.size() > previous_count;
}

void GatewayLearner::update_store(const std::optional<std::string>& list_text) {
  GatewayDirectory directory = get_store().get_directory();
  if (list_text) {
    if (const auto list = parse_gateway_list(*list_text, "the received gateway list")) {
      directory.adopt_list(*list);
    } else {
      log::report_diagnostic(log::Severity::warning, list.error().message);
    }
  }
  if (directory.get_version() != get_store().get_directory().get_version()) {
    log::report_diagnostic(
        log::Severity::info,
        "learned version " + std::to_string(directory.get_version()) + " of the gateway list");
  }
  if (current_gateway_) {
    directory.record_connection(gateways_[static_cast<std::size_t>(*current_gateway_)]);
  }
  options_.store->set_directory(std::move(directory));
}

std::vector<robot::KnownGateway> GatewayLearner::make_table() const {
  std::vector<robot::KnownGateway> table;
  table.reserve(gateways_.size());
  for (const GatewayAddress& gateway : gateways_) {
    table.push_back({{gateway.address, gateway.public_key},
                     get_store().get_directory().get_membership_state(gateway)});
  }
  if (!current_gateway_) {
    return table;
  }
  // A member may be the current gateway under a new key or address. The connection then represents
  // it, because a second one would be no standby, and would supersede the first.
  const auto current_index = static_cast<std::size_t>(*current_gateway_);
  for (std::size_t index = 0; index < table.size(); ++index) {
    if (table[current_index].membership_state == MembershipState::fallback &&
        table[index].membership_state == MembershipState::member &&
        find_same_gateway({&gateways_[index], 1}, gateways_[current_index])) {
      std::swap(table[index].membership_state, table[current_index].membership_state);
    }
  }
  return table;
}

std::vector<paths::PathSelector> GatewayLearner::extend_selectors(
    std::vector<paths::PathSelector> selectors) const {
  for (paths::PathSelector& selector : selectors) {
    std::vector<std::string>& destinations = selector.destinations;
    const std::vector<std::string>& relays = selector.config.via;
    while (destinations.size() < gateways_.size()) {
      const GatewayAddress& gateway = gateways_[destinations.size()];
      if (relays.size() <= 1) {
        destinations.push_back(relays.empty() ? gateway.address : relays.front());
      } else {
        const auto index =
            find_same_gateway(std::span{gateways_}.first(destinations.size()), gateway);
        destinations.push_back(index ? destinations[*index] : "");
      }
    }
  }
  return selectors;
}

}  // namespace mpdgram::membership
