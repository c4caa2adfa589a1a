#include "runtime/driver/gateway_store.h"

#include <utility>

#include "runtime/io/text_file.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::driver {
namespace {

constexpr const char* kStoreFileName = "learned-gateways";
constexpr std::size_t kMaxStoreFileSize = membership::kMaxGenerationCount << 18U;

}  // namespace

GatewayStore::GatewayStore(const RobotConfig& config)
    : membership_(std::make_shared<membership::Membership>(
          derive_public_key(config.private_key), config.gateways,
          read_optional_text_file(config.state_directory / kStoreFileName, kMaxStoreFileSize)
              .value_or(""))),
      file_(config.state_directory / kStoreFileName, membership_->format_text(),
            [](const std::string& text) { return text; }) {}

void GatewayStore::save_changes() {
  for (const auto& [is_warning, text] : membership_->take_notices()) {
    log::report_diagnostic(is_warning ? log::Severity::warning : log::Severity::info, text);
  }
  if (std::exchange(saved_revision_, membership_->get_revision()) != membership_->get_revision()) {
    file_.modify_content([&](std::string& text) {
      const std::string previous_text = std::exchange(text, membership_->format_text());
      return text != previous_text;
    });
  }
}

}  // namespace mpdgram::driver
