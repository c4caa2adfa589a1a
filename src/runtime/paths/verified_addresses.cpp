#include "runtime/paths/verified_addresses.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace mpdgram::paths {
namespace {

constexpr std::size_t kMaxAddressFileSize = 1 << 20;
constexpr const char* kAddressFileName = "gateway-addresses";
/// Such as one from DNS, and one that the gateway has advertised.
constexpr int kMaxAddressesPerPath = 2;

VerifiedAddresses::Addresses read_addresses(const std::filesystem::path& path) {
  VerifiedAddresses::Addresses addresses;
  const auto parse_line = [&](std::istream& fields) {
    std::string destination;
    std::string address_text;
    fields >> destination >> address_text;
    std::string path_name;
    std::getline(fields >> std::ws, path_name);
    const auto address = parse_socket_address(address_text);
    if (address) {
      addresses[destination].push_back({*address, path_name});
    }
    return address.has_value();
  };
  static_cast<void>(
      log::read_state_lines(path, kMaxAddressFileSize, "HOST:PORT ADDRESS PATH", parse_line));
  return addresses;
}

std::string format_addresses(const VerifiedAddresses::Addresses& destinations) {
  std::string text = "# HOST:PORT ADDRESS PATH: where each gateway has last answered.\n";
  for (const auto& [destination, addresses] : destinations) {
    for (const auto& [address, path_name] : addresses) {
      fmt::format_to(std::back_inserter(text), "{} {} {}\n", destination, to_string(address),
                     path_name);
    }
  }
  return text;
}

}  // namespace

VerifiedAddresses::VerifiedAddresses(const std::filesystem::path& state_directory)
    : file_(state_directory / kAddressFileName, read_addresses(state_directory / kAddressFileName),
            format_addresses) {}

std::vector<SocketAddress> VerifiedAddresses::get_addresses(const std::string& destination) const {
  return file_.read_content([&](const Addresses& destinations) {
    std::vector<SocketAddress> addresses;
    if (const auto entries = destinations.find(destination); entries != destinations.end()) {
      std::ranges::transform(entries->second, std::back_inserter(addresses), &Entry::address);
    }
    return addresses;
  });
}

void VerifiedAddresses::add_address(const std::string& destination, const Entry& entry) {
  file_.modify_content([&](Addresses& destinations) {
    std::vector<Entry>& entries = destinations[destination];
    if (std::ranges::count(entries, entry) != 0) {
      return false;
    }
    entries.insert(entries.begin(), entry);
    int count = 0;
    std::erase_if(entries, [&](const Entry& other) {
      // Releases up to 0.3.0 saved no path.
      return (other.path_name == entry.path_name && ++count > kMaxAddressesPerPath) ||
             other == Entry{entry.address};
    });
    return true;
  });
}

}  // namespace mpdgram::paths
