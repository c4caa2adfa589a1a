#pragma once

#include <memory>

#include "base/random_source.h"
#include "core/endpoint/tick_policy.h"
#include "runtime/driver/driver.h"
#include "runtime/driver/epoch_history_file.h"
#include "runtime/driver/socket_table.h"
#include "runtime/driver/thread_link.h"
#include "runtime/io/event_sources.h"
#include "runtime/log/log_writer.h"
#include "runtime/log/state_lock.h"

namespace mpdgram::driver {

/// The files that the workers of one endpoint share.
struct SharedFiles {
  std::shared_ptr<log::StateLock> state_lock;
  std::shared_ptr<log::Run> run;
  std::shared_ptr<io::PacketCapture> capture;  ///< Null without a capture file.
  /// Duplicates that keep every worker's socket open until the last worker ends. Closing one
  /// earlier would change the indices by which the kernel steers packets to the others.
  std::shared_ptr<const std::vector<io::FileDescriptor>> worker_sockets;
  std::shared_ptr<EpochHistoryFile> epoch_history;  ///< Null on a robot.
  std::shared_ptr<log::SegmentWriteTimes> write_times = std::make_shared<log::SegmentWriteTimes>();
};

/// Starts a run with `keys`, and locks the state directory, unless `operator_run` is given.
[[nodiscard]] Result<SharedFiles> open_shared_files(
    const std::filesystem::path& state_directory, const std::filesystem::path& capture_file,
    std::span<const PrivateKey> keys, std::shared_ptr<log::Run> operator_run = nullptr);

/// The operating system resources of one SocketDriver.
struct DriverResources {
  SharedFiles files;
  io::Poller poller;
  io::Timer timer;
  io::Notifier work_notifier;
  std::shared_ptr<log::LogWriter> log_writer;
};

[[nodiscard]] Result<DriverResources> open_driver_resources(const SharedFiles& files,
                                                            log::LogConfig log_config);

struct DriverOptions {
  io::Clock clock;
  /// The most packets per system call.
  std::size_t batch_capacity = io::kDefaultBatchCapacity;
  bool needs_wall_clock = false;
  std::uint8_t dscp = 0;  ///< For the sockets that the driver opens.
  double cpu_quota = 1;   ///< See endpoint::HostCounters.
  /// Bounds the reads of one process call, so that a flood cannot starve timers and the
  /// application.
  std::size_t max_packets_per_pass = 512;
  /// If null, the driver decides on its ticks. Otherwise it must outlive the driver, which must
  /// have no extra descriptor.
  ThreadLink* thread_link = nullptr;
};

/// Drives a core over UDP sockets, the host's clock and a log on disk.
///
/// The endpoint's descriptor is an epoll instance over the sockets, a timer for the next timeout,
/// the log writer's results, and a notifier that is set while work remains.
class SocketDriver : public Driver {
 public:
  /// `core` uses `random`.
  SocketDriver(std::unique_ptr<RandomSource> random, std::unique_ptr<endpoint::EndpointCore> core,
               DriverResources resources, const DriverOptions& options);

  [[nodiscard]] SocketTable& get_sockets() { return sockets_; }

  [[nodiscard]] TimePoint get_time() const final { return options_.clock.get_time(); }
  [[nodiscard]] int get_descriptor() const final { return resources_.poller.get_descriptor(); }
  [[nodiscard]] TimePoint get_next_timeout() const final { return ticks_.get_next_tick(); }
  void process() final;
  void handle_urgent_traffic() final { link_.has_urgent_traffic = true; }
  void flush() final;
  void set_event_observer(const EventObserver& observer) final { event_observer_ = observer; }
  void complete_statistics(Statistics& statistics) const override;

 protected:
  /// Adds the one descriptor of a derived class to the endpoint's descriptor.
  [[nodiscard]] Result<void> add_extra_descriptor(int descriptor);
  /// Runs in each process, before the core's timers. `is_readable` refers to the extra descriptor.
  virtual void process_extra_inputs(TimePoint /*now*/, bool /*is_readable*/) {}

 private:
  void submit_log_batches(TimePoint now);
  void read_wall_clock(TimePoint now);
  void update_ticks(TimePoint start_time, std::size_t packet_count);
  /// Returns true if the thread calls process without the descriptor becoming readable.
  [[nodiscard]] bool is_polled_by_thread() const {
    return link_.tick_mode != endpoint::TickMode::none;
  }
  void update_descriptor();
  void set_work_notified(bool has_work);
  void set_timer(TimePoint expiry);

  DriverOptions options_;
  DriverResources resources_;
  std::unique_ptr<RandomSource> random_;
  std::unique_ptr<endpoint::EndpointCore> core_;
  SocketTable sockets_;
  ThreadLink own_link_;
  ThreadLink& link_ = options_.thread_link != nullptr ? *options_.thread_link : own_link_;
  endpoint::TickPolicy ticks_{get_time()};  ///< Used only with `own_link_`.
  LogBatch log_batch_;
  EventObserver event_observer_;
  TimePoint timer_expiry_ = kNever;
  TimePoint wall_clock_read_time_ =
      options_.needs_wall_clock ? TimePoint::min() : kNever;  ///< The next.
  bool has_timer_expired_ = false;
  bool is_work_notified_ = false;
  bool is_close_processed_ = false;  ///< The core was closed at the end of the latest process.
};

}  // namespace mpdgram::driver
