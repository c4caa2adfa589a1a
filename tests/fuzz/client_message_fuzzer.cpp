// Feeds requests, as a local client can send them, to a worker's client port.

#include <cstdlib>

#include "core/send/admission.h"
#include "daemon/clients/client_port.h"
#include "fuzz/local_link.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

class ValidatingSender final : public PeerSender {
 public:
  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    if (const auto reason = send::validate_batch(io::read_host_time(), batch, options)) {
      return tl::unexpected{Refusal{*reason}};
    }
    return SendId{};
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override { return {1'000'000}; }
};

}  // namespace
}  // namespace mpdgram::daemon

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram;
  daemon::ValidatingSender sender;
  io::Poller poller = io::Poller::open().value();
  daemon::PortSet ports{sender, poller, daemon::PortSet::Peers::single};
  const std::shared_ptr mailbox = daemon::ClientMailbox::open().value();
  if (!daemon::add_client_port(ports, mailbox, ipc::PeerKind::gateways,
                               [](PeerId) { return Peer{}; })) {
    std::abort();
  }
  auto [client_end, daemon_end] = ipc::create_link().value();
  mailbox->post_message(std::make_shared<daemon::ClientLink>(
      daemon::ClientLink{std::move(daemon_end), std::make_shared<daemon::ClientRecord>()}));
  ports.handle_readable(0);
  wire::ByteReader input{std::as_bytes(std::span{data, size})};
  while (input.get_remaining_size() > 0) {
    test::write_next_part(input, client_end.socket);
    ports.handle_readable(0);
    ports.handle_event({.detail = Writable{}}, "gateway");
  }
  return 0;
}
