#include "core/connection/path_inheritance.h"

namespace mpdgram::connection {

wire::PathSummaries summarize_paths(TimePoint now, const ConnectionState& state) {
  wire::PathSummaries summaries{.reorder_tolerance = state.transfer.get_reorder_tolerance(now)};
  for (const MultipathSubflow* path : state.paths.list_paths()) {
    if (path->is_in_service) {
      summaries.paths.push_back(state.transfer.summarize_path(now, path->identity.get_slot()));
      summaries.paths.back().subflow_id = path->identity.get_id();
      summaries.paths.back().mtu =
          path->mtu.get_presumed_limit() + get_ip_udp_header_size(path->routes.get_route().remote);
    }
  }
  return summaries;
}

wire::PathSummaries translate_summaries(const wire::PathSummaries& summaries,
                                        const ConnectionState& previous,
                                        const ConnectionState& next) {
  wire::PathSummaries translated{.timing = summaries.timing,
                                 .reorder_tolerance = summaries.reorder_tolerance};
  for (const MultipathSubflow* path : next.paths.list_paths()) {
    const auto match = std::ranges::find_if(summaries.paths, [&](const wire::PathSummary& summary) {
      const MultipathSubflow* predecessor = previous.paths.find_path(summary.subflow_id);
      return predecessor != nullptr &&
             predecessor->routes.get_route().path == path->routes.get_route().path;
    });
    if (match != summaries.paths.end()) {
      translated.paths.push_back({path->identity.get_id(), match->link, match->limit, match->mtu});
    }
  }
  return translated;
}

void inherit_paths(TimePoint now, ConnectionState& state, const wire::PathSummaries& summaries) {
  state.transfer.expect_lifetime(now, summaries.timing.min_downlink_lifetime);
  state.transfer.raise_reorder_tolerance(now, summaries.reorder_tolerance);
  for (const wire::PathSummary& summary : summaries.paths) {
    if (MultipathSubflow* path = state.paths.find_path(summary.subflow_id);
        path != nullptr && path->is_in_service) {
      state.transfer.inherit_path(now, path->identity.get_slot(), summary);
      if (summary.mtu != 0) {
        path->mtu.lower_limit(
            now, subflow::to_packet_size(summary.mtu, path->routes.get_route().remote));
        state.paths.update_path(now, *path);
      }
    }
  }
}

}  // namespace mpdgram::connection
