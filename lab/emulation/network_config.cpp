#include "lab/emulation/network_config.h"

#include <algorithm>

namespace mpdgram::emulation {

NetworkConfig slice_network(NetworkConfig config,
                            const std::function<bool(std::uint32_t robot)>& is_in_slice) {
  for (std::size_t index = 0; index < config.bottlenecks.size(); ++index) {
    BottleneckConfig& bottleneck = config.bottlenecks[index];
    const std::size_t instance_count = bottleneck.get_instance_index(config.robot_count - 1) + 1;
    std::vector<double> link_counts(instance_count);
    bottleneck.instance_shares.assign(instance_count, 0);
    for (const LinkConfig& link : config.links) {
      if (std::ranges::count(config.paths[link.path].bottlenecks, index) != 0) {
        const std::size_t instance = bottleneck.get_instance_index(link.robot);
        link_counts[instance] += 1;
        bottleneck.instance_shares[instance] += is_in_slice(link.robot) ? 1 : 0;
      }
    }
    for (std::size_t instance = 0; instance < instance_count; ++instance) {
      bottleneck.instance_shares[instance] /= std::max(link_counts[instance], 1.0);
    }
  }
  std::erase_if(config.links, [&](const LinkConfig& link) { return !is_in_slice(link.robot); });
  return config;
}

}  // namespace mpdgram::emulation
