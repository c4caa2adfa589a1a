#include "daemon/config/peer_file.h"

#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/error.h"
#include "base/quote.h"
#include "core/crypto/key_text.h"
#include "daemon/config/peer_update.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {
namespace {

constexpr std::string_view kSupervisorField = "supervisor";
constexpr std::string_view kObserverField = "observer";

}  // namespace

std::vector<std::string> split_peer_fields(std::string_view line) {
  return absl::StrSplit(absl::string_view{line.data(), line.size()}, absl::ByAnyChar{" \t"},
                        absl::SkipEmpty{});
}

Result<Peer> parse_peer_line(std::string_view line, PeerFileKind kind) {
  const std::vector<std::string> fields = split_peer_fields(line);
  PeerRole role = PeerRole::robot;
  if (kind == PeerFileKind::operators) {
    if (fields.size() == 2) {
      role = PeerRole::operator_station;
    } else if (fields.size() == 3 && fields.back() == kSupervisorField) {
      role = PeerRole::supervisor;
    } else if (fields.size() == 3 && fields.back() == kObserverField) {
      role = PeerRole::observer;
    } else {
      return make_error("expected NAME PUBLIC_KEY, or NAME PUBLIC_KEY {} or {}", kSupervisorField,
                        kObserverField);
    }
  } else if (fields.size() != 2) {
    return make_error("expected the two fields NAME PUBLIC_KEY");
  }
  return parse_peer_name(fields[0]).and_then([&](const std::string& name) {
    return parse_public_key(fields[1]).map([&](const PublicKey& key) {
      return Peer{name, key, role};
    });
  });
}

bool is_incomplete_peer_line(std::string_view line, PeerFileKind kind) {
  const std::vector<std::string> fields = split_peer_fields(line);
  if (!is_peer_name(fields[0])) {
    return fields.size() == 1;  // The start of an e-mail address need not be a name.
  }
  if (fields.size() == 3) {
    const auto is_start_of = [&](std::string_view role) {
      return fields[2] != role && role.starts_with(fields[2]);
    };
    return kind == PeerFileKind::operators && parse_public_key(fields[1]) &&
           (is_start_of(kSupervisorField) || is_start_of(kObserverField));
  }
  return fields.size() == 1 || (fields.size() == 2 && fields[1].size() < crypto::kKeyTextSize &&
                                fields[1].find_first_not_of(kBase64Digits) == std::string::npos);
}

Result<std::string> parse_peer_name(std::string_view text) {
  if (!is_peer_name(text)) {
    return make_error(
        "the name {} must have 1 to {} ASCII letters, digits or any of \"{}\", or be an e-mail "
        "address of that length",
        quote_text(text.substr(0, 2 * kMaxPeerNameSize)), kMaxPeerNameSize, kPeerNameSymbols);
  }
  return std::string{text};
}

PeerFile read_peer_file(const std::filesystem::path& path) {
  return {path, path.empty() ? "" : read_text_file(path, kMaxPeerFileSize)};
}

std::string_view get_unterminated_text(std::string_view text) {
  return text.substr(text.rfind('\n') + 1);
}

PeerFileKind get_file_kind(const Peer& peer) {
  return peer.role == PeerRole::robot ? PeerFileKind::robots : PeerFileKind::operators;
}

std::string format_peers(const std::vector<Peer>& peers, PeerFileKind kind) {
  std::string text;
  for (const Peer& peer : peers) {
    if (get_file_kind(peer) == kind) {
      text += fmt::format("{} {} {}{}\n", peer.name, to_string(peer.public_key),
                          peer.role == PeerRole::supervisor ? kSupervisorField : "",
                          peer.role == PeerRole::observer ? kObserverField : "");
    }
  }
  return text;
}

Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                     const std::filesystem::path& operators_path) {
  const PeerFile robots = read_peer_file(robots_path);
  const PeerFile operators = read_peer_file(operators_path);
  return check_all(robots.text, operators.text).and_then([&]() -> Result<std::vector<Peer>> {
    PeerUpdate update = update_peers({}, robots, operators);
    if (!update.errors.empty()) {
      return make_error("{}", update.errors.front());
    }
    return std::move(update.peers);
  });
}

std::size_t count_robots(const std::vector<Peer>& peers) {
  return static_cast<std::size_t>(std::ranges::count(peers, PeerRole::robot, &Peer::role));
}

}  // namespace mpdgram::daemon
