#include "lab/simulator/list_scenario.h"

#include <numeric>
#include <vector>

#include <fmt/ranges.h>

#include "lab/simulator/scenario_writer.h"

namespace mpdgram::simulator {

std::string generate_list_changes(std::uint64_t seed, std::uint32_t gateway_count,
                                  std::uint32_t end_s) {
  ScenarioWriter writer{seed * 3 + 1};  // Independent of the other tables' draws.
  std::vector<std::uint32_t> gateways(gateway_count);
  std::iota(gateways.begin(), gateways.end(), 0);
  const std::uint32_t last_index = writer.draw_count(1, 4);
  for (std::uint32_t index = 0; index <= last_index; ++index) {
    writer.begin_table("gateway_list");
    writer.write_number("at_s", static_cast<double>(end_s) * index / last_index);
    writer.write_number("version", index + 1);
    std::vector<std::uint32_t> members = gateways;
    std::vector<std::uint32_t> revoked;
    if (index > 0 && index < last_index) {
      const std::uint32_t kept_gateway = writer.draw_count(0, gateway_count - 1);
      std::erase_if(members, [&](std::uint32_t gateway) {
        const bool is_omitted = gateway != kept_gateway && writer.draw_chance(0.6);
        if (is_omitted && writer.draw_chance(0.6)) {
          revoked.push_back(gateway);
        }
        return is_omitted;
      });
      if (writer.draw_chance(0.5)) {
        writer.write_number("gateway", writer.draw_count(0, gateway_count - 1));
        writer.write_line(fmt::format("forged = {}", writer.draw_chance(0.5)));
      }
    }
    writer.write_line(fmt::format("members = [{}]", fmt::join(members, ", ")));
    writer.write_line(fmt::format("revoked = [{}]", fmt::join(revoked, ", ")));
  }
  return writer.get_text();
}

}  // namespace mpdgram::simulator
