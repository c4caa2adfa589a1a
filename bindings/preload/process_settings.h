#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "runtime/program/preload_variables.h"

namespace mpdgram::preload {

/// What the library has read at the start of the process.
struct ProcessSettings {
  [[nodiscard]] bool has_port_list() const { return ports.front() != 0; }

  std::array<std::uint16_t, program::kMaxPortCount> ports{};  ///< Unused elements are 0.
  std::array<char, 6 * program::kMaxPortCount> port_list{};   ///< The text of `ports`.
  std::string_view library_path;
};

[[nodiscard]] const ProcessSettings& get_settings();
/// Returns true if `clock_id`, a result of io::read_clock_id, is that of this process.
[[nodiscard]] bool is_own_clock(std::uint64_t clock_id);

}  // namespace mpdgram::preload
