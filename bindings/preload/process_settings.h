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
  std::uint64_t clock_id = 0;  ///< See io::read_clock_id.
};

[[nodiscard]] const ProcessSettings& get_settings();

}  // namespace mpdgram::preload
