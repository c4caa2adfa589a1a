#include "runtime/log/counter_file.h"

#include <fstream>

#include <fmt/format.h>

#include "runtime/log/durable_file.h"

namespace mpdgram::log {
namespace {

/// A greater value is damage: as a time in milliseconds, it is millions of years ahead.
constexpr std::uint64_t kMaxCounterValue = std::uint64_t{1} << 56U;

}  // namespace

std::uint64_t read_counter_file(const std::filesystem::path& path) {
  std::uint64_t value = 0;
  std::ifstream{path} >> value;
  return value <= kMaxCounterValue ? value : 0;
}

Result<void> write_counter_file(const std::filesystem::path& path, std::uint64_t value) {
  const std::string text = fmt::format("{}\n", value);
  return replace_file_durably(path, std::as_bytes(std::span{text}));
}

}  // namespace mpdgram::log
