#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "mpdgram/result.h"

namespace mpdgram::console {

/// A state directory, which the operators of successive pages use one at a time. A log must be that
/// of one endpoint, so pages cannot share one (journal/console-operators.md).
struct PageSlot {
  std::size_t index = 0;
  std::filesystem::path state_directory;
  /// A copy keeps the directory in use after the slot's end, while the page's log is finished.
  std::shared_ptr<void> directory_lock;
};

inline constexpr std::string_view kSlotDirectoryPrefix = "pages/";

/// Limits the pages of a console. Thread-safe.
class PageSlots {
 public:
  /// So that one person cannot fill the console.
  static constexpr std::size_t kMaxCountPerName = 64;
  /// With the closed pages whose directories are in use, each limit is this many times as high.
  static constexpr std::size_t kDirectoryFactor = 2;

  PageSlots(std::filesystem::path state_directory, std::size_t max_count)
      : state_directory_(std::move(state_directory)), max_count_(max_count) {}

  /// Precedes the pages, none of which may wait for the disk. Their logs report a failure.
  void create_directories() const;

  /// Returns the lowest free slot, which counts as a page until the result is destroyed. That, and
  /// the release of its `directory_lock`, must precede this object's destruction.
  [[nodiscard]] Result<std::shared_ptr<const PageSlot>> reserve_slot(const std::string& name);

 private:
  [[nodiscard]] std::filesystem::path get_directory(std::size_t index) const;

  std::filesystem::path state_directory_;
  std::size_t max_count_;
  std::mutex mutex_;
  std::multiset<std::string> page_names_;
  std::map<std::size_t, std::string> directory_names_;  ///< By the index of the slot.
};

}  // namespace mpdgram::console
