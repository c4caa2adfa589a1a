#pragma once

#include <filesystem>
#include <optional>

#include "daemon/config/background_file_reader.h"
#include "mpdgram/gateway_list.h"

namespace mpdgram::daemon {

inline constexpr std::size_t kMaxGatewaysFileSize = 1 << 18;

[[nodiscard]] Result<GatewayList> load_gateway_list(const std::filesystem::path& path);

/// Reloads a gateway's gateways file.
class GatewayListReloader {
 public:
  /// `list` is the one in use. With an empty `path`, there is never another.
  GatewayListReloader(std::filesystem::path path, const GatewayList& list)
      : path_(std::move(path)), list_(list), observed_list_(list) {}

  /// Returns the file's list if it is valid and newer. The file may be half-written, so unless
  /// `is_requested`, two consecutive calls must read the same list.
  [[nodiscard]] std::optional<GatewayList> poll_list(bool is_requested);
  /// Returns why the file is not in use, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  std::filesystem::path path_;
  BackgroundFileReader reader_{path_, kMaxGatewaysFileSize};
  GatewayList list_;
  GatewayList observed_list_;
  std::string error_;
};

}  // namespace mpdgram::daemon
