#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "mpdgram/result.h"

namespace mpdgram::console {

/// A state directory, which the operators of successive pages use one at a time. A log must be that
/// of one endpoint, so pages cannot share one (journal/console-operators.md).
struct PageSlot {
  std::size_t index = 0;
  std::filesystem::path state_directory;
};

inline constexpr std::string_view kSlotDirectoryPrefix = "pages/";

/// Limits the pages of a console. Thread-safe.
class PageSlots {
 public:
  /// So that one person cannot fill the console.
  static constexpr std::ptrdiff_t kMaxCountPerName = 64;

  PageSlots(std::filesystem::path state_directory, std::size_t max_count)
      : state_directory_(std::move(state_directory)), max_count_(max_count) {}

  /// Precedes the pages, none of which may wait for the disk. Their logs report a failure.
  void create_directories() const;

  /// Returns the lowest free slot, which is in use until the result is destroyed. That must precede
  /// this object's destruction.
  [[nodiscard]] Result<std::shared_ptr<const PageSlot>> reserve_slot(const std::string& name);

 private:
  [[nodiscard]] std::filesystem::path get_directory(std::size_t index) const;

  std::filesystem::path state_directory_;
  std::size_t max_count_;
  std::mutex mutex_;
  std::map<std::size_t, std::string> names_;  ///< By the index of the slot.
};

}  // namespace mpdgram::console
