#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "core/connection/transfer.h"
#include "core/connection/usage_meter.h"
#include "core/subflow/subflow.h"

namespace mpdgram::connection {

/// The nonces of a join's two MP_JOIN options.
struct JoinNonces {
  std::uint32_t local = 0;
  std::uint32_t peer = 0;
};

/// A subflow with its multipath state.
struct MultipathSubflow : subflow::Subflow {
  using Subflow::Subflow;

  /// Records the arrival of the authenticated packet `number`.
  void record_arrival(TimePoint now, PacketNumber number) {
    // An end that sends no datagrams may expect no acknowledgement during a short outage.
    constexpr Duration kMinOutageDuration = std::chrono::milliseconds{200};
    constexpr PacketNumber kMinOutageLossCount = 3;
    if (is_in_service && now - last_receive_time >= kMinOutageDuration &&
        number > last_receive_number + kMinOutageLossCount) [[unlikely]] {
      outage_start_time = last_receive_time;
    }
    last_receive_time = now;
    last_receive_number = std::max(last_receive_number, number);
  }

  TimePoint last_receive_time;
  PacketNumber last_receive_number = 0;
  /// Whether the Transfer uses the subflow and the PathTable lists it.
  bool is_in_service = false;
  bool may_send_early = false;  ///< If true, it is in service in PARTOPEN too.
  bool is_metered = false;
  std::uint8_t priority = kDefaultPathPriority;
  std::uint8_t address_id = 0;  ///< The robot's Address ID.
  std::string name;
  std::optional<JoinNonces> nonces;    ///< Absent on the first subflow.
  std::vector<std::byte> init_cookie;  ///< The robot echoes it until the subflow opens.
  /// The Requests of a robot's join go to these in rotation. The first Response selects one.
  std::vector<SocketAddress> join_addresses;
  /// False on a path that seems dead, where that saves traffic and costs one more round trip.
  bool pads_requests = true;
  TimePoint next_rtt_report_time = kNever;
  TimePoint outage_start_time = kNever;  ///< See Connection::take_ended_outages.
};

/// Owns the subflows of a connection, and keeps the Transfer's view of them up to date.
class PathSet {
 public:
  using List = boost::container::static_vector<MultipathSubflow*, kMaxSubflows>;

  /// `meter` may be null. The constructor and the destructor do not use `transfer`.
  PathSet(Transfer& transfer, std::shared_ptr<UsageMeter> meter)
      : transfer_(transfer), meter_(std::move(meter)) {}
  PathSet(const PathSet&) = delete;
  PathSet& operator=(const PathSet&) = delete;
  ~PathSet();

  /// Returns the subflow whose identifier is `subflow_id`, or null.
  [[nodiscard]] MultipathSubflow* find_path(std::uint16_t subflow_id) const {
    MultipathSubflow* path = get_path(subflow_id % kMaxSubflows);
    return path != nullptr && path->identity.get_id() == subflow_id ? path : nullptr;
  }
  [[nodiscard]] MultipathSubflow* get_path(PathSlot slot) const { return slots_[slot].get(); }
  [[nodiscard]] bool is_in_service(PathSlot slot) const {
    return slots_[slot] && slots_[slot]->is_in_service;
  }
  [[nodiscard]] List list_paths() const;
  /// Returns true if `subflow_number` exceeds that of every subflow that has used its slot.
  [[nodiscard]] bool is_unused_number(std::uint64_t subflow_number) const;
  /// Returns true once any subflow has opened.
  [[nodiscard]] bool has_opened() const { return has_opened_; }

  void prefetch_state() const { prefetch_members<&PathSet::has_opened_, &PathSet::slots_>(*this); }

  /// Stores `path`, which replaces the subflow in its slot.
  MultipathSubflow& add_path(TimePoint now, std::unique_ptr<MultipathSubflow> path);
  void remove_path(TimePoint now, PathSlot slot);
  /// Gives the name of a path without a subflow an entry in the robot's LinkUsage.
  void register_name(std::string_view name) const {
    if (meter_ != nullptr) {
      meter_->find_or_create_usage(name);
    }
  }
  /// Call after a change to the state, route, priority or MTU of `path`.
  void update_path(TimePoint now, MultipathSubflow& path);
  /// Takes every subflow out of service, without a further call to the Transfer.
  void detach_transfer();

  [[nodiscard]] Duration get_rtt(const MultipathSubflow& path) const;
  [[nodiscard]] bool is_responsive(TimePoint now, const MultipathSubflow& path) const;
  /// Returns the subflow for transmission number `attempt` of a control message, or null. Attempts
  /// cycle through the responsive subflows, best first. Every third one tries an unresponsive
  /// subflow instead, which may still work in the sending direction.
  [[nodiscard]] MultipathSubflow* select_control_path(TimePoint now, std::uint64_t attempt) const;

 private:
  void destroy_path(std::unique_ptr<MultipathSubflow>& path);

  bool has_opened_ = false;
  std::array<std::unique_ptr<MultipathSubflow>, kMaxSubflows> slots_;
  Transfer& transfer_;
  std::shared_ptr<UsageMeter> meter_;
  std::array<std::uint64_t, kMaxSubflows> latest_numbers_{};
};

}  // namespace mpdgram::connection
