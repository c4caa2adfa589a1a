#include "runtime/membership/gateway_store.h"

#include "runtime/io/text_file.h"

namespace mpdgram::membership {
namespace {

constexpr std::size_t kMaxStoreFileSize = 1 << 18;

}  // namespace

GatewayStore::GatewayStore(const std::filesystem::path& state_directory)
    : path_(state_directory / "learned-gateways"),
      directory_(GatewayDirectory::parse_text(
          read_optional_text_file(path_, kMaxStoreFileSize).value_or(""))) {}

void GatewayStore::set_directory(GatewayDirectory directory) {
  if (directory == directory_) {
    return;
  }
  if (!writer_) {
    writer_.emplace(path_, [this] {
      const std::scoped_lock lock{mutex_};
      return directory_.format_text();
    });
  }
  const std::scoped_lock lock{mutex_};
  directory_ = std::move(directory);
  ++revision_;
  writer_->request_write();
}

}  // namespace mpdgram::membership
