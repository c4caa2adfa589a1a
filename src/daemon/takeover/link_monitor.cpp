#include "daemon/takeover/link_monitor.h"

namespace mpdgram::daemon {

void LinkMonitor::add_new_links() {
  states_.resize(station_.get_link_count(), {.change_time = station_.get_time()});
}

void LinkMonitor::handle_event(const Event& event) {
  add_new_links();
  const LinkId link = station_.get_link_id(event.peer);
  ConnectionSnapshot& state = states_[static_cast<std::size_t>(link)];
  if (std::holds_alternative<Rejected>(event.detail)) {
    state.grant_error = station_.get_link_status(link).grant_error;
  }
  state.handle_event(event, station_.get_peer(event.peer)->name);
  arrivals_.handle_event(event);
}

Snapshot LinkMonitor::make_snapshot(TimePoint now) {
  add_new_links();
  Snapshot snapshot{.time = now, .totals = station_.get_statistics(), .arrivals = arrivals_};
  std::vector<Statistics> parts(
      states_.size(), {.unconnected_paths = std::exchange(snapshot.totals.unconnected_paths, {})});
  for (ConnectionStatistics& connection : std::exchange(snapshot.totals.connections, {})) {
    parts[static_cast<std::size_t>(station_.get_link_id(connection.peer))].connections.push_back(
        std::move(connection));
  }
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const PeerId gateway = station_.get_link_status(static_cast<LinkId>(index)).gateway;
    snapshot.peers.push_back(
        extract_gateway_snapshot(parts[index], station_.get_peer(gateway)->name, states_[index]));
  }
  return snapshot;
}

bool LinkMonitor::is_removed(LinkId link) const {
  return !station_.get_link_status(link).is_listed &&
         !states_.at(static_cast<std::size_t>(link)).is_connected;
}

}  // namespace mpdgram::daemon
