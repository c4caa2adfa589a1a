#include "lab/history/record.h"

#include <array>

#include <fmt/format.h>

namespace mpdgram::history {

std::string describe_process(const ProcessId& process) {
  constexpr std::array kRoleNames{"robot", "gateway", "harness", "operator"};
  std::string name =
      fmt::format("{} {}", kRoleNames.at(static_cast<std::size_t>(process.role)), process.index);
  return process.incarnation == 0 ? name
                                  : fmt::format("{} (restart {})", name, process.incarnation);
}

}  // namespace mpdgram::history
