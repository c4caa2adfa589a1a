#include "core/station/gateway_link.h"

namespace mpdgram::station {
namespace {

using namespace std::chrono_literals;

/// A connection that ends sooner than this defers the next one, so that reconnects cannot spin.
constexpr Duration kMinConnectionDuration = 2s;
constexpr Duration kReconnectDelay = 200ms;
/// Added to four round trips, in which the Ack of a handshake is sent at least three times.
constexpr Duration kOpeningMargin = 250ms;
/// The robots of a draining gateway have normally moved after this time.
constexpr Duration kDrainTime = 1s;
/// Longer than the interval of a robot's statuses to an observer.
constexpr Duration kDrainExtension = 700ms;

}  // namespace

void GatewayLink::set_gateways(TimePoint now, std::span<const robot::KnownGateway> gateways,
                               PeerId first) {
  search_.set_gateways(now, gateways);
  members_ = search_.get_gateways().list_members(std::nullopt);
  if (!has_been_connected()) {
    gateway_ = is_listed() ? members_.front() : first;
  }
  if (search_.get_gateways().list_fallbacks(std::nullopt).empty() && !is_listed()) {
    stop();
  } else if (is_listed() || !has_been_connected()) {
    is_stopped_ = false;
  }
}

std::optional<DropReason> GatewayLink::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                     const wire::PacketView& view) {
  const auto setup = search_.handle_packet(now, packet, view);
  if (!setup) {
    return setup.error();
  }
  if (*setup) {
    search_.stop();
    open_session(now, **setup);
  }
  return std::nullopt;
}

void GatewayLink::open_session(TimePoint now, const endpoint::SessionSetup& setup) {
  if (sessions_.contains(setup.config.transfer.connection_id)) {
    return;
  }
  endpoint::Session& session = sessions_.create_session(now, setup);
  for (const auto& [path_id, path] : paths_) {
    robot::apply_path(now, session, path_id, path);
  }
  if (setup.config.transfer.policy.profile != config_.policy.profile) {
    session.get_connection().set_profile(now, config_.policy.profile);  // Since the Request.
  }
  destination_.connection_id = session.get_id();
  gateway_ = session.get_peer();
  open_time_ = now;
  first_path_ = setup.first_subflow.route.path;
  timeout_ = now + kOpeningMargin + 4 * (now - setup.first_subflow.send_time);
  sessions_.commit_session(now, destination_.connection_id);
}

void GatewayLink::handle_path_change(TimePoint now, PathId path_id) {
  const robot::LocalPath& path = paths_.at(path_id);
  sessions_.modify_session(now, destination_.connection_id, [&](endpoint::Session& session) {
    robot::apply_path(now, session, path_id, path);
  });
  if (path.link_state == robot::LinkState::up) {
    search_.handle_path_change(now);
  }
}

void GatewayLink::update_state(TimePoint now) {
  if (!is_steady()) {
    sessions_.modify_session(now, destination_.connection_id,
                             [&](endpoint::Session& session) { update_session(now, session); });
  }
  if (find_session() != nullptr) {
    return;
  }
  timeout_ = kNever;
  if (!is_stopped_ && !search_.is_active()) {
    if (has_been_connected() && now < open_time_ + kMinConnectionDuration) {
      search_.defer_gateway(now, gateway_, kReconnectDelay);
    }
    search_.start(now, {robot::SearchCause::disconnected});
  }
  if (now >= search_.get_next_timeout()) {
    search_.handle_timeout(now);
  }
}

void GatewayLink::update_session(TimePoint now, endpoint::Session& session) {
  connection::Connection& connection = session.get_connection();
  robot::SuspectPaths& suspect_paths = search_.get_suspect_paths();
  if (session.get_state() == endpoint::SessionState::standby) {
    timeout_ = kNever;
    suspect_paths.clear();
    session.activate(now);
  } else if (session.get_state() == endpoint::SessionState::connected) {
    if (!session.is_reachable() && is_listed() && std::ranges::count(members_, gateway_) == 0) {
      connection.abort(now, ResetReason::gateway_failed);  // It may answer at its listed address.
    } else {
      follow_drain(now, session);
    }
  } else if (now >= timeout_) {
    timeout_ = kNever;
    if (!connection.is_established() && suspect_paths.has_alternative(first_path_, gateway_)) {
      suspect_paths.add_path(first_path_);
      connection.abort(now, ResetReason::closed);
    }
  }
}

void GatewayLink::follow_drain(TimePoint now, endpoint::Session& session) {
  connection::Connection& connection = session.get_connection();
  const SequenceNumber count = connection.get_transfer().get_next_receive_sequence();
  if (const auto& request = connection.get_move_request()) {
    if (request->cause == wire::MoveCause::drain && timeout_ == kNever) {
      timeout_ = now + kDrainTime;
      receive_count_ = count;
    }
    connection.clear_move_request();
  } else if (now >= timeout_) {
    timeout_ = std::exchange(receive_count_, count) != count ? now + kDrainExtension : kNever;
    if (timeout_ == kNever) {
      session.close(now, ResetReason::drained);
    }
  }
}

void GatewayLink::stop() {
  is_stopped_ = true;
  search_.stop();
}

bool GatewayLink::is_steady() const {
  const endpoint::Session* session = find_session();
  return session != nullptr && session->get_state() == endpoint::SessionState::connected &&
         session->is_reachable() && !session->get_connection().get_move_request() &&
         timeout_ == kNever;
}

}  // namespace mpdgram::station
