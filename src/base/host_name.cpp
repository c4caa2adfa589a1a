#include "base/host_name.h"

#include <arpa/inet.h>

#include <algorithm>
#include <vector>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/error.h"
#include "base/quote.h"

namespace mpdgram {
namespace {

constexpr std::size_t kMaxDnsNameSize = 253;
constexpr std::size_t kMaxDnsLabelSize = 63;

/// Resolvers accept underscores, which the names of containers often have.
bool is_dns_label(const std::string& label) {
  return !label.empty() && label.size() <= kMaxDnsLabelSize &&
         std::ranges::all_of(label, [](char character) {
           return (character >= 'a' && character <= 'z') ||
                  (character >= 'A' && character <= 'Z') ||
                  (character >= '0' && character <= '9') || character == '-' || character == '_';
         });
}

bool is_host(std::string host) {
  if (host.find(':') != std::string::npos) {
    const std::size_t scope_offset = host.find('%');
    return parse_ip_address(host.substr(0, scope_offset)) &&
           std::ranges::all_of(host,
                               [](char character) { return character > ' ' && character <= '~'; });
  }
  if (host.find_first_not_of("0123456789.") == std::string::npos) {
    in_addr address{};
    return inet_aton(host.c_str(), &address) != 0;  // As getaddrinfo does.
  }
  if (host.ends_with('.')) {
    host.pop_back();
  }
  std::vector<std::string> labels;
  boost::split(labels, host, boost::is_any_of("."));
  return host.size() <= kMaxDnsNameSize && std::ranges::all_of(labels, is_dns_label);
}

/// Returns true if `host` is an IPv4 address with a number whose leading 0 changes its value.
bool has_octal_number(const std::string& host) {
  std::vector<std::string> numbers;
  boost::split(numbers, host, boost::is_any_of("."));
  in_addr address{};
  return (host.find_first_not_of("0123456789.") == std::string::npos ||
          inet_aton(host.c_str(), &address) != 0) &&
         std::ranges::any_of(numbers, [](const std::string& number) {
           return number.starts_with('0') && number.find_first_of("xX") == std::string::npos &&
                  number.find_first_not_of('0') < number.size() - 1;
         });
}

}  // namespace

Result<HostPort> parse_host_port(std::string_view text) {
  return split_host_port(text).and_then([](const HostPort& parts) -> Result<HostPort> {
    if (has_octal_number(parts.host)) {
      return make_error("{} has a number with a leading 0, which would be octal; remove the zeros",
                        quote_text(parts.host));
    }
    if (!is_host(parts.host)) {
      return make_error(
          "{} is not an IP address or a host name, which has labels of 1 to {} ASCII letters, "
          "digits, '-' or '_', separated by dots",
          quote_text(parts.host), kMaxDnsLabelSize);
    }
    return parts;
  });
}

}  // namespace mpdgram
