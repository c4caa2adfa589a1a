#pragma once

// DNS over one chosen link, with c-ares. The system's resolver follows the default route only.

#include <chrono>
#include <functional>
#include <list>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "mpdgram/address.h"
#include "runtime/io/poller.h"

struct ares_channeldata;

namespace mpdgram::io {

/// How long a query waits for its answer.
inline constexpr std::chrono::seconds kLinkLookupTimeout{5};

struct NameServer {
  SocketAddress address;
  std::string device;  ///< The scope of a link-local address. Empty: any device may reach it.
  friend auto operator<=>(const NameServer&, const NameServer&) = default;
};

/// Returns the name servers outside this host: those of /etc/resolv.conf, and those to which the
/// local stub of systemd-resolved or NetworkManager forwards.
[[nodiscard]] std::set<NameServer> list_name_servers();

struct LinkResolverOptions {
  SocketAddress name_server;
  std::string device;    ///< Empty: the routing table decides.
  SocketAddress source;  ///< Unspecified: any. The port is ignored.
};

/// Queries one name server over one link, without blocking. It sends each query once, and again
/// over TCP if the answer is truncated. To retry, replace the resolver, which also changes the
/// source port.
class LinkResolver {
 public:
  using AnswerHandler = std::function<void(std::vector<SocketAddress>)>;

  /// The resolver's sockets are in `poller`, which must outlive it.
  [[nodiscard]] static Result<std::unique_ptr<LinkResolver>> open(
      const LinkResolverOptions& options, Poller& poller);
  LinkResolver(const LinkResolver&) = delete;
  LinkResolver& operator=(const LinkResolver&) = delete;
  ~LinkResolver();

  /// If `name` has addresses of `family`, this call or a later receive_answers passes them, sorted,
  /// to `handle_answer`.
  void start_lookup(const HostPort& name, AddressFamily family, AnswerHandler handle_answer);
  void receive_answers();

 private:
  explicit LinkResolver(Poller& poller) : poller_(poller) {}

  void update_polling(int descriptor, bool is_open, bool has_output);

  Poller& poller_;
  std::set<int> descriptors_;
  std::list<AnswerHandler> handlers_;
  ares_channeldata* channel_ = nullptr;
};

}  // namespace mpdgram::io
