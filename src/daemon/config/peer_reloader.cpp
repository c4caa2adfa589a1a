#include "daemon/config/peer_reloader.h"

#include <set>
#include <utility>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_update.h"

namespace mpdgram::daemon {
namespace {

void remove_new_keys(std::vector<Peer>& peers, const std::vector<Peer>& previous_peers) {
  std::set<PublicKey> previous_keys;
  for (const Peer& peer : previous_peers) {
    previous_keys.insert(peer.public_key);
  }
  std::erase_if(peers, [&](const Peer& peer) { return !previous_keys.contains(peer.public_key); });
}

}  // namespace

PeerReloader::PeerReloader(std::filesystem::path robots_path, std::filesystem::path operators_path,
                           std::vector<Peer> peers, Validator validate_peers)
    : robots_watcher_(std::move(robots_path), PeerFileKind::robots, peers),
      operators_watcher_(std::move(operators_path), PeerFileKind::operators, peers),
      peers_(std::move(peers)),
      validate_peers_(std::move(validate_peers)) {}

std::optional<std::vector<Peer>> PeerReloader::poll_peers(bool is_requested) {
  const PeerFile& robots = robots_watcher_.poll_file(peers_, is_requested);
  const PeerFile& operators = operators_watcher_.poll_file(peers_, is_requested);
  const std::uint64_t change_count =
      robots_watcher_.get_change_count() + operators_watcher_.get_change_count();
  if (std::exchange(loaded_change_count_, change_count) == change_count && !is_requested) {
    return std::nullopt;
  }
  const bool is_emptied =
      !is_requested && robots.text && robots.text->empty() && count_robots(peers_) > 0;
  const PeerFile rejected_robots{
      robots.path, make_error("{}: the file is empty (send SIGHUP to revoke every robot)",
                              robots.path.string())};
  PeerUpdate update = update_peers(peers_, is_emptied ? rejected_robots : robots, operators);
  if (const auto valid = validate_peers_(update.peers); !valid) {
    remove_new_keys(update.peers, peers_);
    update.errors.insert(update.errors.begin(), "no key is added: " + valid.error().message);
    loaded_change_count_.reset();
  }
  const std::string previous_error = std::exchange(error_, update.summarize_errors());
  if (!error_.empty() && (is_requested || error_ != previous_error)) {
    log_message(LogLevel::error, "reload failed: {}", error_);
  }
  const bool has_changed = std::exchange(peers_, update.peers) != update.peers;
  if (has_changed || (is_requested && error_.empty())) {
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
