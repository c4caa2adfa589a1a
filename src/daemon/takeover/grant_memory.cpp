#include "daemon/takeover/grant_memory.h"

#include <fstream>

#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

using takeover::StoredGrant;

struct Version1Record {
  takeover::SessionId session{};
  std::string operator_name;
  bool is_supervisor = false;
  bool is_held = false;
};

/// As release 0.4.0 has stored it.
struct Version2Record {
  takeover::SessionId session{};
  std::string operator_name;
  bool is_supervisor = false;
  TimePoint expiry;
};

/// Returns how far this process's time namespace is ahead of the host's.
Duration read_time_namespace_offset() {
  std::ifstream offsets{"/proc/self/timens_offsets"};
  std::string clock_name;
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;
  while (offsets >> clock_name >> seconds >> nanoseconds) {
    if (clock_name == "boottime") {
      return std::chrono::seconds{seconds} + std::chrono::nanoseconds{nanoseconds};
    }
  }
  return {};
}

}  // namespace

GrantMemory::GrantMemory(takeover::InstallationId installation)
    : record_(fmt::format("/mpdgram-lease-{:016x}", static_cast<std::uint64_t>(installation))),
      clock_offset_(read_time_namespace_offset()) {}

std::optional<StoredGrant> GrantMemory::load_grant() const {
  auto grant = record_.load_value<StoredGrant>();
  if (const auto record = grant ? std::nullopt : record_.load_value<Version2Record>()) {
    grant = {record->session, record->operator_name, record->is_supervisor, record->expiry};
  }
  if (grant) {
    grant->expiry += clock_offset_;
  }
  return grant;
}

void GrantMemory::store_grant(std::optional<StoredGrant> grant) const {
  if (!grant) {
    record_.remove_value();
    return;
  }
  grant->expiry -= clock_offset_;
  if (const auto result = record_.store_value(*grant); !result) {
    log_message(LogLevel::warning, "{}; a restart of this daemon will end the takeover",
                result.error().message);
  }
}

void GrantMemory::import_version_1_record(takeover::InstallationId installation,
                                          Duration lease_duration) const {
  const SharedRecord source = GrantMemory{installation}.record_;
  if (const auto record = source.load_value<Version1Record>()) {
    store_grant(StoredGrant{record->session, record->operator_name, record->is_supervisor,
                            record->is_held ? io::read_host_time() + lease_duration : TimePoint{},
                            record->is_held});
    source.remove_value();
  }
}

}  // namespace mpdgram::daemon
