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
/// The counters of IP and UDP are within this many bytes of the start of both files.
constexpr std::size_t kCountersTextSize = 8192;

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

std::string_view take_word(std::string_view& text) {
  const auto is_space = [](char character) { return character == ' ' || character == '\t'; };
  const char* const start = std::ranges::find_if_not(text, is_space);
  const char* const end = std::find_if(start, text.end(), is_space);
  text = {end, text.end()};
  return {start, end};
}

/// `protocol` has neither the suffix ":" of IPv4 nor the suffix "6" of IPv6.
void add_counter(std::string_view protocol, std::string_view name, std::string_view digits,
                 InputCounters& counters) {
  std::int64_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (protocol == "Udp") {
    counters.udp_error_count += name == "InErrors" ? value : 0;
    counters.udp_read_count += name == "InDatagrams" ? value : 0;
  } else if (name == "InReceives" || name == "ReasmOKs") {
    counters.discarded_count += value;
  } else if (name == "InDelivers" || name == "ReasmReqds" || name == "InAddrErrors" ||
             name.ends_with("ForwDatagrams")) {
    counters.delivered_count += name == "InDelivers" ? value : 0;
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
  // IPv4 has a line of names and a line of values for each protocol. IPv6 has a line per counter.
  InputCounters counters;
  for (std::string_view text{buffer.data(), static_cast<std::size_t>(size)}; !text.empty();) {
    std::string_view line = take_line(text);
    const std::string_view protocol = line.substr(0, line.find(is_ipv6 ? '6' : ':'));
    if (protocol != "Ip" && protocol != "Udp") {
      continue;
    }
    line.remove_prefix(std::min(protocol.size() + 1, line.size()));
    std::string_view values = is_ipv6 ? line : take_line(text);
    take_word(values);  // The name for IPv6, and the protocol for IPv4.
    while (!values.empty()) {
      add_counter(protocol, take_word(line), take_word(values), counters);
    }
  }
  return counters;
}

}  // namespace mpdgram::daemon
