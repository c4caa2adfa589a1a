#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "core/membership/fleet_identity.h"
#include "daemon/config/background_file_reader.h"

namespace mpdgram::daemon {

using SharedGatewayList = std::shared_ptr<const membership::SignedList>;

/// Fails unless the file has a list of `fleet`.
[[nodiscard]] Result<SharedGatewayList> load_gateway_list(const std::filesystem::path& path,
                                                          const membership::FleetIdentity& fleet);

/// Reloads a gateway's gateways file.
class GatewayListReloader {
 public:
  /// `list` is the one in use. With an empty `path`, it is null, and there is never another.
  GatewayListReloader(std::filesystem::path path, membership::FleetIdentity fleet,
                      const SharedGatewayList& list);

  /// Returns the file's list if it is valid and newer, and otherwise null. The file may be
  /// half-written, so unless `is_requested`, two consecutive calls must read the same text.
  [[nodiscard]] SharedGatewayList poll_list(bool is_requested);
  /// Returns why the file is not in use, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  std::filesystem::path path_;
  membership::FleetIdentity fleet_;
  BackgroundFileReader reader_;
  wire::GatewayListId list_id_;
  std::optional<Result<std::string>> observed_text_;
  Result<SharedGatewayList> observed_list_;  ///< Of `observed_text_`.
  std::string error_;
};

}  // namespace mpdgram::daemon
