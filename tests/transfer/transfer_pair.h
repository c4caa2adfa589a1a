#pragma once

// A robot's and a gateway's Transfer, each with its own clock, joined by links in virtual time.

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "core/connection/transfer.h"

namespace mpdgram::connection {

/// The time since the start of a test, on the true clock.
using TrueTime = Duration;

/// One direction of a path.
struct Link {
  Duration delay = 15ms;
  Duration jitter{};  ///< The most extra delay of a burst. The link does not reorder.
  double loss_ratio = 0;
  double rate_mbps = 1000;
  Duration max_queue_delay = 300ms;
  /// Transmitted packets leave together at multiples of this.
  Duration release_interval = 1ns;
  TrueTime busy_until{};
  Duration extra_delay{};
  std::size_t packet_count = 0;  ///< Lost packets included, as in `datagram_count`.
  std::size_t datagram_count = 0;
};

struct HostClock {
  TimePoint origin{1h};
  double drift_ppm = 0;
  Duration wall_clock_error{};
};

struct Delivery {
  SequenceNumber sequence = 0;
  SendId send_id = 0;
  Duration true_age{};
  Duration age_bound{};
  Priority priority = Priority::normal;
  bool starts_batch = true;
  bool ends_batch = true;
};

/// One end of the connection, with what its application has observed.
struct Host {
  template <typename Detail>
  [[nodiscard]] std::vector<Detail> get_events() const {
    std::vector<Detail> details;
    for (const EventDetail& event : events) {
      if (const auto* detail = std::get_if<Detail>(&event)) {
        details.push_back(*detail);
      }
    }
    return details;
  }
  [[nodiscard]] std::uint64_t count_outcomes(Outcome outcome) const;

  HostClock clock;
  path::EndpointContext context;
  std::array<std::optional<subflow::ReceiveHistory>, kMaxSubflows> histories;
  std::optional<Transfer> transfer;
  std::array<Link, kMaxSubflows> links;  ///< From this host to its peer.
  std::array<PacketNumber, kMaxSubflows> greatest_sent{};

  bool is_reading = true;
  bool is_suspended = false;  ///< Arriving packets wait, as in a socket buffer.
  bool is_disk_working = true;
  Duration commit_delay = 5ms;

  SendId next_send_id = 0;
  std::vector<SendId> accepted_ids;
  std::vector<Delivery> deliveries;
  std::vector<EventDetail> events;
  std::vector<TrueTime> event_times;  ///< Parallel to `events`.

  std::deque<std::function<void()>> pending_inputs;
  std::uint64_t batch_count = 0;
  bool is_committing = false;
};

struct PairConfig {
  TransportPolicy policy;
  std::optional<TransportPolicy> gateway_policy;  ///< Default: `policy`.
  std::vector<Duration> path_delays{15ms, 35ms};  ///< One way.
  HostClock robot_clock;
  HostClock gateway_clock{.origin = TimePoint{100h}};
  PacketNumber initial_number = 1000;
  std::optional<Duration> handshake_rtt;  ///< Default: the path's true RTT.
};

/// Batches that an application offers at regular intervals.
struct Load {
  Duration interval = 5ms;
  std::size_t batch_size = 1;
  std::size_t payload_size = 1200;
  Priority priority = Priority::normal;
  Duration lifetime = kDefaultLifetime;
  Duration capture_age{};  ///< The age of a datagram at the send call.
  /// By default, each priority has its own channel.
  std::optional<ChannelId> channel;
};

/// Fails the running test on any delivery that is corrupt, late, out of order or older than its age
/// bound.
class TransferPair {
 public:
  explicit TransferPair(PairConfig config = {});

  [[nodiscard]] TimePoint read_clock(const Host& host) const;
  void open_path(PathSlot slot);
  void close_path(PathSlot slot);
  void update_path(PathSlot slot, path::PathProperties properties);
  /// Both apply to both directions.
  void set_delay(PathSlot slot, Duration delay);
  void set_loss_ratio(PathSlot slot, double ratio);

  void advance_time(Duration duration);
  std::optional<RefusalReason> send_batch(Host& sender, const Load& load = {});
  void offer_load(Host& sender, Duration duration, const Load& load = {});
  /// Offers `load`, waits for one lifetime, and returns the share that was delivered.
  double measure_delivery_ratio(Host& sender, Duration duration, const Load& load = {});
  /// Offers `load`, and returns the share of the transmitted datagrams that took `slot`.
  double measure_path_share(Host& sender, PathSlot slot, Duration duration, const Load& load = {});
  /// Waits for all outcomes. Expects one true outcome per accepted datagram of `sender`, and one
  /// delivery or gap per transmitted one.
  void expect_complete_accounting(Host& sender);

  [[nodiscard]] Host& get_peer(const Host& host) { return &host == &robot ? gateway : robot; }
  [[nodiscard]] ConnectionStatistics get_statistics(const Host& host) const;
  [[nodiscard]] PathStatistics get_path_statistics(const Host& host, PathSlot slot) const;

  TrueTime now{};
  Host robot;
  Host gateway;
  /// Sees every packet before it is encoded, and may change it. Returns false to drop it.
  std::function<bool(const Host& sender, path::OutgoingPacket&)> filter;
  bool should_check_age = true;

 private:
  void schedule_input(TrueTime time, Host& host, std::function<void()> input);
  void run_host(Host& host);
  void read_datagrams(Host& host) const;
  void start_commit(Host& host);
  void transmit_packet(Host& sender, path::OutgoingPacket& packet);
  void deliver_packet(Host& receiver, path::IncomingPacket packet,
                      std::span<const std::byte> options) const;

  PairConfig config_;
  std::mt19937_64 random_{1};
  std::multimap<TrueTime, std::pair<Host*, std::function<void()>>> scheduled_inputs_;
};

}  // namespace mpdgram::connection
