#pragma once

// The robots file and the operators file, which list the keys that a gateway accepts.

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/peer_name.h"
#include "mpdgram/result.h"

namespace mpdgram::daemon {

inline constexpr std::size_t kMaxPeerFileSize = 16 << 20;
inline constexpr std::string_view kBase64Digits =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

enum class PeerFileKind : std::uint8_t { robots, operators };

struct PeerFile {
  std::filesystem::path path;
  Result<std::string> text;

  [[nodiscard]] const std::string& get_text_or_error() const {
    return text ? *text : text.error().message;
  }
};

/// An empty `path` has an empty text.
[[nodiscard]] PeerFile read_peer_file(const std::filesystem::path& path);
[[nodiscard]] PeerFileKind get_file_kind(const Peer& peer);
/// Returns what follows the last line break of `text`.
[[nodiscard]] std::string_view get_unterminated_text(std::string_view text);
/// Returns the text of a file of `kind` with its part of `peers`.
[[nodiscard]] std::string format_peers(const std::vector<Peer>& peers, PeerFileKind kind);

[[nodiscard]] Result<std::string> parse_peer_name(std::string_view text);

/// These take a line from split_content_lines, which is "NAME PUBLIC_KEY". An operator's line may
/// end with "supervisor".
[[nodiscard]] std::vector<std::string> split_peer_fields(std::string_view line);
[[nodiscard]] Result<Peer> parse_peer_line(std::string_view line, PeerFileKind kind);
/// Returns true if `line` is invalid, and may be the start of a valid line.
[[nodiscard]] bool is_incomplete_peer_line(std::string_view line, PeerFileKind kind);

/// Returns the peers of both files, or the first error of update_peers.
[[nodiscard]] Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                                   const std::filesystem::path& operators_path);

[[nodiscard]] std::size_t count_robots(const std::vector<Peer>& peers);

}  // namespace mpdgram::daemon
