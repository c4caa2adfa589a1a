#include "runtime/paths/verified_addresses.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace mpdgram::paths {
namespace {

constexpr std::size_t kMaxAddressFileSize = 1 << 20;
constexpr const char* kAddressFileName = "gateway-addresses";

VerifiedAddresses::Addresses read_addresses(const std::filesystem::path& path) {
  VerifiedAddresses::Addresses addresses;
  const auto parse_line = [&](std::istream& fields) {
    std::string destination;
    std::string address_text;
    fields >> destination >> address_text;
    const auto address = parse_socket_address(address_text);
    if (address) {
      addresses[destination].insert(*address);
    }
    return address.has_value();
  };
  static_cast<void>(
      log::read_state_lines(path, kMaxAddressFileSize, "HOST:PORT ADDRESS", parse_line));
  return addresses;
}

std::string format_addresses(const VerifiedAddresses::Addresses& destinations) {
  std::string text = "# HOST:PORT ADDRESS: where each gateway has last answered.\n";
  for (const auto& [destination, addresses] : destinations) {
    for (const SocketAddress& address : addresses) {
      fmt::format_to(std::back_inserter(text), "{} {}\n", destination, to_string(address));
    }
  }
  return text;
}

}  // namespace

VerifiedAddresses::VerifiedAddresses(const std::filesystem::path& state_directory)
    : file_(state_directory / kAddressFileName, read_addresses(state_directory / kAddressFileName),
            format_addresses) {}

std::set<SocketAddress> VerifiedAddresses::get_addresses(const std::string& destination) const {
  return file_.read_content([&](const Addresses& addresses) {
    const auto entry = addresses.find(destination);
    return entry == addresses.end() ? std::set<SocketAddress>{} : entry->second;
  });
}

void VerifiedAddresses::update_addresses(const std::string& destination,
                                         std::set<SocketAddress> addresses) {
  std::set<SocketAddress> retained_addresses = get_addresses(destination);
  std::erase_if(retained_addresses, [&](const SocketAddress& address) {
    return std::ranges::count(addresses, address.family, &SocketAddress::family) != 0;
  });
  addresses.merge(retained_addresses);
  file_.modify_content([&](Addresses& destinations) {
    return std::exchange(destinations[destination], addresses) != addresses;
  });
}

}  // namespace mpdgram::paths
