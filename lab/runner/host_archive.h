#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include <nlohmann/json.hpp>

#include "lab/runner/packed_history.h"

namespace mpdgram::runner {

inline constexpr const char* kArchiveExtension = ".mpdrun";

struct ArchivedHistory {
  history::ProcessId process;
  /// Nothing for the copy of a durable log, whose records have no times.
  std::optional<std::size_t> attempt_index;
  PackedHistory records;
};

/// Everything that one host recorded in a run. It is stored as one file of compressed CBOR.
struct HostArchive {
  std::size_t host_index = 0;
  nlohmann::json settings;  ///< From describe_settings.
  Duration time_resolution{1};
  std::vector<nlohmann::json> attempts;  ///< From Attempt::read_entries. Never empty.
  std::vector<ArchivedHistory> histories;
};

[[nodiscard]] Result<void> write_host_archive(const std::filesystem::path& path,
                                              const HostArchive& archive);
[[nodiscard]] Result<HostArchive> read_host_archive(const std::filesystem::path& path);

}  // namespace mpdgram::runner
