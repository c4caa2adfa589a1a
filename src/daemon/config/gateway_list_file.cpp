#include "daemon/config/gateway_list_file.h"

#include <utility>

#include "core/membership/gateway_list_text.h"
#include "daemon/common/logging.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {

Result<GatewayList> load_gateway_list(const std::filesystem::path& path) {
  return read_text_file(path, kMaxGatewaysFileSize).and_then([&](const std::string& text) {
    return membership::parse_gateway_list(text, path.string());
  });
}

std::optional<GatewayList> GatewayListReloader::poll_list(bool is_requested) {
  if (path_.empty()) {
    return std::nullopt;
  }
  const auto text = reader_.read_text();
  if (!text) {
    error_ = reader_.get_stall_error();
    return std::nullopt;
  }
  const auto loaded_list = text->and_then([this](const std::string& content) {
    return membership::parse_gateway_list(content, path_.string());
  });
  const GatewayList list = loaded_list.value_or(GatewayList{});
  if (std::exchange(observed_list_, list) != list && !is_requested) {
    return std::nullopt;
  }
  std::string error;
  if (!loaded_list) {
    error = loaded_list.error().message;
  } else if (const auto result = membership::validate_successor(list, list_); !result) {
    error = path_.string() + ": " + result.error().message;
  }
  if ((std::exchange(error_, error) != error || is_requested) && !error.empty()) {
    log_message(LogLevel::error, "reload failed, so the previous gateway list applies: {}", error);
  }
  if (!error.empty() || std::exchange(list_, list) == list) {
    return std::nullopt;
  }
  log_message(LogLevel::info, "reloaded the gateway list: version {}, {} gateways", list.version,
              list.gateways.size());
  return list_;
}

}  // namespace mpdgram::daemon
