#include "daemon/channels/input_counters.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>
#include <string_view>

namespace mpdgram::daemon {
namespace {

constexpr const char* kIpv4CountersPath = "/proc/thread-self/net/snmp";
constexpr const char* kIpv6CountersPath = "/proc/thread-self/net/snmp6";
/// The counters of incoming packets are within this many bytes of the start of both files.
constexpr std::size_t kCountersTextSize = 1024;

std::string_view take_word(std::string_view& text) {
  constexpr std::string_view kSeparators = " \t\n";
  text.remove_prefix(std::min(text.find_first_not_of(kSeparators), text.size()));
  const std::string_view word = text.substr(0, text.find_first_of(kSeparators));
  text.remove_prefix(word.size());
  return word;
}

void add_counter(std::string_view name, std::string_view digits, InputCounters& counters) {
  std::int64_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value);
  name.remove_prefix(name.starts_with("Ip6") ? 3 : 0);
  if (name == "InDelivers") {
    counters.delivered_count = value;
  }
  if (name == "InReceives" || name == "ReasmOKs") {
    counters.discarded_count += value;
  } else if (name == "InDelivers" || name == "ReasmReqds" || name == "InAddrErrors" ||
             name.ends_with("ForwDatagrams")) {
    counters.discarded_count -= value;
  }
}

}  // namespace

Result<InputCounterReader> InputCounterReader::open() {
  return io::adopt_descriptor(::open(kIpv4CountersPath, O_RDONLY | O_CLOEXEC),
                              std::string{"cannot read "} + kIpv4CountersPath)
      .map([](io::FileDescriptor ipv4_file) {
        InputCounterReader reader;
        reader.ipv4_file_ = std::move(ipv4_file);
        reader.ipv6_file_ = io::FileDescriptor{::open(kIpv6CountersPath, O_RDONLY | O_CLOEXEC)};
        return reader;
      });
}

std::optional<InputCounters> InputCounterReader::read_counters(AddressFamily family) const {
  const bool is_ipv6 = family == AddressFamily::ipv6;
  std::array<char, kCountersTextSize> buffer{};
  const ssize_t size =
      pread((is_ipv6 ? ipv6_file_ : ipv4_file_).get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) {
    return std::nullopt;
  }
  // IPv4 has a line of names and a line of values. IPv6 has a name and a value on each line.
  std::string_view values{buffer.data(), static_cast<std::size_t>(size)};
  std::string_view first_line = values.substr(0, is_ipv6 ? 0 : values.find('\n'));
  values.remove_prefix(first_line.size());
  InputCounters counters;
  for (std::string_view& names = is_ipv6 ? values : first_line; !names.empty();) {
    const std::string_view name = take_word(names);
    add_counter(name, take_word(values), counters);
  }
  return counters;
}

}  // namespace mpdgram::daemon
