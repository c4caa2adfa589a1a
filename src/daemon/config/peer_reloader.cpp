#include "daemon/config/peer_reloader.h"

#include <utility>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {

PeerReloader::PeerReloader(std::filesystem::path robots_path, std::filesystem::path operators_path,
                           std::vector<Peer> peers, Validator validate_peers)
    : robots_watcher_(std::move(robots_path), PeerFileKind::robots, peers),
      operators_watcher_(std::move(operators_path), PeerFileKind::operators, peers),
      peers_(std::move(peers)),
      validate_peers_(std::move(validate_peers)) {}

std::optional<std::vector<Peer>> PeerReloader::poll_peers(bool is_requested) {
  const PeerFile& robots = robots_watcher_.poll_file(peers_, is_requested);
  const PeerFile& operators = operators_watcher_.poll_file(peers_, is_requested);
  if (!is_requested && loaded_texts_ && robots.text == loaded_texts_->first &&
      operators.text == loaded_texts_->second) {
    return std::nullopt;
  }
  const auto peers = parse_peers(robots, operators);
  auto result = peers.and_then(validate_peers_);
  if (!is_requested && robots.text && robots.text->empty() && count_robots(peers_) > 0) {
    result = make_error("{}: the file is empty; send SIGHUP to revoke every robot",
                        robots.path.string());
  }
  const std::string previous_error = std::exchange(error_, result ? "" : result.error().message);
  if (!result) {
    if (is_requested || error_ != previous_error) {
      log_message(LogLevel::error, "reload failed, so the previous keys apply: {}", error_);
    }
    loaded_texts_.reset();
    return std::nullopt;
  }
  loaded_texts_ = {*robots.text, *operators.text};
  const bool has_changed = std::exchange(peers_, *peers) != *peers;
  if (has_changed || is_requested) {
    log_message(LogLevel::info, "reloaded the keys of {} robots and {} operators",
                count_robots(peers_), peers_.size() - count_robots(peers_));
  }
  return has_changed ? std::optional{peers_} : std::nullopt;
}

std::string PeerReloader::get_error() const {
  for (const auto& error :
       {robots_watcher_.get_stall_error(), operators_watcher_.get_stall_error()}) {
    if (!error.empty()) {
      return error;
    }
  }
  return error_;
}

}  // namespace mpdgram::daemon
