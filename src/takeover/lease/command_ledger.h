#pragma once

#include <functional>
#include <map>

#include "takeover/lease/lease.h"
#include "takeover/stream/stream_receiver.h"

namespace mpdgram::takeover {

/// Owns the invariant that each accepted command is delivered or in a gap, at the robot and at each
/// observer, however its lease starts or ends.
///
/// Each takeover has an account, which is independent of the lease. It opens with the first command
/// or the acquisition, and closes only with the operator's closure. It counts every command
/// that has arrived or that a request has mentioned. The robot's gaps follow from those counts,
/// and the statuses state them to the observers.
class CommandLedger {
 public:
  /// Must deliver the command, or write a gap for it if the lease does not admit it.
  using CommandHandler = std::function<void(LeaseId, const Delivery&)>;
  using GapHandler = std::function<void(std::string_view operator_name, std::uint64_t count)>;

  /// `instance` is that of this process. Neither handler may call this object.
  CommandLedger(InstanceId instance, CommandHandler handle_command, GapHandler handle_gap);
  CommandLedger(const CommandLedger&) = delete;
  CommandLedger& operator=(const CommandLedger&) = delete;

  /// Continues the lease of the previous process, whose earlier commands are in no gap.
  void inherit_lease(const StoredLease& lease);
  /// Takes each new lease ID, and nothing after a release.
  void change_lease(TimePoint now, const std::optional<StoredLease>& lease, std::uint32_t term);
  /// `delivery` has carried `command`. Unless `is_admitted`, that does not wait.
  void insert_command(TimePoint now, const Command& command, Delivery delivery, bool is_admitted);
  /// Takes each request before the lease does.
  void handle_request(TimePoint now, const LeaseRequest& request);
  void handle_tick(TimePoint now);

  /// Returns LeaseStatus::closed_lease_digest for the answer to `request`.
  [[nodiscard]] std::uint64_t confirm_closure(TimePoint now, const LeaseRequest& request);
  /// Returns LeaseStatus::lease_progress.
  [[nodiscard]] std::vector<LeaseProgress> collect_progress(TimePoint now);
  /// Returns the commands of the latest lease. No other account holds any.
  [[nodiscard]] StreamReceiver& get_stream() const { return latest_->stream; }

 private:
  struct Account {
    Account(CommandLedger& ledger, std::uint64_t digest);

    /// The indices of substream `id` below `expired_end` have expired, and those below `end` will
    /// by `end_deadline`.
    void record_progress(SubstreamId id, std::uint64_t expired_end, std::uint64_t end,
                         TimePoint end_deadline);
    /// Makes gaps of all missing commands if `deadline` has passed.
    void expire_commands(TimePoint now);
    [[nodiscard]] LeaseProgress collect_progress();

    std::uint64_t lease_id_digest = 0;
    LeaseId lease_id{};         ///< 0 until a command or the acquisition.
    std::string operator_name;  ///< Empty until a request.
    std::optional<std::uint32_t> term;
    StreamReceiver stream;
    std::map<SubstreamId, SubstreamProgress> substreams;
    SubstreamId substream_cursor = 0;
    std::uint64_t command_count = 0;    ///< The sum of the ends of `substreams`.
    std::optional<TimePoint> deadline;  ///< The latest one, while any command is unexpired.
    TimePoint update_time = TimePoint::min();
    bool has_unknown_start = false;      ///< See LeaseProgress.
    bool is_restart_unreported = false;  ///< See report_restart.
  };

  [[nodiscard]] Account* find_account(std::uint64_t lease_id_digest);
  [[nodiscard]] Account& find_or_add_account(std::uint64_t lease_id_digest);
  [[nodiscard]] Account& find_or_add_account(LeaseId lease_id);
  /// Writes one gap, once, for whichever of the first `command_count` commands a restart has lost.
  void report_restart(Account& account, std::uint64_t command_count);
  /// Returns the account that the sender of `request` may update, or null.
  [[nodiscard]] Account* find_own_account(const LeaseRequest& request);

  std::uint64_t instance_digest_;
  CommandHandler handle_command_;
  GapHandler handle_gap_;
  std::map<std::uint64_t, Account> accounts_;  ///< In the order of their opening.
  std::uint64_t account_cursor_ = 0;
  Account* latest_;            ///< Of the latest lease, or a placeholder.
  bool is_renewable_ = false;  ///< That lease was not released.
};

}  // namespace mpdgram::takeover
