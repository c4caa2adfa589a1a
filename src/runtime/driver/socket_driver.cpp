#include "runtime/driver/socket_driver.h"

#include "base/error.h"

namespace mpdgram::driver {
namespace {

// The smaller tokens are PathId values.
constexpr std::uint64_t kTimerToken = std::uint64_t{1} << 32U;
constexpr std::uint64_t kWorkToken = kTimerToken + 1;
constexpr std::uint64_t kLogToken = kTimerToken + 2;
constexpr std::uint64_t kExtraToken = kTimerToken + 3;

}  // namespace

Result<SharedFiles> open_shared_files(const std::filesystem::path& state_directory,
                                      const std::filesystem::path& capture_file,
                                      std::span<const PrivateKey> keys,
                                      std::shared_ptr<log::Run> operator_run) {
  const auto state_lock = operator_run ? nullptr : log::lock_state_directory(state_directory);
  return state_lock.and_then([&](auto lock) -> Result<SharedFiles> {
    std::vector<PublicKey> public_keys(keys.size());
    std::ranges::transform(keys, public_keys.begin(), derive_public_key);
    const auto run = operator_run ? std::move(operator_run)
                                  : std::make_shared<log::Run>(state_directory, public_keys,
                                                               /*is_operator=*/false, lock);
    if (capture_file.empty()) {
      return SharedFiles{lock, run};
    }
    return io::PacketCapture::open(capture_file).map([&](auto capture) {
      return SharedFiles{lock, run, std::move(capture)};
    });
  });
}

Result<DriverResources> open_driver_resources(const SharedFiles& files, log::LogConfig log_config) {
  log_config.run = files.run;
  log_config.state_lock = files.state_lock;
  log_config.write_times = files.write_times;
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto notifier = io::Notifier::open();
  auto log_writer = log::open_log_writer(log_config);
  return check_all(poller, timer, notifier, log_writer)
      .and_then([&] {
        return check_all(poller->add_descriptor(timer->get_descriptor(), kTimerToken),
                         poller->add_descriptor(notifier->get_descriptor(), kWorkToken),
                         poller->add_descriptor((*log_writer)->get_descriptor(), kLogToken));
      })
      .map([&] {
        return DriverResources{files, std::move(*poller), std::move(*timer), std::move(*notifier),
                               std::move(*log_writer)};
      });
}

SocketDriver::SocketDriver(std::unique_ptr<RandomSource> random,
                           std::unique_ptr<endpoint::EndpointCore> core, DriverResources resources,
                           const DriverOptions& options)
    : options_(options),
      resources_(std::move(resources)),
      random_(std::move(random)),
      core_(std::move(core)),
      sockets_(resources_.poller, options.clock, options.batch_capacity, resources_.files.capture) {
  read_wall_clock(get_time());
}

void SocketDriver::read_wall_clock(TimePoint now) {
  // A step cannot be told from the drift since the previous reading, so an idle endpoint reads too.
  constexpr Duration kMaxReadInterval = std::chrono::seconds{1};
  if (options_.needs_wall_clock) {
    core_->set_wall_clock_offset(now, io::measure_wall_clock_offset(options_.clock));
    if (now >= wall_clock_read_time_) {
      wall_clock_read_time_ = now + kMaxReadInterval;
    }
  }
}

Result<void> SocketDriver::add_extra_descriptor(int descriptor) {
  return resources_.poller.add_descriptor(descriptor, kExtraToken);
}

void SocketDriver::process() {
  // Precedes the poll, so that this pass reads every packet that has arrived by then.
  const TimePoint start_time = get_time();
  bool has_extra_input = false;
  if (is_polled_by_thread()) {
    sockets_.set_wakeups_enabled(false);
  } else {
    for (const std::uint64_t token : resources_.poller.wait_for_events(Duration::zero())) {
      has_timer_expired_ |= token == kTimerToken;
      has_extra_input |= token == kExtraToken;
      if (token < kTimerToken) {
        sockets_.mark_readable(static_cast<PathId>(token));
      }
    }
  }

  read_wall_clock(start_time);
  update_ticks(start_time, sockets_.receive_packets(*core_, options_.max_packets_per_pass,
                                                    link_.receive_batch));

  const TimePoint now = get_time();
  core_->get_load_monitor().finish_read(start_time, now, sockets_.has_backlog(), [this] {
    return endpoint::HostCounters{link_.read_cpu_time(), sockets_.count_receive_drops(),
                                  options_.cpu_quota};
  });
  while (const auto commit = resources_.log_writer->poll_commit()) {
    core_->handle_log_commit(now, commit->batch_id, commit->is_durable);
  }
  process_extra_inputs(now, has_extra_input);
  if (core_->get_next_timeout() <= now) {
    core_->handle_timeout(now);
  }
  link_.has_handshake_burst |= core_->get_load_monitor().take_handshake_burst();
  is_close_processed_ = core_->is_closed();
  flush();
}

void SocketDriver::update_ticks(TimePoint start_time, std::size_t packet_count) {
  link_.packet_count += packet_count;
  link_.has_urgent_traffic |= core_->get_load_monitor().needs_prompt_reads();
  if (&link_ == &own_link_) {
    if (std::exchange(link_.has_urgent_traffic, false)) {
      ticks_.handle_urgent_traffic(start_time);
    }
    ticks_.handle_read(start_time, std::exchange(link_.packet_count, 0));
  }
  sockets_.set_wakeups_enabled(!ticks_.is_ticking() && !is_polled_by_thread());
}

void SocketDriver::flush() {
  const TimePoint now = get_time();
  sockets_.transmit_packets(*core_, now);
  submit_log_batches(now);
  update_descriptor();
}

void SocketDriver::submit_log_batches(TimePoint now) {
  while (core_->poll_log_batch(now, log_batch_)) {
    const WallTime wall_time = log::read_wall_time();
    for (EventRecord& record : log_batch_.events) {
      record.time =
          wall_time - std::chrono::floor<WallTime::duration>(get_time() - record.local_time);
      if (event_observer_) {
        event_observer_(record);
      }
    }
    resources_.log_writer->submit_batch(log_batch_);
  }
}

void SocketDriver::update_descriptor() {
  const bool has_work = core_->has_application_output() || sockets_.has_backlog() ||
                        (!is_close_processed_ && core_->is_closed());
  if (is_polled_by_thread()) {
    link_.has_work = has_work;
    link_.next_timeout = std::min(core_->get_next_timeout(), wall_clock_read_time_);
    set_work_notified(false);
    set_timer(kNever);
    return;
  }
  if (has_work && has_timer_expired_) {
    return;  // The timer keeps the descriptor readable until it is armed again.
  }
  set_work_notified(has_work);
  if (sockets_.has_backlog()) {
    return;  // The next process is due at once, and arms the timer.
  }
  // Under load the core's timers wait for the tick too.
  set_timer(ticks_.is_ticking() ? ticks_.get_next_tick()
                                : std::min(core_->get_next_timeout(), wall_clock_read_time_));
}

void SocketDriver::set_work_notified(bool has_work) {
  if (has_work && !is_work_notified_) {
    resources_.work_notifier.notify();
  } else if (!has_work && is_work_notified_) {
    resources_.work_notifier.clear();
  }
  is_work_notified_ = has_work;
}

void SocketDriver::set_timer(TimePoint expiry) {
  if (std::exchange(has_timer_expired_, false) || expiry != timer_expiry_) {
    resources_.timer.set_expiry(get_time(), expiry);
    timer_expiry_ = expiry;
  }
}

void SocketDriver::complete_statistics(Statistics& statistics) const {
  resources_.log_writer->fill_statistics(statistics);
  if (resources_.files.epoch_history) {
    statistics.state_error = resources_.files.epoch_history->get_error();
  }
  sockets_.fill_statistics(statistics);
}

}  // namespace mpdgram::driver
