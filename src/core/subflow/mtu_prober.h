#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/path_slot.h"
#include "core/wire/transfer_options.h"
#include "mpdgram/clock.h"

namespace mpdgram::subflow {

/// Finds the largest UDP payload that a path carries in the sending direction, with padded Syncs.
///
/// A round sends a trial probe and then a smaller reference probe. The trial has failed only if
/// the reference alone is acknowledged, so an outage is no evidence. The phases are:
///
///     verify   Try the current limit. Usually the first round succeeds and ends the probing.
///     search   Binary search for the largest size that passes.
///     confirm  Lower the limit once that size has passed and the next one failed, many times.
///     raise    Try the size above a lowered limit again: rarely, unless datagrams need it.
///
/// Every success above the presumed maximum resumes the search, which undoes random losses.
class MtuProber {
 public:
  static constexpr std::size_t kReferenceSize = 64;
  /// An MTU of 576 bytes is assumed to pass, unless the interface has less, or probes of that size
  /// stay unanswered. The search then starts at kMinLimit, which the smallest fragment needs.
  static constexpr std::size_t kAssumedLimit = 548;
  static constexpr std::size_t kMinLimit =
      wire::kMinFragmentSize + wire::kFragmentOverhead + wire::kDataPacketOverhead;

  /// What an MTU of 1,280 leaves with IPv6. Larger packets need a probe first (RFC 8899's
  /// BASE_PLPMTU).
  static constexpr std::size_t kUnvalidatedLimit = 1232;
  /// On a robot's new path, a datagram of 1,200 bytes is a probe itself (journal/path-mtu.md).
  static constexpr std::size_t kTentativeLimit = 1200 + wire::kDataPacketOverhead;

  /// The limit starts optimistically at `max_size`. The first round is due at `start_time`.
  MtuProber(TimePoint start_time, std::size_t max_size);

  /// Verifies the limit again, unless that is in progress. Congestion also causes restarts, so they
  /// take effect at most once per second.
  void restart_search(TimePoint now);
  /// Forgets what was validated, because the packets take another route from now on.
  void handle_route_change(TimePoint now);
  /// Notes that a Data packet above the minimum MTU of IPv6 has passed.
  void confirm_tentative_size() { is_tentative_size_confirmed_ = true; }
  /// Makes every Data packet above kUnvalidatedLimit wait for a probe.
  void clear_tentative_size() { tentative_size_ = 0; }
  /// Sets what the interface's MTU allows. Returns true if that is a change.
  bool set_max_size(TimePoint now, std::size_t max_size);
  /// Lowers the limit at once, because this host refuses packets above `size`.
  void lower_limit(TimePoint now, std::size_t size);
  /// Handles an ICMP report of the limit. It only shortens the search: `size` becomes the limit if
  /// the current limit fails and `size` passes (RFC 8899 section 4.6.2).
  void handle_reported_limit(TimePoint now, std::size_t size);
  /// Records that the application has offered a datagram whose packet has `size` bytes. Returns
  /// true if that has advanced the next probe.
  bool record_demand(TimePoint now, std::size_t size);

  /// Returns the size of the probe to send now as packet `number`. `rtt` is the path's.
  [[nodiscard]] std::optional<std::size_t> poll_probe(TimePoint now, Duration rtt,
                                                      PacketNumber number);
  void handle_sync_ack(TimePoint now, Duration rtt, PacketNumber acknowledged_number);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_time_; }

  /// Returns true if neither probe of the latest round was acknowledged.
  [[nodiscard]] bool is_unanswered() const { return is_unanswered_; }

  /// Returns the largest size that is not known to fail.
  [[nodiscard]] std::size_t get_limit() const { return limit_; }
  /// Returns that size, or during a search, the largest one that has passed so far.
  [[nodiscard]] std::size_t get_presumed_limit() const {
    return phase_ == Phase::verify ? limit_ : lower_bound_;
  }
  /// Returns the largest size that is known to pass.
  [[nodiscard]] std::size_t get_validated_size() const { return validated_size_; }
  /// Returns the largest size for Data packets.
  [[nodiscard]] std::size_t get_data_size() const {
    return std::min(limit_, std::max(passed_size_, kUnvalidatedLimit));
  }
  /// Returns a size up to which a datagram needs no fragments although it exceeds that, or 0.
  [[nodiscard]] std::size_t get_tentative_size() const { return std::min(limit_, tentative_size_); }

 private:
  enum class Phase : std::uint8_t { verify, search, confirm, raise };

  struct Probe {
    PacketNumber number = 0;
    std::size_t size = 0;
  };

  void verify_limit(TimePoint now, std::size_t limit);
  void enter_phase(Phase phase);
  void end_round();
  void finish_search(TimePoint now);
  void handle_success(TimePoint now, std::size_t size);
  void handle_failure(TimePoint now);
  [[nodiscard]] std::size_t get_trial_size() const;

  std::size_t max_size_;
  std::size_t limit_;
  std::size_t validated_size_ = 0;
  /// The largest size that has ever passed on this route. Failures may be due to congestion, which
  /// smaller packets would worsen, so only `limit_` overrides it.
  std::size_t passed_size_ = 0;
  std::size_t tentative_size_ = kTentativeLimit;
  bool is_tentative_size_confirmed_ = false;
  std::size_t base_size_ = kAssumedLimit;  ///< Losses below it have another cause.
  /// The bounds of the search: `lower_bound_` has passed, and `upper_bound_ + 1` has failed.
  std::size_t lower_bound_ = kAssumedLimit;
  std::size_t upper_bound_;
  std::size_t reported_limit_ = 0;  ///< From ICMP, for the current search.
  Phase phase_ = Phase::verify;
  unsigned failure_count_ = 0;
  unsigned unanswered_round_count_ = 0;
  std::optional<Probe> trial_;
  /// A large packet can be slower than its reference, so its acknowledgement may be a round late.
  std::optional<Probe> previous_trial_;
  std::optional<PacketNumber> reference_number_;
  bool is_reference_acknowledged_ = false;
  bool is_unanswered_ = false;
  Duration raise_interval_;
  TimePoint finish_time_;
  TimePoint next_time_;
};

}  // namespace mpdgram::subflow
