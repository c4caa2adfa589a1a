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

constexpr std::size_t kMaxPeerFileSize = 16 << 20;
constexpr std::string_view kOperatorPrefix = "operator/";
constexpr std::string_view kSupervisorPrefix = "supervisor/";
constexpr std::string_view kSupervisorField = "supervisor";
constexpr std::string_view kSeparators = " \t";

bool is_name_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') ||
         std::string_view{"._-:@"}.find(character) != std::string_view::npos;
}

enum class PeerFileKind : std::uint8_t { robots, operators };

Result<Peer> parse_peer(std::string_view line, PeerFileKind kind) {
  std::vector<std::string> fields;
  boost::split(fields, line, boost::is_any_of(kSeparators), boost::token_compress_on);
  std::string_view prefix;
  if (kind == PeerFileKind::operators) {
    if (fields.size() != 2 && (fields.size() != 3 || fields.back() != kSupervisorField)) {
      return make_error("expected NAME PUBLIC_KEY, or NAME PUBLIC_KEY {}", kSupervisorField);
    }
    prefix = fields.size() == 3 ? kSupervisorPrefix : kOperatorPrefix;
  } else if (fields.size() != 2) {
    return make_error("expected the two fields NAME PUBLIC_KEY");
  }
  return parse_peer_name(fields[0]).and_then([&](const std::string& name) {
    return parse_public_key(fields[1]).map([&](const PublicKey& key) {
      return Peer{fmt::format("{}{}", prefix, name), key};
    });
  });
}

class PeerListBuilder {
 public:
  Result<void> add_file(const std::filesystem::path& path, PeerFileKind kind) {
    const auto text = read_text_file(path, kMaxPeerFileSize);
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
    const std::string name{get_operator_name(*peer).value_or(peer->name)};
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

bool is_peer_name(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameSize &&
         std::ranges::all_of(text, is_name_character);
}

Result<std::string> parse_peer_name(std::string_view text) {
  if (!is_peer_name(text)) {
    return make_error("the name {} must have 1 to {} ASCII letters, digits or any of \"._-:@\"",
                      quote_text(text.substr(0, 2 * kMaxNameSize)), kMaxNameSize);
  }
  return std::string{text};
}

Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                     const std::filesystem::path& operators_path) {
  PeerListBuilder builder;
  auto result = builder.add_file(robots_path, PeerFileKind::robots);
  if (result && !operators_path.empty()) {
    result = builder.add_file(operators_path, PeerFileKind::operators);
  }
  return result.map([&] { return builder.take_peers(); });
}

std::optional<std::string_view> get_operator_name(const Peer& peer) {
  if (!peer.name.starts_with(kOperatorPrefix) && !is_supervisor(peer)) {
    return std::nullopt;
  }
  return std::string_view{peer.name}.substr(peer.name.find('/') + 1);
}

bool is_supervisor(const Peer& peer) { return peer.name.starts_with(kSupervisorPrefix); }

std::size_t count_robots(const std::vector<Peer>& peers) {
  return static_cast<std::size_t>(
      std::ranges::count_if(peers, [](const Peer& peer) { return !get_operator_name(peer); }));
}

}  // namespace mpdgram::daemon
