#include "runtime/io/link_resolver.h"

#include <ares.h>
#include <net/if.h>
#include <poll.h>

#include <array>
#include <charconv>
#include <sstream>

#include "base/error.h"
#include "runtime/io/native_address.h"
#include "runtime/io/text_file.h"

namespace mpdgram::io {
namespace {

constexpr std::uint16_t kDnsPort = 53;
constexpr std::size_t kMaxResolverFileSize = 1 << 16;

/// `scope` is the name or the index of an interface.
std::string get_device_name(const std::string& scope) {
  unsigned index = 0;
  std::from_chars(scope.data(), scope.data() + scope.size(), index);
  std::array<char, IF_NAMESIZE> name{};
  return ::if_indextoname(index, name.data()) != nullptr ? name.data() : scope;
}

/// The parser of c-ares 1.18 skips addresses with a scope.
void read_name_servers(const char* path, std::set<NameServer>& name_servers) {
  const std::string text = read_optional_text_file(path, kMaxResolverFileSize).value_or("");
  for (const TextLine& line : split_content_lines(text)) {
    std::istringstream fields{std::string{line.text}};
    std::string keyword;
    std::string value;
    fields >> keyword >> value;
    const auto separator = value.find('%');
    auto address = parse_ip_address(value.substr(0, separator));
    if (keyword == "nameserver" && address && !is_loopback(*address)) {
      address->port = kDnsPort;
      name_servers.insert({*address, separator == std::string::npos
                                         ? ""
                                         : get_device_name(value.substr(separator + 1))});
    }
  }
}

/// Since 1.24, c-ares parses the device of a name server, and ignores a link-local one without it.
std::string format_name_server(const LinkResolverOptions& options) {
  const bool has_device = ARES_VERSION >= 0x011800 && !options.device.empty();
  return to_string(options.name_server) + (has_device ? '%' + options.device : "");
}

void finish_link_lookup(void* handler, int status, int /*timeout_count*/, ares_addrinfo* result) {
  if (status != ARES_SUCCESS) {
    return;
  }
  std::set<SocketAddress> addresses;
  for (const ares_addrinfo_node* node = result->nodes; node != nullptr; node = node->ai_next) {
    addresses.insert(read_socket_address(*node->ai_addr));
  }
  ares_freeaddrinfo(result);
  if (!addresses.empty()) {
    (*static_cast<LinkResolver::AnswerHandler*>(handler))({addresses.begin(), addresses.end()});
  }
}

}  // namespace

std::set<NameServer> list_name_servers() {
  std::set<NameServer> name_servers;
  for (const char* path : {"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf",
                           "/run/NetworkManager/no-stub-resolv.conf"}) {
    read_name_servers(path, name_servers);
  }
  return name_servers;
}

Result<std::unique_ptr<LinkResolver>> LinkResolver::open(const LinkResolverOptions& options,
                                                         Poller& poller) {
  std::unique_ptr<LinkResolver> resolver{new LinkResolver{poller}};
  ares_options channel_options{
      .timeout = static_cast<int>(std::chrono::milliseconds{kLinkLookupTimeout}.count()),
      .tries = 1,
      .sock_state_cb =
          [](void* self, int descriptor, int is_readable, int is_writable) {
            static_cast<LinkResolver*>(self)->update_polling(
                descriptor, is_readable != 0 || is_writable != 0, is_writable != 0);
          },
      .sock_state_cb_data = resolver.get()};
  ares_channel& channel = resolver->channel_;
  int status = ares_init_options(
      &channel, &channel_options,
      ARES_OPT_FLAGS | ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB);
  if (status == ARES_SUCCESS) {
    status = ares_set_servers_ports_csv(channel, format_name_server(options).c_str());
  }
  if (status != ARES_SUCCESS) {
    return make_error("cannot use name server {}: {}", to_string(options.name_server),
                      ares_strerror(status));
  }
  ares_set_local_dev(channel, options.device.c_str());
  if (options.source.family == AddressFamily::ipv6) {
    ares_set_local_ip6(channel, options.source.ip.data());
  } else {
    ares_set_local_ip4(channel, ntohl(to_native_address(options.source).ipv4.sin_addr.s_addr));
  }
  return resolver;
}

LinkResolver::~LinkResolver() { ares_destroy(channel_); }

void LinkResolver::start_lookup(const HostPort& name, AddressFamily family,
                                AnswerHandler handle_answer) {
  // No name server is asked for this name (RFC 6761, 6.3), and c-ares 1.18 leaks its own answer.
  if (name.host == "localhost") {
    return;
  }
  const ares_addrinfo_hints hints{.ai_flags = ARES_AI_NUMERICSERV | ARES_AI_NOSORT,
                                  .ai_family = to_native_family(family)};
  ares_getaddrinfo(channel_, name.host.c_str(), std::to_string(name.port).c_str(), &hints,
                   finish_link_lookup, &handlers_.emplace_back(std::move(handle_answer)));
}

void LinkResolver::receive_answers() {
  // c-ares closes a socket after its last answer, which changes `descriptors_`.
  for (const int descriptor : std::set{descriptors_}) {
    // A TCP socket, which repeats a query after a truncated answer, is writable once connected.
    pollfd request{.fd = descriptor, .events = POLLOUT};
    const bool is_writable = ::poll(&request, 1, 0) > 0 && request.revents == POLLOUT;
    ares_process_fd(channel_, descriptor, is_writable ? descriptor : ARES_SOCKET_BAD);
  }
}

void LinkResolver::update_polling(int descriptor, bool is_open, bool has_output) {
  if (descriptors_.erase(descriptor) > 0) {
    poller_.remove_descriptor(descriptor);
  }
  if (is_open) {
    descriptors_.insert(descriptor);
    // After a failure, the answer waits for the caller's next receive_answers.
    static_cast<void>(poller_.add_descriptor(descriptor, 0, has_output));
  }
}

}  // namespace mpdgram::io
