#include "daemon/status/close_history.h"

#include "base/log_record.h"
#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr const char* kCloseFileName = "robot-closes";
constexpr const char* kDepartureFileName = "robot-departures";
constexpr std::size_t kMaxCloseFileSize = 8 << 20;

WallTime read_wall_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

CloseHistory::CloseTimes remove_expired_closes(CloseHistory::CloseTimes close_times) {
  const TimePoint start_time = io::read_host_time() - CloseHistory::kRetention;
  std::erase_if(close_times, [&](const auto& entry) { return entry.second < start_time; });
  return close_times;
}

CloseHistory::CloseTimes read_close_times(const std::filesystem::path& path) {
  CloseHistory::CloseTimes close_times;
  const TimePoint now = io::read_host_time();
  const WallTime wall_time = read_wall_time();
  const auto parse_line = [&](std::istream& fields) {
    std::string name;
    WallTime::rep time_ms = 0;
    if (!(fields >> name >> time_ms)) {
      return false;
    }
    if (time_ms == 0) {  // The connection lasted until the previous process ended.
      close_times[name] = now;
    } else if (const WallTime close_time{WallTime::duration{time_ms}};
               close_time > wall_time - CloseHistory::kRetention && close_time <= wall_time) {
      close_times[name] = now - (wall_time - close_time);
    }
    return true;
  };
  if (auto result = log::read_state_lines(path, kMaxCloseFileSize, "NAME TIME", parse_line);
      !result) {
    log_message(LogLevel::warning, "ignoring the saved closes: {}", result.error().message);
  }
  return close_times;
}

std::string format_close_times(const CloseHistory::CloseTimes& close_times) {
  std::string text = "# NAME TIME: when each robot's connection ended, in ms since 1970, or 0.\n";
  const TimePoint now = io::read_host_time();
  const WallTime wall_time = read_wall_time();
  for (const auto& [name, close_time] : remove_expired_closes(close_times)) {
    const WallTime time = close_time == kNever
                              ? WallTime{}
                              : wall_time - std::chrono::ceil<WallTime::duration>(now - close_time);
    fmt::format_to(std::back_inserter(text), "{} {}\n", name, time.time_since_epoch().count());
  }
  return text;
}

}  // namespace

CloseHistory::CloseHistory(const std::filesystem::path& state_directory)
    : file_(state_directory / kCloseFileName, read_close_times(state_directory / kCloseFileName),
            format_close_times),
      departure_file_(state_directory / kDepartureFileName,
                      read_close_times(state_directory / kDepartureFileName), format_close_times) {}

void CloseHistory::handle_event(const Event& event, const std::string& robot_name) {
  const auto save_time = [&](log::StateFile<CloseTimes>& file, TimePoint time) {
    file.modify_content([&](CloseTimes& times) {
      times[robot_name] = time;
      return true;
    });
  };
  if (std::holds_alternative<Connected>(event.detail)) {
    file_.modify_content(
        [&](CloseTimes& close_times) { return close_times.erase(robot_name) > 0; });
    save_time(departure_file_, kNever);
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    save_time(departure_file_, io::read_host_time());
    if (reset->reason == ResetReason::closed_by_peer) {
      save_time(file_, io::read_host_time());
    }
  }
}

std::vector<std::string> CloseHistory::list_recent_robots() const {
  std::vector<std::string> names;
  for (const auto& [name, time] :
       remove_expired_closes(departure_file_.read_content(std::identity{}))) {
    names.push_back(name);
  }
  return names;
}

CloseHistory::CloseTimes CloseHistory::get_close_times() const {
  return remove_expired_closes(file_.read_content(std::identity{}));
}

}  // namespace mpdgram::daemon
