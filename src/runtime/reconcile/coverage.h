#pragma once

// Decides which parts of an endpoint's log are among the inputs. It uses only what the segments
// state, never their locations, so any subset or arrangement of them gives true answers.

#include <set>
#include <vector>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::reconcile {

class Coverage {
 public:
  /// `is_snapshot` is as in ReconcileOptions. `log_index` must outlive the object.
  Coverage(const SegmentIndex& log_index, bool is_snapshot);

  /// Returns the sequence numbers for which the inputs hold every delivery that `receiver` has
  /// confirmed on the connection `key`, unless its disk has lost synced writes.
  [[nodiscard]] std::vector<SequenceInterval> get_covered_sequences(const ConnectionKey& key,
                                                                    Role receiver) const;
  /// Returns the sequence numbers for which the inputs hold all that `sender` has logged. If one
  /// has no record there, a failed commit or a crash has lost that. The last interval has no end if
  /// the inputs have the last logged send.
  [[nodiscard]] std::vector<SequenceInterval> get_logged_sends(const ConnectionKey& key,
                                                               Role sender) const;
  /// Returns true if the inputs have the client of every datagram of `sender` on the connection.
  [[nodiscard]] bool has_all_clients(const ConnectionKey& key, Role sender) const;
  /// Returns true if `writer` may have logged more of the connection `key` than the inputs have.
  [[nodiscard]] bool outlasts_log(const ConnectionKey& key, Role writer) const;
  /// Returns true if `writer`, which has logged the connection `key`, crashed or could not commit
  /// its last records in that run.
  [[nodiscard]] bool ends_in_crash(const ConnectionKey& key, Role writer) const;
  /// Returns true if `sender` may have sent datagrams after the last one that any log has. False
  /// for an operator, whose commands have the numbers of its takeover.
  [[nodiscard]] bool has_open_end(const ConnectionKey& key, Role sender) const;
  /// Returns true if `key` is of an operator and `role` is its end.
  [[nodiscard]] bool is_operator(const ConnectionKey& key, Role role) const {
    return role == Role::robot && log_index_.operator_keys.contains(key.robot_key);
  }

 private:
  enum class Tail : std::uint8_t {
    finished,  ///< Nothing is missing, and open connections continue in the next segment.
    crashed,   ///< Nothing that was confirmed may be missing, and open connections end here.
    stopped,   ///< The log stops here, and may lack records that were confirmed.
    partial,   ///< The original has, or will have, further commits.
  };

  [[nodiscard]] Tail classify_tail(std::size_t segment_index) const;
  [[nodiscard]] bool is_corrupt_copy(std::size_t segment_index) const;
  /// Returns true if damage to a copy may have removed records that the writer's disk has.
  [[nodiscard]] bool has_damaged_copy(const Appearance& appearance) const;
  /// For two appearances of one connection.
  [[nodiscard]] bool is_successor(const Appearance& earlier, const Appearance& later) const;

  const SegmentIndex& log_index_;
  bool is_snapshot_;
  std::set<std::string> corrupt_paths_;
  std::set<log::RunId> crashed_run_ids_;
};

}  // namespace mpdgram::reconcile
