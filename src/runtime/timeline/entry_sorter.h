#pragma once

#include <fstream>
#include <functional>
#include <vector>

#include "mpdgram/result.h"
#include "runtime/timeline/entry.h"

namespace mpdgram::timeline {

using EntryVisitor = std::function<void(const Entry&)>;

/// Sorts any number of entries by time in bounded memory, with an external merge sort. Its files
/// are in the temporary directory, and have no names.
class EntrySorter {
 public:
  /// The sizes of the longest Entry::robot and Entry::gateway.
  struct NameSizes {
    std::size_t robot = 0;
    std::size_t gateway = 0;
  };
  struct RankedEntry {
    Entry entry;
    std::uint64_t rank = 0;  ///< Orders the entries of one time. It is unique.
  };

  /// Up to `max_buffered_count` entries need no file.
  explicit EntrySorter(std::size_t max_buffered_count) : max_buffered_count_(max_buffered_count) {}

  void add_entry(RankedEntry entry);
  [[nodiscard]] NameSizes get_name_sizes() const { return name_sizes_; }
  /// Fails if a file could not be written or read. It must be called at most once.
  [[nodiscard]] Result<void> visit_entries(const EntryVisitor& visitor);

 private:
  /// Sorted entries.
  struct Run {
    std::fstream stream;
    std::uint64_t entry_count = 0;
    unsigned merge_count = 0;
  };
  using RankedVisitor = std::function<void(const RankedEntry&)>;

  void write_buffer();
  /// Adds a run with the entries that `produce_entries` passes to its argument.
  void write_run(unsigned merge_count,
                 const std::function<void(const RankedVisitor&)>& produce_entries);
  void merge_runs(std::vector<Run> runs, const RankedVisitor& visitor);
  void record_failure();

  std::size_t max_buffered_count_;
  std::vector<RankedEntry> buffer_;
  std::vector<Run> runs_;  ///< In descending order of `merge_count`.
  NameSizes name_sizes_;
  Result<void> result_;
};

}  // namespace mpdgram::timeline
