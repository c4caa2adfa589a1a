#include "runtime/paths/verified_addresses.h"

#include <algorithm>
#include <sstream>

#include <fmt/format.h>

#include "runtime/io/text_file.h"

namespace mpdgram::paths {
namespace {

constexpr std::size_t kMaxAddressFileSize = 1 << 20;

}  // namespace

VerifiedAddresses::VerifiedAddresses(const std::filesystem::path& state_directory)
    : path_(state_directory / "gateway-addresses") {
  const std::string text = read_optional_text_file(path_, kMaxAddressFileSize).value_or("");
  for (const TextLine& line : split_content_lines(text)) {
    std::istringstream fields{std::string{line.text}};
    std::string destination;
    std::string address_text;
    fields >> destination >> address_text;
    if (const auto address = parse_socket_address(address_text)) {
      addresses_[destination].insert(*address);
    }
  }
}

std::set<SocketAddress> VerifiedAddresses::get_addresses(const std::string& destination) const {
  const std::scoped_lock lock{mutex_};
  const auto entry = addresses_.find(destination);
  return entry == addresses_.end() ? std::set<SocketAddress>{} : entry->second;
}

void VerifiedAddresses::update_addresses(const std::string& destination,
                                         std::set<SocketAddress> addresses) {
  const std::set<SocketAddress> previous_addresses = get_addresses(destination);
  std::set<SocketAddress> retained_addresses = previous_addresses;
  std::erase_if(retained_addresses, [&](const SocketAddress& address) {
    return std::ranges::count(addresses, address.family, &SocketAddress::family) != 0;
  });
  addresses.merge(retained_addresses);
  if (addresses == previous_addresses) {
    return;
  }
  if (!writer_) {
    writer_.emplace(path_, [this] { return format_addresses(); });
  }
  const std::scoped_lock lock{mutex_};
  addresses_[destination] = std::move(addresses);
  writer_->request_write();
}

std::string VerifiedAddresses::format_addresses() const {
  const std::scoped_lock lock{mutex_};
  std::string text = "# HOST:PORT ADDRESS: where each gateway has last answered.\n";
  for (const auto& [destination, addresses] : addresses_) {
    for (const SocketAddress& address : addresses) {
      fmt::format_to(std::back_inserter(text), "{} {}\n", destination, to_string(address));
    }
  }
  return text;
}

}  // namespace mpdgram::paths
