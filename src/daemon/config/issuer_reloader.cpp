#include "daemon/config/issuer_reloader.h"

#include <algorithm>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_update.h"

namespace mpdgram::daemon {

Result<std::string> parse_audience(std::string_view text) {
  if (text.empty()) {
    return make_error("the audience must not be empty");
  }
  return std::string{text};
}

Result<void> load_issuers(IssuerSettings& settings, std::string_view fleet_name) {
  if (settings.audience.empty()) {
    settings.audience = fleet_name.empty() ? grant::kDefaultAudience : fleet_name;
  }
  return load_peers(settings.path, {}).map([&](std::vector<Peer> issuers) {
    settings.issuers = std::move(issuers);
  });
}

IssuerReloader::IssuerReloader(IssuerSettings settings)
    : settings_(std::move(settings)),
      watcher_(settings_.path, PeerFileKind::robots, settings_.issuers) {}

std::shared_ptr<const grant::Verifier> IssuerReloader::make_verifier() const {
  std::vector<PublicKey> keys;
  std::ranges::transform(settings_.issuers, std::back_inserter(keys), &Peer::public_key);
  return std::make_shared<const grant::Verifier>(std::move(keys), settings_.audience, [] {
    return std::chrono::floor<GrantTime::duration>(std::chrono::system_clock::now());
  });
}

bool IssuerReloader::poll_file(bool is_requested) {
  const PeerFile& file = watcher_.poll_file(settings_.issuers, is_requested);
  const std::uint64_t change_count = watcher_.get_change_count();
  if (std::exchange(loaded_change_count_, change_count) == change_count && !is_requested) {
    return false;
  }
  const bool may_be_empty = is_requested || settings_.issuers.empty();
  const PeerUpdate update =
      update_peers(settings_.issuers, may_be_empty ? file : reject_empty_file(file, "issuer"),
                   read_peer_file({}));
  error_ = update.summarize_errors();
  if (!error_.empty()) {
    log_message(LogLevel::error, "reload failed: {}", error_);
  }
  const bool has_changed = std::exchange(settings_.issuers, update.peers) != update.peers;
  if (has_changed) {
    log_message(LogLevel::info, "reloaded the keys of {} issuers", update.peers.size());
  }
  return has_changed;
}

std::string IssuerReloader::get_error() const {
  const std::string stall_error = watcher_.get_stall_error();
  return stall_error.empty() ? error_ : stall_error;
}

}  // namespace mpdgram::daemon
