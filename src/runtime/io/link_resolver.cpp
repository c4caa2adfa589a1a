#include "runtime/io/link_resolver.h"

#include <ares.h>

#include <cstring>

#include "base/error.h"
#include "runtime/io/native_address.h"

namespace mpdgram::io {
namespace {

constexpr std::uint16_t kDnsPort = 53;

void read_name_servers(std::string path, std::set<SocketAddress>& name_servers) {
  ares_options options{.resolvconf_path = path.data()};
  ares_channel channel = nullptr;
  if (ares_init_options(&channel, &options, ARES_OPT_RESOLVCONF) != ARES_SUCCESS) {
    return;
  }
  ares_addr_node* list = nullptr;
  ares_get_servers(channel, &list);
  for (const ares_addr_node* entry = list; entry != nullptr; entry = entry->next) {
    const bool is_ipv6 = entry->family == AF_INET6;
    SocketAddress address{.port = kDnsPort,
                          .family = is_ipv6 ? AddressFamily::ipv6 : AddressFamily::ipv4};
    std::memcpy(address.ip.data(), &entry->addr, is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr));
    if (!is_loopback(address)) {
      name_servers.insert(address);
    }
  }
  ares_free_data(list);
  ares_destroy(channel);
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

std::set<SocketAddress> list_name_servers() {
  std::set<SocketAddress> name_servers;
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
      .tries = 1,
      .sock_state_cb =
          [](void* self, int descriptor, int is_readable, int /*is_writable*/) {
            static_cast<LinkResolver*>(self)->update_polling(descriptor, is_readable != 0);
          },
      .sock_state_cb_data = resolver.get()};
  // A truncated answer has enough addresses, so TCP is not needed.
  channel_options.flags = ARES_FLAG_IGNTC;
  ares_channel& channel = resolver->channel_;
  int status = ares_init_options(&channel, &channel_options,
                                 ARES_OPT_FLAGS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB);
  if (status == ARES_SUCCESS) {
    status = ares_set_servers_ports_csv(channel, to_string(options.name_server).c_str());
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
    ares_process_fd(channel_, descriptor, ARES_SOCKET_BAD);
  }
}

void LinkResolver::update_polling(int descriptor, bool is_open) {
  if (!is_open) {
    descriptors_.erase(descriptor);
    poller_.remove_descriptor(descriptor);
  } else if (descriptors_.insert(descriptor).second) {
    // After a failure, the answer waits for the caller's next receive_answers.
    static_cast<void>(poller_.add_descriptor(descriptor, 0));
  }
}

}  // namespace mpdgram::io
