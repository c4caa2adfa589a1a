#include "daemon/config/peer_file.h"

#include <algorithm>
#include <map>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/error.h"
#include "base/quote.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {
namespace {

constexpr std::string_view kSupervisorField = "supervisor";
constexpr std::string_view kSeparators = " \t";

Result<Peer> parse_peer(std::string_view line, PeerFileKind kind) {
  std::vector<std::string> fields;
  boost::split(fields, line, boost::is_any_of(kSeparators), boost::token_compress_on);
  PeerRole role = PeerRole::robot;
  if (kind == PeerFileKind::operators) {
    if (fields.size() != 2 && (fields.size() != 3 || fields.back() != kSupervisorField)) {
      return make_error("expected NAME PUBLIC_KEY, or NAME PUBLIC_KEY {}", kSupervisorField);
    }
    role = fields.size() == 3 ? PeerRole::supervisor : PeerRole::operator_station;
  } else if (fields.size() != 2) {
    return make_error("expected the two fields NAME PUBLIC_KEY");
  }
  return parse_peer_name(fields[0]).and_then([&](const std::string& name) {
    return parse_public_key(fields[1]).map([&](const PublicKey& key) {
      return Peer{name, key, role};
    });
  });
}

class PeerListBuilder {
 public:
  Result<void> add_file(const PeerFile& file, PeerFileKind kind) {
    const auto& [path, text] = file;
    if (!text) {
      return tl::unexpected{text.error()};
    }
    for (const TextLine& line : split_content_lines(*text)) {
      const std::string location = fmt::format("{}:{}", path.string(), line.number);
      if (const auto added = add_line(line.text, location, kind); !added) {
        return make_error("{}: {}", location, added.error().message);
      }
    }
    return {};
  }

  std::vector<Peer> take_peers() { return std::move(peers_); }

 private:
  Result<void> add_line(std::string_view line, const std::string& location, PeerFileKind kind) {
    const auto peer = parse_peer(line, kind);
    if (!peer) {
      return tl::unexpected{peer.error()};
    }
    const std::string& name = peer->name;
    if (const auto [first, is_new] = name_locations_.emplace(std::pair{kind, name}, location);
        !is_new) {
      return make_error("the name {} is already listed at {}", name, first->second);
    }
    if (const auto [first, is_new] = key_locations_.emplace(peer->public_key, location); !is_new) {
      return make_error("the key of {} is already listed at {}", name, first->second);
    }
    peers_.push_back(*peer);
    return {};
  }

  std::vector<Peer> peers_;
  std::map<std::pair<PeerFileKind, std::string>, std::string> name_locations_;
  std::map<PublicKey, std::string> key_locations_;
};

}  // namespace

Result<std::string> parse_peer_name(std::string_view text) {
  if (!is_peer_name(text)) {
    return make_error("the name {} must have 1 to {} ASCII letters, digits or any of \"._-:@\"",
                      quote_text(text.substr(0, 2 * kMaxPeerNameSize)), kMaxPeerNameSize);
  }
  return std::string{text};
}

PeerFile read_peer_file(const std::filesystem::path& path) {
  return {path, path.empty() ? "" : read_text_file(path, kMaxPeerFileSize)};
}

PeerFileKind get_file_kind(const Peer& peer) {
  return peer.role == PeerRole::robot ? PeerFileKind::robots : PeerFileKind::operators;
}

std::string format_peers(const std::vector<Peer>& peers, PeerFileKind kind) {
  std::string text;
  for (const Peer& peer : peers) {
    if (get_file_kind(peer) == kind) {
      text += fmt::format("{} {} {}\n", peer.name, to_string(peer.public_key),
                          peer.role == PeerRole::supervisor ? kSupervisorField : "");
    }
  }
  return text;
}

Result<std::vector<Peer>> parse_peers(const PeerFile& robots, const PeerFile& operators) {
  PeerListBuilder builder;
  return builder.add_file(robots, PeerFileKind::robots)
      .and_then([&] { return builder.add_file(operators, PeerFileKind::operators); })
      .map([&] { return builder.take_peers(); });
}

Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                     const std::filesystem::path& operators_path) {
  return parse_peers(read_peer_file(robots_path), read_peer_file(operators_path));
}

std::size_t count_robots(const std::vector<Peer>& peers) {
  return static_cast<std::size_t>(std::ranges::count(peers, PeerRole::robot, &Peer::role));
}

}  // namespace mpdgram::daemon
