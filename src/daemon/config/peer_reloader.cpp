#include "daemon/config/peer_reloader.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_file.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {

PeerReloader::PeerReloader(std::filesystem::path robots_path, std::filesystem::path operators_path,
                           std::vector<Peer> peers, Validator validate_peers)
    : robots_path_(std::move(robots_path)),
      operators_path_(std::move(operators_path)),
      peers_(std::move(peers)),
      validate_peers_(std::move(validate_peers)) {}

std::optional<std::vector<Peer>> PeerReloader::poll_peers(bool is_requested) {
  const Versions versions = read_versions();
  const bool is_stable = std::exchange(observed_versions_, versions) == versions;
  if (!is_requested && (!is_stable || versions == loaded_versions_)) {
    return std::nullopt;
  }
  const auto peers = load_peers(robots_path_, operators_path_);
  if (read_versions() != versions) {
    return std::nullopt;
  }
  loaded_versions_ = versions;
  auto result = peers.and_then(validate_peers_);
  if (!is_requested && versions[0].size == 0 && count_robots(peers_) > 0) {
    result = make_error("{}: the file is empty; send SIGHUP to revoke every robot",
                        robots_path_.string());
  }
  error_ = result ? "" : result.error().message;
  if (!result) {
    log_message(LogLevel::error, "reload failed, so the previous keys apply: {}", error_);
    return std::nullopt;
  }
  const bool has_changed = std::exchange(peers_, *peers) != *peers;
  if (has_changed || is_requested) {
    log_message(LogLevel::info, "reloaded the keys of {} robots and {} operators",
                count_robots(peers_), peers_.size() - count_robots(peers_));
  }
  return has_changed ? std::optional{peers_} : std::nullopt;
}

PeerReloader::Versions PeerReloader::read_versions() const {
  const auto read_version = [](const std::filesystem::path& path) {
    struct stat metadata {};
    return stat(path.c_str(), &metadata) == 0
               ? FileVersion{metadata.st_ino, metadata.st_size, io::to_duration(metadata.st_ctim)}
               : FileVersion{};
  };
  return {read_version(robots_path_), read_version(operators_path_)};
}

}  // namespace mpdgram::daemon
