#include "daemon/config/peer_update.h"

#include <algorithm>
#include <set>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include "base/error.h"
#include "base/text_lines.h"
#include "core/crypto/key_text.h"

namespace mpdgram::daemon {
namespace {

/// A line with a run of this many base64 digits has a key, although perhaps a mistyped one.
constexpr std::size_t kMinKeyFragmentSize = 20;
/// A file that ends with other text may remove a quarter of its peers, from 1 up to this many.
constexpr std::size_t kMaxDoubtfulRemovalCount = 8;
constexpr std::size_t kMaxReportedErrorCount = 5;

using ScopedName = std::pair<PeerFileKind, std::string_view>;
using KeyBytes = decltype(PublicKey::bytes);

struct PeerLine {
  const PeerFile* file = nullptr;
  PeerFileKind kind = PeerFileKind::robots;
  TextLine content;  ///< Empty for a previous peer of a file that does not apply.
  Result<Peer> peer;

  [[nodiscard]] std::string format_location() const {
    return content.number == 0 ? file->path.string()
                               : fmt::format("{}:{}", file->path.string(), content.number);
  }
};

bool has_key_fragment(const PeerLine& line) {
  const std::string_view text = line.content.text;
  const auto is_digit = [](char character, bool /*value*/) {
    return kBase64Digits.find(character) != std::string_view::npos;
  };
  return std::search_n(text.begin(), text.end(), kMinKeyFragmentSize, true, is_digit) != text.end();
}

class PeerUpdater {
 public:
  explicit PeerUpdater(const std::vector<Peer>& previous_peers) : previous_peers_(previous_peers) {
    previous_by_name_.reserve(previous_peers.size());
    previous_by_key_.reserve(previous_peers.size());
    for (const Peer& peer : previous_peers) {
      previous_by_name_.emplace(ScopedName{get_file_kind(peer), peer.name}, &peer);
      previous_by_key_.emplace(peer.public_key.bytes, &peer);
    }
  }

  void add_file(const PeerFile& file, PeerFileKind kind) {
    std::vector<PeerLine> lines;
    if (file.text) {
      const std::vector<TextLine> text_lines = split_content_lines(*file.text);
      lines.reserve(text_lines.size());
      for (const TextLine& line : text_lines) {
        lines.push_back({&file, kind, line, parse_peer_line(line.text, kind)});
      }
      if (!lines.empty() && may_lack_role(lines.back(), *file.text)) {
        lines.back().peer = make_error(
            "the last line may end before its role; if it is complete, add a line break");
      }
    }
    if (!file.text) {
      retain_file(file, kind, file.text.error().message);
    } else if (is_truncated(lines)) {
      retain_file(file, kind,
                  fmt::format("{}: {}; the file may be truncated", lines.back().format_location(),
                              lines.back().peer.error().message));
    } else if (lines_.empty()) {
      lines_ = std::move(lines);
    } else {
      std::ranges::move(lines, std::back_inserter(lines_));
    }
  }

  PeerUpdate finish_update() {
    lines_by_name_.reserve(lines_.size());
    lines_by_key_.reserve(lines_.size());
    update_.peers.reserve(lines_.size());
    for (const bool is_unchanged_pass : {true, false}) {
      for (PeerLine& line : lines_) {
        if (line.peer && is_unchanged(*line.peer) == is_unchanged_pass) {
          if (const auto claimed = claim_identity(*line.peer, line); !claimed) {
            line.peer = tl::unexpected{claimed.error()};
          }
        }
      }
    }
    for (const PeerLine& line : lines_) {
      if (line.peer) {
        update_.peers.push_back(*line.peer);
      } else {
        retain_line(line);
      }
    }
    return std::move(update_);
  }

 private:
  [[nodiscard]] bool is_unchanged(const Peer& peer) const {
    const auto previous = previous_by_key_.find(peer.public_key.bytes);
    return previous != previous_by_key_.end() && *previous->second == peer;
  }

  /// Returns true if `last`, the last line of `text`, may be the start of an observer's entry. An
  /// entry without a role and without a line break is otherwise valid, and so is any at the start.
  [[nodiscard]] bool may_lack_role(const PeerLine& last, std::string_view text) const {
    const std::string_view last_text = get_unterminated_text(text);
    if (previous_peers_.empty() || !last.peer || last.peer->role != PeerRole::operator_station ||
        is_unchanged(*last.peer) || split_content_lines(last_text).empty() ||
        last_text.find('#') != std::string_view::npos) {
      return false;
    }
    return text.ends_with(' ') || text.ends_with('\t') || names_observer(last);
  }

  [[nodiscard]] bool names_observer(const PeerLine& line) const {
    return std::ranges::count(find_previous_peers(line), PeerRole::observer, &Peer::role) > 0;
  }

  [[nodiscard]] std::size_t count_previous_peers(PeerFileKind kind) const {
    return static_cast<std::size_t>(std::ranges::count(previous_peers_, kind, get_file_kind));
  }

