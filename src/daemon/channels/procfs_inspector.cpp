#include <arpa/inet.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <fstream>
#include <sstream>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/duration_math.h"
#include "daemon/channels/socket_inspector.h"
#include "runtime/io/clock.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {
namespace {

constexpr const char* kIpv4TablePath = "/proc/thread-self/net/udp";
constexpr const char* kIpv6TablePath = "/proc/thread-self/net/udp6";
constexpr const char* kIpv4StatisticsPath = "/proc/thread-self/net/sockstat";
constexpr const char* kIpv6StatisticsPath = "/proc/thread-self/net/sockstat6";
/// Keeps the samples of one socket under about a tenth of the time.
constexpr Duration kSampleIntervalPerSocket = 60us;
/// A reading of the number of sockets takes 10 us.
constexpr Duration kSocketCountInterval = 100us;
/// While sockets open and close, a socket counts as closed if this many listings omit it.
constexpr int kMaxListingCount = 16;
/// The same for a socket that no earlier listing had. It is lower, since a port may stay closed.
constexpr int kMaxNewSocketListingCount = 4;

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
  fields >> std::dec >> entry.sample.cookie;
  skip_fields(2);  // ref, pointer
  fields >> entry.sample.drop_count;
  return fields ? std::optional{entry} : std::nullopt;
}

/// Returns the text of a table of sockets. Each read call walks the kernel's hash table from its
/// start, so none follows one that had space for another line.
std::string read_socket_table(const char* path) {
  constexpr ssize_t kMinFullPageSize = 3584;
  const io::FileDescriptor file{open(path, O_RDONLY | O_CLOEXEC)};
  std::array<char, 8192> buffer{};
  std::string text;
  for (ssize_t size = kMinFullPageSize; size >= kMinFullPageSize;) {
    size = read(file.get(), buffer.data(), buffer.size());
    text.append(buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  }
  return text;
}

/// Returns the number of bound UDP sockets in a sockstat file, or 0 if `file` is not open.
int read_socket_count(const io::FileDescriptor& file, std::string_view label) {
  std::array<char, 512> buffer{};
  const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), 0);
  const std::string_view text{buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
  int count = 0;
  if (const std::size_t position = text.find(label); position != std::string_view::npos) {
    std::from_chars(text.data() + position + label.size(), text.data() + text.size(), count);
  }
  return count;
}

