// Destroys connected robots at each stage of thread and process exit. It succeeds if the gateway,
// which is destroyed last, receives an authentic Reset from each.

#include <poll.h>

#include <cstdlib>
#include <thread>

#include <openssl/sha.h>

#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram {
namespace {

constexpr std::size_t kRobotCount = 4;

class Fleet {
 public:
  ~Fleet() {
    constexpr auto kReason = static_cast<std::size_t>(ResetReason::closed_by_peer);
    while (gateway_->get_statistics().resets[kReason] < kRobotCount) {
      process_endpoint(*gateway_);
    }
  }

  std::unique_ptr<Robot> connect_robot(const std::string& name) {
    if (!gateway_) {
      gateway_key_ = generate_private_key();
      gateway_ = open_gateway({.private_key = gateway_key_,
                               .state_directory = directory_.get_path() / "gateway",
                               .listen = "127.0.0.1:0"})
                     .value();
    }
    const PrivateKey key = generate_private_key();
    robots_.push_back({name, derive_public_key(key)});
    if (!gateway_->set_robots(robots_)) {
      std::abort();
    }
    auto robot = open_robot({.private_key = key,
                             .state_directory = directory_.get_path() / name,
                             .gateways = {{derive_public_key(gateway_key_),
                                           to_string(gateway_->get_listen_address())}},
                             .paths = {{.name = "loopback"}}})
                     .value();
    while (robot->get_statistics().connections_established == 0 ||
           gateway_->get_statistics().connections_established < robots_.size()) {
      process_endpoint(*robot);
      process_endpoint(*gateway_);
    }
    return robot;
  }

 private:
  static void process_endpoint(Endpoint& endpoint) {
    pollfd request{endpoint.get_descriptor(), POLLIN};
    poll(&request, 1, 1);
    endpoint.process();
  }

  TemporaryDirectory directory_;
  PrivateKey gateway_key_;
  std::vector<Peer> robots_;
  std::unique_ptr<Gateway> gateway_;
};

Fleet fleet;
std::unique_ptr<Robot> static_robot;
std::unique_ptr<Robot> exit_handler_robot;

void connect_thread_local_robot(const std::string& name) {
  thread_local std::unique_ptr<Robot> robot;
  robot = fleet.connect_robot(name);
}

}  // namespace
}  // namespace mpdgram

int main() {
  std::atexit([] { mpdgram::exit_handler_robot.reset(); });
  // The application uses OpenSSL before the library does.
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(digest.data(), 0, digest.data());
  std::thread{mpdgram::connect_thread_local_robot, "other-thread"}.join();
  mpdgram::connect_thread_local_robot("main-thread");
  mpdgram::exit_handler_robot = mpdgram::fleet.connect_robot("exit-handler");
  mpdgram::static_robot = mpdgram::fleet.connect_robot("static");
}
