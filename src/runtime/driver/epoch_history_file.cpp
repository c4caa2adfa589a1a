#include "runtime/driver/epoch_history_file.h"

#include <algorithm>
#include <sstream>
#include <vector>

#include <fmt/format.h>

#include "core/handshake/handshake_payloads.h"
#include "runtime/io/text_file.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::driver {
namespace {

constexpr std::size_t kMaxEpochFileSize = 64 << 20;

}  // namespace

Result<std::shared_ptr<EpochHistoryFile>> EpochHistoryFile::open(
    const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "robot-epochs";
  const auto text = read_optional_text_file(path, kMaxEpochFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  Epochs epochs;
  std::vector<std::size_t> damaged_line_numbers;
  for (const TextLine& line : split_content_lines(*text)) {
    std::istringstream fields{std::string{line.text}};
    std::string key_text;
    Epoch epoch = 0;
    fields >> key_text >> epoch;
    if (const auto robot_key = parse_public_key(key_text); fields && robot_key) {
      // Release 0.1.0 stored the epochs of unconfirmed Requests, even those that no robot can
      // exceed.
      if (epoch <= handshake::kMaxRememberedEpoch) {
        epochs[*robot_key] = epoch;
      }
    } else {
      damaged_line_numbers.push_back(line.number);
    }
  }
  if (!damaged_line_numbers.empty()) {
    log::report_diagnostic(
        log::Severity::warning,
        fmt::format("{}:{}: expected PUBLIC_KEY EPOCH; the file is damaged, and {} of its lines "
                    "are ignored",
                    path.string(), damaged_line_numbers.front(), damaged_line_numbers.size()));
  }
  return std::make_shared<EpochHistoryFile>(path, std::move(epochs));
}

EpochHistoryFile::EpochHistoryFile(std::filesystem::path path, Epochs epochs)
    : epochs_(std::move(epochs)), writer_(std::move(path), [this] { return format_epochs(); }) {}

Epoch EpochHistoryFile::get_highest_epoch(const PublicKey& robot_key) const {
  const std::scoped_lock lock{mutex_};
  const auto entry = epochs_.find(robot_key);
  return entry == epochs_.end() ? Epoch{} : entry->second;
}

void EpochHistoryFile::record_epoch(const PublicKey& robot_key, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  Epoch& highest_epoch = epochs_[robot_key];
  highest_epoch = std::max(highest_epoch, epoch);
  writer_.request_write();
}

std::string EpochHistoryFile::format_epochs() const {
  std::unique_lock lock{mutex_};
  const std::vector<Epochs::value_type> epochs{epochs_.begin(), epochs_.end()};
  lock.unlock();
  std::string text = "# PUBLIC_KEY EPOCH: the greatest epoch accepted from each robot.\n";
  for (const auto& [robot_key, epoch] : epochs) {
    fmt::format_to(std::back_inserter(text), "{} {}\n", to_string(robot_key), epoch);
  }
  return text;
}

}  // namespace mpdgram::driver
