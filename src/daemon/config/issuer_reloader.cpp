#include "daemon/config/issuer_reloader.h"

#include <algorithm>

#include "base/error.h"
#include "core/crypto/key_pair.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_update.h"

namespace mpdgram::daemon {
namespace {

/// A shell redirection leaves 0 bytes until its command prints.
constexpr std::chrono::seconds kEmptyIssuersFileDelay{3};

/// Removes the keys for which anybody can sign, and returns an error for one of them.
Result<void> remove_weak_issuers(const std::filesystem::path& path, std::vector<Peer>& issuers) {
  Result<void> result;
  std::erase_if(issuers, [&](const Peer& issuer) {
    const bool is_weak = crypto::has_small_order(issuer.public_key);
    if (is_weak) {
      result = make_error(ErrorCode::invalid_key, "{}: {} is not a valid public key for {}",
                          path.string(), to_string(issuer.public_key), issuer.name);
    }
    return is_weak;
  });
  return result;
}

}  // namespace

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
  return load_peers(settings.path, {}).and_then([&](std::vector<Peer> issuers) {
    settings.issuers = std::move(issuers);
    return remove_weak_issuers(settings.path, settings.issuers);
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

void IssuerReloader::poll_file(bool is_requested, const std::function<void()>& apply_change) {
  const PeerFile& file = watcher_.poll_file(settings_.issuers, is_requested);
  if (file.text && file.text->empty() && !is_requested) {
    const auto now = std::chrono::steady_clock::now();
    empty_since_ = empty_since_.value_or(now);
    if (now - *empty_since_ < kEmptyIssuersFileDelay) {
      return;
    }
  } else {
    empty_since_.reset();
  }
  const std::uint64_t change_count = watcher_.get_change_count();
  if (std::exchange(loaded_change_count_, change_count) == change_count) {
    return;
  }
  PeerUpdate update = update_peers(settings_.issuers, file, read_peer_file({}));
  if (const auto result = remove_weak_issuers(settings_.path, update.peers); !result) {
    update.errors.push_back(result.error().message);
  }
  error_ = update.summarize_errors();
  if (!error_.empty()) {
    log_message(LogLevel::error, "reload failed: {}", error_);
  }
  if (std::exchange(settings_.issuers, update.peers) != update.peers) {
    apply_change();
    log_message(LogLevel::info, "reloaded the keys of {} issuers", update.peers.size());
  }
}

std::string IssuerReloader::get_error() const {
  const std::string stall_error = watcher_.get_stall_error();
  return stall_error.empty() ? error_ : stall_error;
}

}  // namespace mpdgram::daemon
