#include "runtime/driver/epoch_history_file.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "core/handshake/handshake_payloads.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/epoch_store.h"

namespace mpdgram::driver {
namespace {

constexpr std::size_t kMaxEpochFileSize = 64 << 20;

std::string format_epochs(const EpochHistoryFile::Epochs& epochs) {
  std::string text = "# PUBLIC_KEY EPOCH: the greatest epoch accepted from each robot.\n";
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
      epochs[*robot_key] = epoch;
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
    : file_(std::move(path), std::move(epochs), format_epochs) {}

Epoch EpochHistoryFile::get_highest_epoch(const PublicKey& robot_key) const {
  return file_.read_content([&](const Epochs& epochs) {
    const auto entry = epochs.find(robot_key);
    return entry == epochs.end() ? Epoch{} : entry->second;
  });
}

void EpochHistoryFile::record_epoch(const PublicKey& robot_key, Epoch epoch) {
  file_.modify_content([&](Epochs& epochs) {
    Epoch& highest_epoch = epochs[robot_key];
    return std::exchange(highest_epoch, std::max(highest_epoch, epoch)) < epoch;
  });
}

Epoch EpochHistoryFile::read_clock_epoch() const {
  return log::to_epoch(std::chrono::system_clock::now());
}

}  // namespace mpdgram::driver
