#pragma once

#include <cstdint>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "base/log_record.h"
#include "lab/history/record.h"

namespace mpdgram::history {

/// Maps the key of each robot and of each gateway to its index in the scenario.
using KeyIndex = std::map<PublicKey, std::uint32_t>;

/// Copies the durable log of one robot or gateway into a history.
class LogTap {
 public:
  /// `recorder` has the role and index of the log's owner, with any incarnation. Both arguments
  /// must outlive the tap.
  LogTap(const KeyIndex& key_index, Recorder& recorder)
      : key_index_(key_index), recorder_(recorder) {}

  /// Takes the durable batches in the order of the log.
  void observe_batch(const LogBatch& batch);

 private:
  struct OpenConnection {
    std::uint32_t robot = 0;
    ConnectionKey key;
  };

  void record_range(const RangeRecord& range);

  const KeyIndex& key_index_;
  Recorder& recorder_;
  absl::flat_hash_map<ConnectionId, OpenConnection> connections_;
};

}  // namespace mpdgram::history
