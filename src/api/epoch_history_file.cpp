#include "api/epoch_history_file.h"

#include <algorithm>
#include <sstream>
#include <vector>

#include "base/error.h"
#include "base/text_file.h"
#include "io/background_thread.h"
#include "log/durable_file.h"

namespace mpdgram::api {
namespace {

constexpr std::size_t kMaxEpochFileSize = 64 << 20;
constexpr std::chrono::seconds kWriteRetryInterval{1};

using EpochList = std::vector<std::pair<PublicKey, Epoch>>;

Result<void> write_epochs(const std::filesystem::path& path, const EpochList& epochs) {
  std::string text = "# PUBLIC_KEY EPOCH: the greatest epoch accepted from each robot.\n";
  for (const auto& [robot_key, epoch] : epochs) {
    fmt::format_to(std::back_inserter(text), "{} {}\n", to_string(robot_key), epoch);
  }
  return log::replace_file_durably(path, std::as_bytes(std::span{text}));
}

}  // namespace

Result<std::shared_ptr<EpochHistoryFile>> EpochHistoryFile::open(
    const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "robot-epochs";
  const auto text = read_optional_text_file(path, kMaxEpochFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  Epochs epochs;
  for (const TextLine& line : split_content_lines(*text)) {
    std::istringstream fields{std::string{line.text}};
    std::string key_text;
    Epoch epoch = 0;
    fields >> key_text >> epoch;
    const auto robot_key = parse_public_key(key_text);
    if (!fields || !robot_key) {
      return make_error("{}:{}: expected PUBLIC_KEY EPOCH", path.string(), line.number);
    }
    epochs[*robot_key] = epoch;
  }
  return std::make_shared<EpochHistoryFile>(path, std::move(epochs));
}

EpochHistoryFile::EpochHistoryFile(std::filesystem::path path, Epochs epochs)
    : path_(std::move(path)),
      epochs_(std::move(epochs)),
      writer_thread_(io::start_background_thread(
          [this](const std::stop_token& stop_token) { save_changes(stop_token); })) {}

Epoch EpochHistoryFile::get_highest_epoch(const PublicKey& robot_key) const {
  const std::scoped_lock lock{mutex_};
  const auto entry = epochs_.find(robot_key);
  return entry == epochs_.end() ? 0 : entry->second;
}

void EpochHistoryFile::record_epoch(const PublicKey& robot_key, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  Epoch& highest_epoch = epochs_[robot_key];
  highest_epoch = std::max(highest_epoch, epoch);
  has_unsaved_changes_ = true;
  change_condition_.notify_one();
}

std::string EpochHistoryFile::get_error() const {
  const std::scoped_lock lock{mutex_};
  return error_;
}

void EpochHistoryFile::save_changes(const std::stop_token& stop_token) {
  std::unique_lock lock{mutex_};
  while (change_condition_.wait(lock, stop_token, [this] { return has_unsaved_changes_; })) {
    has_unsaved_changes_ = false;
    const EpochList epochs{epochs_.begin(), epochs_.end()};
    lock.unlock();
    const auto result = write_epochs(path_, epochs);
    lock.lock();
    error_ = result ? "" : result.error().message;
    if (!result && !stop_token.stop_requested()) {
      has_unsaved_changes_ = true;
      change_condition_.wait_for(lock, stop_token, kWriteRetryInterval, [] { return false; });
    }
  }
}

}  // namespace mpdgram::api
