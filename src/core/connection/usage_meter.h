#pragma once

#include <vector>

#include "base/link_usage.h"

namespace mpdgram::connection {

struct MultipathSubflow;

/// Accumulates the byte counts of one robot's subflows by path name, so that they outlast subflows
/// and connections. It does no work per packet.
class UsageMeter {
 public:
  /// The number of names before kOtherPathName.
  static constexpr std::size_t kMaxNameCount = 8;

  explicit UsageMeter(std::string robot_name) : usage_{.robot_name = std::move(robot_name)} {}

  /// `path` must stay valid until remove_subflow.
  void add_subflow(const MultipathSubflow& path) { subflows_.push_back({&path}); }
  void remove_subflow(const MultipathSubflow& path);
  [[nodiscard]] const LinkUsage& sample_usage(TimePoint now);
  PathUsage& find_or_create_usage(std::string_view name);

 private:
  /// How much of a subflow's traffic is in `usage_`.
  struct MeteredSubflow {
    const MultipathSubflow* path = nullptr;
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_received = 0;
  };

  void collect_counts(MeteredSubflow& subflow);

  std::vector<MeteredSubflow> subflows_;
  LinkUsage usage_;
  bool has_changed_ = false;
};

}  // namespace mpdgram::connection
