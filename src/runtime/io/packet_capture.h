#pragma once

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "mpdgram/address.h"

namespace mpdgram::io {

enum class Direction : std::uint8_t { sent, received };

/// Writes UDP payloads to a pcap file, with synthesized IP and UDP headers. Thread-safe. A thread
/// of its own writes the file, and packets are omitted while the disk is too slow.
class PacketCapture {
 public:
  /// Creates or replaces the file `path`.
  [[nodiscard]] static Result<std::shared_ptr<PacketCapture>> open(
      const std::filesystem::path& path);

  explicit PacketCapture(std::ofstream file);

  /// `local` is a wildcard or has the family of `remote`.
  void record_packet(Direction direction, SocketAddress local, const SocketAddress& remote,
                     std::span<const std::byte> payload);
  /// Returns why the file is incomplete, if it is.
  [[nodiscard]] std::optional<Error> get_error() const;

 private:
  void write_records(const std::stop_token& stop_token);

  std::ofstream file_;
  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::vector<std::byte> backlog_;
  std::optional<Error> error_;
  std::jthread thread_;
};

}  // namespace mpdgram::io
