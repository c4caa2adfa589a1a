#include "daemon/config/gateway_list_file.h"

#include <utility>

#include "base/error.h"
#include "core/membership/gateway_list_text.h"
#include "daemon/common/logging.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {
namespace {

/// Fails unless `text` has a list of `fleet` that can follow the list `previous_id`.
Result<SharedGatewayList> parse_successor(const std::string& text,
                                          const std::filesystem::path& path,
                                          const membership::FleetIdentity& fleet,
                                          const wire::GatewayListId& previous_id) {
  return membership::parse_signed_list(text, path.string())
      .and_then([&](membership::SignedList list) -> Result<SharedGatewayList> {
        if (const auto result = fleet.check_successor(list, previous_id); !result) {
          return make_error(result.error().code, "{}: {}", path.string(), result.error().message);
        }
        return std::make_shared<const membership::SignedList>(std::move(list));
      });
}

}  // namespace

Result<SharedGatewayList> load_gateway_list(const std::filesystem::path& path,
                                            const membership::FleetIdentity& fleet) {
  return read_text_file(path, membership::kMaxListTextSize).and_then([&](const std::string& text) {
    return parse_successor(text, path, fleet, {});
  });
}

GatewayListReloader::GatewayListReloader(std::filesystem::path path,
                                         membership::FleetIdentity fleet,
                                         const SharedGatewayList& list)
    : path_(std::move(path)),
      fleet_(std::move(fleet)),
      reader_(path_, membership::kMaxListTextSize),
      list_id_(list ? list->id : wire::GatewayListId{}) {}

SharedGatewayList GatewayListReloader::poll_list(bool is_requested) {
  if (path_.empty()) {
    return nullptr;
  }
  const auto text = reader_.read_text();
  if (!text) {
    error_ = reader_.get_stall_error();
    return nullptr;
  }
  if (text != observed_text_) {
    observed_text_ = text;
    observed_list_ = text->and_then([this](const std::string& content) {
      return parse_successor(content, path_, fleet_, list_id_);
    });
    if (!is_requested) {
      return nullptr;
    }
  }
  const std::string error = observed_list_ ? "" : observed_list_.error().message;
  if ((std::exchange(error_, error) != error || is_requested) && !error.empty()) {
    log_message(LogLevel::error, "reload failed, so the previous gateway list applies: {}", error);
  }
  SharedGatewayList list = observed_list_.value_or(nullptr);
  if (!list || std::exchange(list_id_, list->id) == list->id) {
    return nullptr;
  }
  log_message(LogLevel::info, "reloaded the gateway list: version {}, {} gateways",
              list->id.version, list->content.entries.size());
  return list;
}

}  // namespace mpdgram::daemon
