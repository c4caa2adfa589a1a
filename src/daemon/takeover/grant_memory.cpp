#include "daemon/takeover/grant_memory.h"

#include "daemon/common/logging.h"

namespace mpdgram::daemon {

GrantMemory::GrantMemory(takeover::InstallationId installation)
    : record_(fmt::format("/mpdgram-lease-{:016x}", static_cast<std::uint64_t>(installation))) {}

std::optional<takeover::StoredGrant> GrantMemory::load_grant() const {
  return record_.load_value<takeover::StoredGrant>();
}

void GrantMemory::store_grant(const std::optional<takeover::StoredGrant>& grant) const {
  if (!grant) {
    record_.remove_value();
  } else if (const auto result = record_.store_value(*grant); !result) {
    log_message(LogLevel::warning, "{}; a restart of this daemon will end the takeover",
                result.error().message);
  }
}

}  // namespace mpdgram::daemon
