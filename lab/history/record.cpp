#include "lab/history/record.h"

#include <fmt/format.h>

namespace mpdgram::history {

std::string describe_process(const ProcessId& process) {
  std::string name =
      fmt::format("{} {}", process.role == ProcessRole::robot ? "robot" : "gateway", process.index);
  return process.incarnation == 0 ? name
                                  : fmt::format("{} (restart {})", name, process.incarnation);
}

}  // namespace mpdgram::history
