#include "runtime/paths/path_registry.h"

#include "base/error.h"
#include "base/quote.h"

namespace mpdgram::paths {
namespace {

std::string_view get_group_name(std::string_view path_name) {
  return path_name.substr(0, path_name.find(PathRegistry::kGroupSeparator));
}

bool is_selected(std::string_view path_name, std::string_view selector) {
  return path_name == selector || get_group_name(path_name) == selector;
}

}  // namespace

void PathRegistry::set_path(TimePoint now, PathId path_id, const robot::LocalPath& path) {
  const Settings& group_settings = settings_[std::string{get_group_name(path.name)}];
  settings_.try_emplace(path.name, group_settings);
  const auto [entry, is_new] = paths_.try_emplace(path_id, path);
  if (is_new || entry->second != path) {
    entry->second = path;
    publish_path(now, path_id, path);
  }
}

void PathRegistry::remove_path(TimePoint now, PathId path_id) {
  const auto removed = paths_.extract(path_id);
  if (removed.empty()) {
    return;
  }
  core_.remove_path(now, path_id);
  // A modem can return under a new name each time, so inherited settings are not kept.
  const std::string& name = removed.mapped().name;
  const std::string group_name{get_group_name(name)};
  if (name != group_name && settings_.at(name) == settings_.at(group_name)) {
    settings_.erase(name);
  }
}

template <typename Update>
Result<void> PathRegistry::update_settings(TimePoint now, std::string_view name, Update update) {
  if (!settings_.contains(name)) {
    return make_error(ErrorCode::not_found, "no path is named {}", quote_text(name));
  }
  for (auto& [path_name, settings] : settings_) {
    if (is_selected(path_name, name)) {
      update(settings);
    }
  }
  for (const auto& [path_id, path] : paths_) {
    if (is_selected(path.name, name)) {
      publish_path(now, path_id, path);
    }
  }
  return {};
}

Result<void> PathRegistry::set_priority(TimePoint now, std::string_view name, unsigned priority,
                                        TimePoint expiry) {
  if (priority > kMaxPathPriority) {
    return make_error("path priority {} is not between 0 and {}", priority, kMaxPathPriority);
  }
  return update_settings(now, name, [&](Settings& settings) {
    settings.priority_expiry = expiry;
    settings.priority = static_cast<std::uint8_t>(priority);
  });
}

Result<void> PathRegistry::set_available(TimePoint now, std::string_view name, bool is_available,
                                         TimePoint expiry) {
  return update_settings(now, name, [&](Settings& settings) {
    settings.is_available = is_available;
    settings.availability_expiry = expiry;
  });
}

bool PathRegistry::expire_settings(TimePoint now) {
  bool has_expired = false;
  for (auto& [name, settings] : settings_) {
    if (now >= settings.priority_expiry) {
      settings.priority.reset();
      settings.priority_expiry = kNever;
      has_expired = true;
    }
    if (now >= settings.availability_expiry) {
      settings.is_available = true;
      settings.availability_expiry = kNever;
      has_expired = true;
    }
  }
  if (has_expired) {
    for (const auto& [path_id, path] : paths_) {
      publish_path(now, path_id, path);
    }
  }
  return has_expired;
}

Result<void> PathRegistry::report_queue(TimePoint now, std::string_view name,
                                        std::size_t queued_bytes) {
  const auto path = std::ranges::find(
      paths_, name, [](const auto& entry) -> std::string_view { return entry.second.name; });
  if (path == paths_.end()) {
    return make_error(ErrorCode::not_found, "no path is named {}", quote_text(name));
  }
  core_.report_path_queue(now, path->first, queued_bytes);
  return {};
}

void PathRegistry::publish_path(TimePoint now, PathId path_id, robot::LocalPath path) {
  const Settings& settings = settings_.at(path.name);
  path.priority = settings.priority.value_or(path.priority);
  if (!settings.is_available) {
    path.link_state = robot::LinkState::down;
  }
  core_.set_path(now, path_id, path);
}

}  // namespace mpdgram::paths