  /// Returns the previous peers of the line's file that have its name, or a key anywhere in it.
  [[nodiscard]] std::vector<const Peer*> find_previous_peers(const PeerLine& line) const {
    std::vector<const Peer*> peers;
    const std::string_view text = line.content.text;
    const std::string name = split_peer_fields(text).front();
    if (const auto entry = previous_by_name_.find(ScopedName{line.kind, name});
        entry != previous_by_name_.end()) {
      peers.push_back(entry->second);
    }
    constexpr std::size_t kPaddingOffset = crypto::kKeyTextSize - 1;
    for (std::size_t index = text.find('=', kPaddingOffset); index != std::string_view::npos;
         index = text.find('=', index + 1)) {
      const auto key = parse_public_key(text.substr(index - kPaddingOffset, crypto::kKeyTextSize));
      const auto entry = key ? previous_by_key_.find(key->bytes) : previous_by_key_.end();
      if (entry != previous_by_key_.end() && get_file_kind(*entry->second) == line.kind) {
        peers.push_back(entry->second);
      }
    }
    return peers;
  }

  /// Recognizes a file that ends within an entry, and one in which other text, such as the error
  /// message of its generator, replaces all entries or many of the last ones.
  [[nodiscard]] bool is_truncated(const std::vector<PeerLine>& lines) const {
    if (lines.empty() || lines.back().peer) {
      return false;
    }
    const PeerLine& last = lines.back();
    const std::size_t previous_count = count_previous_peers(last.kind);
    std::set<const Peer*> listed_peers;
    for (const PeerLine& line : lines) {
      std::ranges::copy(find_previous_peers(line), std::inserter(listed_peers, listed_peers.end()));
    }
    const std::size_t removal_count = previous_count - listed_peers.size();
    const bool ends_within_entry =
        !split_content_lines(get_unterminated_text(*last.file->text)).empty() &&
        (is_incomplete_peer_line(last.content.text, last.kind) || names_observer(last));
    const std::size_t removal_limit =
        std::clamp<std::size_t>(previous_count / 4, 1, kMaxDoubtfulRemovalCount);
    const auto resembles_entry = [this](const PeerLine& line) {
      return has_key_fragment(line) || !find_previous_peers(line).empty();
    };
    return removal_count > 0 &&
           (ends_within_entry || std::ranges::none_of(lines, resembles_entry) ||
            (!resembles_entry(last) && removal_count > removal_limit));
  }

  void retain_file(const PeerFile& file, PeerFileKind kind, std::string_view cause) {
    update_.errors.push_back(fmt::format("{}, so all of its previous keys stay", cause));
    for (const Peer& peer : previous_peers_) {
      if (get_file_kind(peer) == kind) {
        lines_.push_back({.file = &file, .kind = kind, .peer = peer});
      }
    }
  }

  void retain_line(const PeerLine& line) {
    std::string error = fmt::format("{}: {}", line.format_location(), line.peer.error().message);
    for (const Peer* peer : find_previous_peers(line)) {
      if (claim_identity(*peer, line)) {
        update_.peers.push_back(*peer);
        error += fmt::format("; the previous entry of {} stays", peer->name);
      }
    }
    update_.errors.push_back(std::move(error));
  }

  /// Reserves the name and the key of `peer` for `line`. After a success, `peer` must not change.
  Result<void> claim_identity(const Peer& peer, const PeerLine& line) {
    const ScopedName name{line.kind, peer.name};
    if (const auto owner = lines_by_name_.find(name); owner != lines_by_name_.end()) {
      return make_error("the name {} is already listed at {}", peer.name,
                        owner->second->format_location());
    }
    if (const auto [owner, is_new] = lines_by_key_.emplace(peer.public_key.bytes, &line); !is_new) {
      return make_error("the key of {} is already listed at {}", peer.name,
                        owner->second->format_location());
    }
    lines_by_name_.emplace(name, &line);
    return {};
  }

  const std::vector<Peer>& previous_peers_;
  absl::flat_hash_map<ScopedName, const Peer*> previous_by_name_;
  absl::flat_hash_map<KeyBytes, const Peer*> previous_by_key_;
  std::vector<PeerLine> lines_;
  absl::flat_hash_map<ScopedName, const PeerLine*> lines_by_name_;
  absl::flat_hash_map<KeyBytes, const PeerLine*> lines_by_key_;
  PeerUpdate update_;
};

}  // namespace

std::string PeerUpdate::summarize_errors() const {
  const std::size_t count = std::min(errors.size(), kMaxReportedErrorCount);
  std::string text = fmt::format("{}", fmt::join(std::span{errors}.first(count), "; "));
  if (errors.size() > count) {
    text += fmt::format("; and {} more invalid lines", errors.size() - count);
  }
  return text;
}

PeerUpdate update_peers(const std::vector<Peer>& previous_peers, const PeerFile& robots,
                        const PeerFile& operators) {
  PeerUpdater updater{previous_peers};
  updater.add_file(robots, PeerFileKind::robots);
  updater.add_file(operators, PeerFileKind::operators);
  return updater.finish_update();
}

}  // namespace mpdgram::daemon
