#include "daemon/takeover/grant_memory.h"

#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

using takeover::StoredGrant;

struct Record {
  StoredGrant grant;
  Duration wall_clock_offset{};
};

struct Version1Record {
  takeover::SessionId session{};
  std::string operator_name;
  bool is_supervisor = false;
  bool is_held = false;
};

}  // namespace

GrantMemory::GrantMemory(takeover::InstallationId installation)
    : record_(fmt::format("/mpdgram-lease-{:016x}", static_cast<std::uint64_t>(installation))) {}

std::optional<StoredGrant> GrantMemory::load_grant() const {
  auto record = record_.load_value<Record>();
  if (!record) {
    return std::nullopt;
  }
  // The wall clock may have been stepped, or this process may be in another time namespace. The
  // lease lasts until both clocks have reached its expiry.
  record->grant.expiry +=
      std::max(record->wall_clock_offset - io::measure_wall_clock_offset({}), Duration::zero());
  return record->grant;
}

void GrantMemory::store_grant(const std::optional<StoredGrant>& grant) const {
  if (!grant) {
    record_.remove_value();
  } else if (const auto result =
                 record_.store_value(Record{*grant, io::measure_wall_clock_offset({})});
             !result) {
    log_message(LogLevel::warning, "{}; a restart of this daemon will end the takeover",
                result.error().message);
  }
}

void GrantMemory::import_version_1_record(takeover::InstallationId installation,
                                          Duration lease_duration) const {
  const SharedRecord source = GrantMemory{installation}.record_;
  if (const auto record = source.load_value<Version1Record>()) {
    store_grant(StoredGrant{record->session, record->operator_name, record->is_supervisor,
                            record->is_held ? io::read_host_time() + lease_duration : TimePoint{}});
    source.remove_value();
  }
}

}  // namespace mpdgram::daemon
