#include "daemon/takeover/lease_memory.h"

#include <fstream>

#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

using takeover::StoredLease;

struct Version1Record {
  takeover::LeaseId lease_id{};
  std::string operator_name;
  bool is_supervisor = false;
  bool is_held = false;
};

/// As release 0.4.0 has stored it.
struct Version2Record {
  takeover::LeaseId lease_id{};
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

LeaseMemory::LeaseMemory(takeover::InstallationId installation)
    : record_(fmt::format("/mpdgram-lease-{:016x}", static_cast<std::uint64_t>(installation))),
      clock_offset_(read_time_namespace_offset()) {}

std::optional<StoredLease> LeaseMemory::load_lease() const {
  auto lease = record_.load_value<StoredLease>();
  if (const auto record = lease ? std::nullopt : record_.load_value<Version2Record>()) {
    lease = {record->lease_id, record->operator_name, record->is_supervisor, record->expiry};
  }
  if (lease) {
    lease->expiry += clock_offset_;
  }
  return lease;
}

void LeaseMemory::store_lease(std::optional<StoredLease> lease) const {
  if (!lease) {
    record_.remove_value();
    return;
  }
  lease->expiry -= clock_offset_;
  if (const auto result = record_.store_value(*lease); !result) {
    log_message(LogLevel::warning, "{}; a restart of this daemon will end the takeover",
                result.error().message);
  }
}

void LeaseMemory::import_version_1_record(takeover::InstallationId installation,
                                          Duration lease_duration) const {
  const SharedRecord source = LeaseMemory{installation}.record_;
  if (const auto record = source.load_value<Version1Record>()) {
    store_lease(StoredLease{record->lease_id, record->operator_name, record->is_supervisor,
                            record->is_held ? io::read_host_time() + lease_duration : TimePoint{},
                            record->is_held});
    source.remove_value();
  }
}

}  // namespace mpdgram::daemon
