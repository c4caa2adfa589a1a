#include "daemon/config/peer_file.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxPeerFileSize = 16 << 20;
constexpr std::string_view kOperatorPrefix = "operator/";
constexpr std::string_view kSeparators = " \t";

bool is_name_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') ||
         std::string_view{"._-:@"}.find(character) != std::string_view::npos;
}

Result<Peer> parse_peer(std::string_view line) {
  const auto name_end = line.find_first_of(kSeparators);
  const auto key_start = line.find_first_not_of(kSeparators, name_end);
  if (key_start == std::string_view::npos ||
      line.find_first_of(kSeparators, key_start) != std::string_view::npos) {
    return make_error("expected the two fields NAME PUBLIC_KEY");
  }
  auto name = parse_peer_name(line.substr(0, name_end));
  if (!name) {
    return tl::unexpected{name.error()};
  }
  return parse_public_key(line.substr(key_start)).map([&](const PublicKey& key) {
    return Peer{std::move(*name), key};
  });
}

class PeerListBuilder {
 public:
  Result<void> add_file(const std::filesystem::path& path, std::string_view name_prefix) {
    const auto text = read_text_file(path, kMaxPeerFileSize);
    if (!text) {
      return tl::unexpected{text.error()};
    }
    for (const TextLine& line : split_content_lines(*text)) {
      const std::string location = fmt::format("{}:{}", path.string(), line.number);
      if (const auto added = add_line(line.text, location, name_prefix); !added) {
        return make_error("{}: {}", location, added.error().message);
      }
    }
    return {};
  }

  std::vector<Peer> take_peers() { return std::move(peers_); }

 private:
  Result<void> add_line(std::string_view line, const std::string& location,
                        std::string_view name_prefix) {
    const auto peer = parse_peer(line);
    if (!peer) {
      return tl::unexpected{peer.error()};
    }
    std::string name = fmt::format("{}{}", name_prefix, peer->name);
    if (const auto [first, is_new] = name_locations_.emplace(name, location); !is_new) {
      return make_error("the name {} is already listed at {}", peer->name, first->second);
    }
    if (const auto [first, is_new] = key_locations_.emplace(peer->public_key, location); !is_new) {
      return make_error("the key of {} is already listed at {}", peer->name, first->second);
    }
    peers_.push_back({std::move(name), peer->public_key});
    return {};
  }

  std::vector<Peer> peers_;
  std::map<std::string, std::string> name_locations_;
  std::map<PublicKey, std::string> key_locations_;
};

}  // namespace

bool is_peer_name(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameSize &&
         std::ranges::all_of(text, is_name_character);
}

Result<std::string> parse_peer_name(std::string_view text) {
  if (!is_peer_name(text)) {
    return make_error("the name {:?} must have 1 to {} ASCII letters, digits or any of \"._-:@\"",
                      text.substr(0, 2 * kMaxNameSize), kMaxNameSize);
  }
  return std::string{text};
}

Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                     const std::filesystem::path& operators_path) {
  PeerListBuilder builder;
  auto result = builder.add_file(robots_path, "");
  if (result && !operators_path.empty()) {
    result = builder.add_file(operators_path, kOperatorPrefix);
  }
  return result.map([&] { return builder.take_peers(); });
}

std::optional<std::string_view> get_operator_name(const Peer& peer) {
  if (!peer.name.starts_with(kOperatorPrefix)) {
    return std::nullopt;
  }
  return std::string_view{peer.name}.substr(kOperatorPrefix.size());
}

std::size_t count_robots(const std::vector<Peer>& peers) {
  return static_cast<std::size_t>(
      std::ranges::count_if(peers, [](const Peer& peer) { return !get_operator_name(peer); }));
}

}  // namespace mpdgram::daemon
