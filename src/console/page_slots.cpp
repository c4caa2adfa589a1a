#include "console/page_slots.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace mpdgram::console {

std::filesystem::path PageSlots::get_directory(std::size_t index) const {
  return state_directory_ / fmt::format("{}{}", kSlotDirectoryPrefix, index);
}

void PageSlots::create_directories() const {
  std::error_code error;
  for (std::size_t index = 0; index < max_count_ && !error; ++index) {
    std::filesystem::create_directories(get_directory(index), error);
  }
}

Result<std::shared_ptr<const PageSlot>> PageSlots::reserve_slot(const std::string& name) {
  const std::scoped_lock lock{mutex_};
  if (names_.size() >= max_count_) {
    return make_error("the console has its {} pages (--max-pages)", max_count_);
  }
  if (std::ranges::count(std::views::values(names_), name) >= kMaxCountPerName) {
    return make_error("{} has {} pages on this console", name, kMaxCountPerName);
  }
  std::size_t index = 0;
  while (!names_.try_emplace(index, name).second) {
    ++index;
  }
  return std::shared_ptr<const PageSlot>{new PageSlot{index, get_directory(index)},
                                         [this](const PageSlot* slot) {
                                           const std::unique_ptr<const PageSlot> owner{slot};
                                           const std::scoped_lock erase_lock{mutex_};
                                           names_.erase(slot->index);
                                         }};
}

}  // namespace mpdgram::console
