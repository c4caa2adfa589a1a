#include "console/page_slots.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace mpdgram::console {

std::filesystem::path PageSlots::get_directory(std::size_t index) const {
  return state_directory_ / fmt::format("{}{}", kSlotDirectoryPrefix, index);
}

void PageSlots::create_directories() const {
  std::error_code error;
  for (std::size_t index = 0; index < kDirectoryFactor * max_count_ && !error; ++index) {
    std::filesystem::create_directories(get_directory(index), error);
  }
}

Result<std::shared_ptr<const PageSlot>> PageSlots::reserve_slot(const std::string& name) {
  std::unique_lock lock{mutex_};
  if (page_names_.size() >= max_count_) {
    return make_error("the console has its {} pages (--max-pages)", max_count_);
  }
  if (page_names_.count(name) >= kMaxCountPerName) {
    return make_error("{} has {} pages on this console", name, kMaxCountPerName);
  }
  if (directory_names_.size() >= kDirectoryFactor * max_count_ ||
      std::cmp_greater_equal(std::ranges::count(std::views::values(directory_names_), name),
                             kDirectoryFactor * kMaxCountPerName)) {
    return make_error("the console is still writing the logs of too many closed pages");
  }
  std::size_t index = 0;
  while (!directory_names_.try_emplace(index, name).second) {
    ++index;
  }
  const auto entry = page_names_.insert(name);
  lock.unlock();  // A failed allocation calls the deleters.
  const std::shared_ptr<void> directory_lock{this, [index](PageSlots* slots) {
                                               const std::scoped_lock erase_lock{slots->mutex_};
                                               slots->directory_names_.erase(index);
                                             }};
  return std::shared_ptr<const PageSlot>{new PageSlot{index, get_directory(index), directory_lock},
                                         [this, entry](const PageSlot* slot) {
                                           const std::unique_ptr<const PageSlot> owner{slot};
                                           const std::scoped_lock erase_lock{mutex_};
                                           page_names_.erase(entry);
                                         }};
}

}  // namespace mpdgram::console