class ProcfsInspector final : public SocketInspector {
 public:
  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration max_age) override {
    const bool is_new_port = observed_ports_.insert(destination.port).second;
    if (is_new_port || io::read_host_time() >= read_time_ + max_age) {
      read_tables(source, destination);
    }
    return sum_entries(source, destination);
  }

  std::optional<std::vector<ListedSocket>> list_sockets(PortRange ports) override {
    return select_entries(ports);
  }

  [[nodiscard]] Duration get_sample_interval() const override {
    return kMinSampleInterval + kSampleIntervalPerSocket * std::ssize(entries_);
  }

  /// Causes at most one additional listing per sample interval.
  TimePoint poll_change_time(TimePoint now) override {
    if (now >= next_poll_time_) {
      const bool has_changed = update_socket_count();
      next_poll_time_ = now + (has_changed ? get_sample_interval() : kSocketCountInterval);
      read_time_ = has_changed ? kDistantPast : read_time_;
    }
    return change_time_;
  }

 private:
  /// By local port and inode, because the kernel repeats a line if a socket opens during the read.
  using Entries = absl::btree_map<std::pair<std::uint16_t, std::uint64_t>, ListedSocket>;

  [[nodiscard]] static Entries list_entries() {
    Entries entries;
    for (const char* path : {kIpv4TablePath, kIpv6TablePath}) {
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

  /// Returns true if the count has changed.
  bool update_socket_count() {
    const int count = read_socket_count(ipv4_statistics_, "UDP: inuse ") +
                      read_socket_count(ipv6_statistics_, "UDP6: inuse ");
    const bool has_changed = std::exchange(socket_count_, count) != count;
    change_time_ = has_changed ? io::read_host_time() : change_time_;
    return has_changed;
  }

  /// The kernel skips a line if an earlier socket closes during a listing. So listings are repeated
  /// while an expected socket is missing, until two of them have the same sockets.
  void read_tables(const SocketAddress& source, const SocketAddress& destination) {
    update_socket_count();
    Entries listing = list_entries();
    const Entries previous_entries = std::exchange(entries_, listing);
    const auto is_observed = [&](const auto& key) { return observed_ports_.contains(key.first); };
    const auto is_missing = [&](const auto& key) {
      return is_observed(key) && !entries_.contains(key);
    };
    for (int count = 1; count < kMaxListingCount; ++count) {
      if (std::ranges::none_of(previous_entries, is_missing, &Entries::value_type::first) &&
          (count >= kMaxNewSocketListingCount || sum_entries(source, destination))) {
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
    read_time_ = io::read_host_time();
    update_idle_cookies(previous_entries);
  }

  void update_idle_cookies(const Entries& previous_entries) {
    absl::flat_hash_set<std::uint16_t> joined_ports;
    for (const auto& [key, entry] : entries_) {
      if (!previous_entries.contains(key)) {
        joined_ports.insert(entry.local.port);
      }
    }
    const auto previous_cookies = std::exchange(idle_cookies_, {});
    for (const auto& [key, entry] : entries_) {
      if (entry.sample.queue_size > 0 && (joined_ports.contains(entry.local.port) ||
                                          (previous_cookies.contains(entry.sample.cookie) &&
                                           previous_entries.at(key).sample == entry.sample))) {
        idle_cookies_.insert(entry.sample.cookie);
      }
    }
  }

  [[nodiscard]] std::vector<ListedSocket> select_entries(PortRange ports) const {
    std::vector<ListedSocket> selected;
    for (auto position = entries_.lower_bound({ports.first, 0});
         position != entries_.end() && position->first.first <= ports.last; ++position) {
      selected.push_back(position->second);
    }
    return selected;
  }

  [[nodiscard]] std::optional<SocketSample> sum_entries(const SocketAddress& source,
                                                        const SocketAddress& destination) const {
    std::vector<ListedSocket> candidates = select_entries({destination.port, destination.port});
    std::erase_if(candidates, [&](const auto& entry) {
      return !entry.accepts_destination(destination) || !entry.accepts_source(source);
    });
    const auto is_idle = [&](const auto& entry) {
      return idle_cookies_.contains(entry.sample.cookie);
    };
    if (!std::ranges::all_of(candidates, is_idle)) {
      std::erase_if(candidates, is_idle);
    }
    std::optional<SocketSample> sum;
    for (const ListedSocket& entry : candidates) {
      const SocketSample others = sum.value_or(SocketSample{});
      sum = SocketSample{.cookie = others.cookie + entry.sample.cookie,
                         .queue_size = others.queue_size + entry.sample.queue_size,
                         .drop_count = others.drop_count + entry.sample.drop_count};
    }
    return sum;
  }

  Entries entries_;
  absl::flat_hash_set<std::uint16_t> observed_ports_;  ///< Those passed to find_socket.
  /// The sockets whose backlog has not changed since another one was bound to their port, such as
  /// that of a hung instance of the application.
  absl::flat_hash_set<std::uint64_t> idle_cookies_;
  TimePoint read_time_ = kDistantPast;
  io::FileDescriptor ipv4_statistics_{open(kIpv4StatisticsPath, O_RDONLY | O_CLOEXEC)};
  io::FileDescriptor ipv6_statistics_{open(kIpv6StatisticsPath, O_RDONLY | O_CLOEXEC)};
  TimePoint next_poll_time_ = kDistantPast;
  int socket_count_ = 0;
  TimePoint change_time_ = kDistantPast;  ///< Of `socket_count_`.
};

}  // namespace

Result<std::unique_ptr<SocketInspector>> open_procfs_inspector() {
  if (!std::ifstream{kIpv4TablePath}) {
    return io::make_system_error(std::string{"cannot read "} + kIpv4TablePath);
  }
  return std::make_unique<ProcfsInspector>();
}

}  // namespace mpdgram::daemon
