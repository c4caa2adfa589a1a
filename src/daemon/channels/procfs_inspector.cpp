#include <arpa/inet.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <sstream>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/address_checks.h"
#include "base/duration_math.h"
#include "daemon/channels/socket_inspector.h"
#include "runtime/io/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {
namespace {

/// Keeps the samples under about a tenth of the time.
constexpr Duration kSampleIntervalPerSocket = 60us;
/// While sockets open and close, a socket counts as closed if this many listings omit it.
constexpr int kMaxListingCount = 16;
/// The same for a socket that no earlier listing had. It is lower, since a port may stay closed.
constexpr int kMaxNewSocketListingCount = 4;

struct ListedSocket {
  SocketAddress local;
  SocketAddress remote;  ///< With port 0 unless the socket is connected.
  SocketSample sample;

  /// Considers neither IPV6_V6ONLY, nor the bound device, nor the choice of SO_REUSEPORT.
  [[nodiscard]] bool accepts(const SocketAddress& source, const SocketAddress& destination) const {
    const bool has_family =
        local.family == destination.family || local.family == AddressFamily::ipv6;
    return (local == destination || (is_wildcard(local) && has_family)) &&
           (remote.port == 0 || remote == source);
  }
};

/// Reads "ADDRESS:PORT" in hexadecimal. ADDRESS is one or four 32-bit words in host byte order.
SocketAddress read_address(std::istream& fields) {
  constexpr std::size_t kWordDigitCount = 8;
  std::string digits;
  SocketAddress address;
  std::getline(fields >> std::ws, digits, ':') >> std::hex >> address.port;
  std::array<std::uint32_t, 4> words{};
  for (std::size_t index = 0; index < std::min(words.size(), digits.size() / kWordDigitCount);
       ++index) {
    words[index] = static_cast<std::uint32_t>(
        std::stoul(digits.substr(index * kWordDigitCount, kWordDigitCount), nullptr, 16));
  }
  const bool is_mapped = words[0] == 0 && words[1] == 0 && words[2] == htonl(0xffff);
  address.ip = std::bit_cast<decltype(address.ip)>(is_mapped ? decltype(words){words[3]} : words);
  address.family =
      is_mapped || digits.size() == kWordDigitCount ? AddressFamily::ipv4 : AddressFamily::ipv6;
  return address;
}

std::optional<ListedSocket> parse_entry(const std::string& line) {
  std::istringstream fields{line};
  const auto skip_fields = [&](int count) {
    for (std::string field; count > 0; --count) {
      fields >> field;
    }
  };
  skip_fields(1);  // sl
  ListedSocket entry{read_address(fields), read_address(fields)};
  skip_fields(1);  // st
  fields.ignore(std::ssize(line), ':') >> std::hex >> entry.sample.queue_size;
  skip_fields(4);  // tr:tm->when, retrnsmt, uid, timeout
  fields >> std::dec >> entry.sample.inode;
  entry.sample.cookie = entry.sample.inode;
  skip_fields(2);  // ref, pointer
  fields >> entry.sample.drop_count;
  return fields ? std::optional{entry} : std::nullopt;
}

/// Returns the text of a table of sockets. Each read call walks the kernel's hash table from its
/// start, so none follows one that had space for another line.
std::string read_socket_table(const std::string& path) {
  constexpr ssize_t kMinFullPageSize = 3584;
  const io::FileDescriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  std::array<char, 8192> buffer{};
  std::string text;
  for (ssize_t size = kMinFullPageSize; size >= kMinFullPageSize;) {
    size = read(file.get(), buffer.data(), buffer.size());
    text.append(buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  }
  return text;
}

class ProcfsInspector final : public SocketInspector {
 public:
  explicit ProcfsInspector(const std::string& ipv4_path) : paths_{ipv4_path, ipv4_path + "6"} {}

  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration max_age) override {
    const bool is_new_port = observed_ports_.insert(destination.port).second;
    if (is_new_port || io::read_host_time() >= read_time_ + max_age) {
      read_tables(source, destination);
    }
    return select_sample(source, destination);
  }

  [[nodiscard]] Duration get_sample_interval() const override {
    return kMinSampleInterval +
           kSampleIntervalPerSocket * std::ssize(entries_) * std::max(open_port_count_, 1);
  }

 private:
  /// By local port and inode, because the kernel repeats a line if a socket opens during the read.
  using Entries = absl::btree_map<std::pair<std::uint16_t, std::uint64_t>, ListedSocket>;

  [[nodiscard]] Entries list_entries() const {
    Entries entries;
    for (const std::string& path : paths_) {
      std::istringstream file{read_socket_table(path)};
      std::string line;
      std::getline(file, line);  // The column titles.
      while (std::getline(file, line)) {
        if (const auto entry = parse_entry(line)) {
          entries[{entry->local.port, entry->sample.cookie}] = *entry;
        }
      }
    }
    return entries;
  }

  /// The kernel skips a line if an earlier socket closes during a listing. So listings are repeated
  /// while an expected socket is missing, until two of them have the same sockets.
  void read_tables(const SocketAddress& source, const SocketAddress& destination) {
    Entries listing = list_entries();
    const Entries previous_entries = std::exchange(entries_, listing);
    const auto is_observed = [&](const auto& key) { return observed_ports_.contains(key.first); };
    const auto is_missing = [&](const auto& key) {
      return is_observed(key) && !entries_.contains(key);
    };
    for (int count = 1; count < kMaxListingCount; ++count) {
      if (std::ranges::none_of(previous_entries, is_missing, &Entries::value_type::first) &&
          (count >= kMaxNewSocketListingCount || select_sample(source, destination))) {
        break;
      }
      const Entries earlier_listing = std::exchange(listing, list_entries());
      std::ranges::copy_if(listing, std::inserter(entries_, entries_.end()), is_missing,
                           &Entries::value_type::first);
      if (std::ranges::equal(listing, earlier_listing, {}, &Entries::value_type::first,
                             &Entries::value_type::first)) {
        break;
      }
    }
    open_port_count_ = 0;
    for (auto entry = entries_.begin(); entry != entries_.end();
         entry = entries_.upper_bound({entry->first.first, UINT64_MAX})) {
      open_port_count_ += is_observed(entry->first) ? 1 : 0;
    }
    read_time_ = io::read_host_time();
  }

  [[nodiscard]] std::optional<SocketSample> select_sample(const SocketAddress& source,
                                                          const SocketAddress& destination) const {
    std::optional<SocketSample> emptiest;
    std::uint64_t cookie_sum = 0;
    for (auto position = entries_.lower_bound({destination.port, 0});
         position != entries_.end() && position->first.first == destination.port; ++position) {
      if (const ListedSocket& entry = position->second; entry.accepts(source, destination)) {
        if (!emptiest || entry.sample.queue_size < emptiest->queue_size) {
          emptiest = entry.sample;
        }
        emptiest->cookie = cookie_sum += entry.sample.cookie;
      }
    }
    return emptiest;
  }

  std::array<std::string, 2> paths_;
  Entries entries_;
  absl::flat_hash_set<std::uint16_t> observed_ports_;  ///< Those passed to find_socket.
  int open_port_count_ = 0;  ///< Of those with a socket. Only they are sampled.
  TimePoint read_time_ = kDistantPast;
};

}  // namespace

Result<std::unique_ptr<SocketInspector>> open_table_inspector(const std::string& ipv4_path) {
  if (!std::ifstream{ipv4_path}) {
    return io::make_system_error("cannot read " + ipv4_path);
  }
  return std::make_unique<ProcfsInspector>(ipv4_path);
}

}  // namespace mpdgram::daemon
