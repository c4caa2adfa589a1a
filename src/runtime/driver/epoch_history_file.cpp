#include "runtime/driver/epoch_history_file.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "core/handshake/handshake_payloads.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/durable_file.h"
#include "runtime/log/epoch_store.h"
#include "runtime/log/state_file.h"

namespace mpdgram::driver {
namespace {

constexpr std::size_t kMaxEpochFileSize = 256 << 20;
/// Appends may double the file, or add this much, before it is replaced.
constexpr std::size_t kMinEpochFileGrowth = 64 << 10;
constexpr std::string_view kEpochFileHeader =
    "# PUBLIC_KEY EPOCH: the greatest epoch accepted from each robot. A key may be repeated.\n";

std::string format_epochs(const EpochHistoryFile::Epochs& epochs, std::string text = {}) {
  for (const auto& [robot_key, epoch] : epochs) {
    fmt::format_to(std::back_inserter(text), "{} {}\n", to_string(robot_key), epoch);
  }
  return text;
}

}  // namespace

Result<std::shared_ptr<EpochHistoryFile>> EpochHistoryFile::open(
    const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "robot-epochs";
  Epochs epochs;
  const auto parse_line = [&](std::istream& fields) {
    std::string key_text;
    Epoch epoch = 0;
    fields >> key_text >> epoch;
    const auto robot_key = parse_public_key(key_text);
    // Release 0.1.0 stored the epochs of unconfirmed Requests, even those that no robot can exceed.
    if (fields && robot_key && epoch <= handshake::kMaxRememberedEpoch) {
      Epoch& highest_epoch = epochs[*robot_key];
      highest_epoch = std::max(highest_epoch, epoch);
    }
    return fields && robot_key;
  };
  if (const auto result =
          log::read_state_lines(path, kMaxEpochFileSize, "PUBLIC_KEY EPOCH", parse_line);
      !result) {
    log::report_diagnostic(log::Severity::warning,
                           result.error().message + "; the robots' earlier epochs are unknown");
  }
  return std::make_shared<EpochHistoryFile>(path, std::move(epochs));
}

EpochHistoryFile::EpochHistoryFile(std::filesystem::path path, Epochs epochs)
    : epochs_(std::move(epochs)),
      writer_(std::move(path),
              [this](const std::filesystem::path& file_path) { return save_changes(file_path); }) {}

Epoch EpochHistoryFile::get_highest_epoch(const PublicKey& robot_key) const {
  const std::scoped_lock lock{mutex_};
  const auto entry = epochs_.find(robot_key);
  return entry == epochs_.end() ? Epoch{} : entry->second;
}

void EpochHistoryFile::record_epoch(const PublicKey& robot_key, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  if (Epoch& highest_epoch = epochs_[robot_key]; epoch > highest_epoch) {
    highest_epoch = epoch;
    unsaved_epochs_[robot_key] = epoch;
    writer_.request_write();
  }
}

Result<void> EpochHistoryFile::save_changes(const std::filesystem::path& path) {
  std::unique_lock lock{mutex_};
  const Epochs changes = std::exchange(unsaved_epochs_, {});
  lock.unlock();
  if (append_lines(path, format_epochs(changes))) {
    return {};
  }
  // Formatting a copy keeps the lock short.
  lock.lock();
  const Epochs epochs = epochs_;
  lock.unlock();
  const std::string text = format_epochs(epochs, std::string{kEpochFileHeader});
  return log::replace_file_durably(path, std::as_bytes(std::span{text})).map([&] {
    file_size_ = text.size();
    max_file_size_ = text.size() + std::max(text.size(), kMinEpochFileGrowth);
  });
}

bool EpochHistoryFile::append_lines(const std::filesystem::path& path, std::string_view lines) {
  // After a torn line, the leading digits of the next key would extend that line's epoch.
  const std::optional<std::uint64_t> offset = std::exchange(file_size_, std::nullopt);
  std::error_code error;
  if (!offset || *offset + lines.size() > max_file_size_ ||
      std::filesystem::file_size(path, error) != *offset) {
    return false;
  }
  const auto file = log::open_file(path, O_WRONLY);
  if (file && log::write_durably(*file, path, std::as_bytes(std::span{lines}), *offset)) {
    file_size_ = *offset + lines.size();
  }
  return file_size_.has_value();
}

Epoch EpochHistoryFile::read_clock_epoch() const {
  return log::to_epoch(std::chrono::system_clock::now());
}

}  // namespace mpdgram::driver
