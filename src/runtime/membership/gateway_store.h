#pragma once

#include <mutex>
#include <optional>

#include "runtime/log/background_file_writer.h"
#include "runtime/membership/gateway_directory.h"

namespace mpdgram::membership {

/// A GatewayDirectory that is kept in a file. The endpoints of one thread may share it.
class GatewayStore {
 public:
  explicit GatewayStore(const std::filesystem::path& state_directory);

  [[nodiscard]] const GatewayDirectory& get_directory() const { return directory_; }
  /// Returns a number that changes whenever the directory does.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  /// Does not wait for the disk.
  void set_directory(GatewayDirectory directory);
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const { return writer_ ? writer_->get_error() : ""; }

 private:
  std::filesystem::path path_;
  std::mutex mutex_;  ///< Excludes the writer's thread while `directory_` changes.
  GatewayDirectory directory_;
  std::uint64_t revision_ = 0;
  std::optional<log::BackgroundFileWriter> writer_;  ///< Started by the first change.
};

}  // namespace mpdgram::membership
