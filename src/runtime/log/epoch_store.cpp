#include "runtime/log/epoch_store.h"

#include <algorithm>
#include <functional>
#include <thread>

#include "runtime/io/background_thread.h"
#include "runtime/log/counter_file.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::log {
namespace {

constexpr std::chrono::seconds kRetryInterval{10};
constexpr std::chrono::seconds kMaxWriteWait{2};
/// A wall clock before this release has been reset.
constexpr std::chrono::sys_days kMinWallTime{std::chrono::year{2026} / 1 / 1};

Result<Epoch> write_reservation(const std::filesystem::path& path, Epoch reservation) {
  return create_directories_durably(path.parent_path())
      .and_then([&] { return write_counter_file(path, reservation); })
      .map([&] { return reservation; });
}

}  // namespace

Epoch to_epoch(std::chrono::system_clock::time_point wall_time) {
  const auto elapsed = std::chrono::floor<std::chrono::milliseconds>(wall_time.time_since_epoch());
  return std::max<std::int64_t>(elapsed.count(), 1);
}

EpochStore::EpochStore(const std::filesystem::path& state_directory,
                       std::chrono::system_clock::time_point wall_time, DiskAccess disk_access)
    : path_(state_directory / "epoch"),
      first_epoch_(std::max<Epoch>(read_counter_file(path_), to_epoch(wall_time))) {
  // A greater lead means that the clock is wrong, or was.
  const std::uint64_t lead_ms = first_epoch_ - to_epoch(wall_time);
  is_clock_behind_ = lead_ms > 2 * kBlockSize || wall_time < kMinWallTime;
  if (lead_ms <= 2 * kBlockSize) {
    std::this_thread::sleep_for(std::chrono::milliseconds{lead_ms});
  }
  if (disk_access == DiskAccess::blocking) {
    handle_write_result(write_reservation(path_, first_epoch_ + kBlockSize));
  }
}

Epoch EpochStore::get_epoch_limit() const {
  if (!pending_write_.valid() ||
      std::chrono::steady_clock::now() > write_start_time_ + kMaxWriteWait) {
    return UINT64_MAX;
  }
  return std::max<Epoch>(reservation_, to_epoch(std::chrono::system_clock::now()) + 1) - 1;
}

void EpochStore::update_latest_epoch(Epoch latest_epoch) {
  if (pending_write_.valid()) {
    if (pending_write_.wait_for(Duration::zero()) != std::future_status::ready) {
      return;
    }
    handle_write_result(pending_write_.get());
  }
  const Epoch epoch = std::max(latest_epoch, first_epoch_);
  if (epoch + kBlockSize / 2 >= reservation_ && std::chrono::steady_clock::now() >= retry_time_) {
    write_start_time_ = std::chrono::steady_clock::now();
    try {
      pending_write_ =
          io::start_background_task(std::bind_front(write_reservation, path_, epoch + kBlockSize));
    } catch (const io::ThreadStartError& error) {
      handle_write_result(tl::unexpected{Error{error.what(), ErrorCode::resource_exhausted}});
    }
  }
}

void EpochStore::handle_write_result(const Result<Epoch>& written_reservation) {
  failure_reporter_.handle_result(written_reservation.map([](Epoch /*reservation*/) {}));
  if (written_reservation) {
    reservation_ = *written_reservation;
    error_.reset();
  } else {
    error_ = written_reservation.error();
    retry_time_ = std::chrono::steady_clock::now() + kRetryInterval;
  }
}

}  // namespace mpdgram::log
