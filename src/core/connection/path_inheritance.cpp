#include "core/connection/path_inheritance.h"

namespace mpdgram::connection {

wire::PathSummaries summarize_paths(TimePoint now, const ConnectionState& state) {
  wire::PathSummaries summaries;
  for (const Path* path : state.paths.list_paths()) {
    if (path->is_in_service) {
      summaries.paths.push_back(state.transfer.summarize_path(now, path->identity.get_slot()));
      summaries.paths.back().subflow_id = path->identity.get_id();
    }
  }
  return summaries;
}

wire::PathSummaries translate_summaries(const wire::PathSummaries& summaries,
                                        const ConnectionState& previous,
                                        const ConnectionState& next) {
  wire::PathSummaries translated;
  for (const Path* path : next.paths.list_paths()) {
    const auto match = std::ranges::find_if(summaries.paths, [&](const wire::PathSummary& summary) {
      const Path* predecessor = previous.paths.find_path(summary.subflow_id);
      return predecessor != nullptr &&
             predecessor->routes.get_route().path == path->routes.get_route().path;
    });
    if (match != summaries.paths.end()) {
      translated.paths.push_back({path->identity.get_id(), match->link, match->limit});
    }
  }
  return translated;
}

void inherit_paths(TimePoint now, ConnectionState& state, const wire::PathSummaries& summaries) {
  for (const wire::PathSummary& summary : summaries.paths) {
    if (const Path* path = state.paths.find_path(summary.subflow_id);
        path != nullptr && path->is_in_service) {
      state.transfer.inherit_path(now, path->identity.get_slot(), summary);
    }
  }
}

}  // namespace mpdgram::connection
