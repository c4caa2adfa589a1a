// Feeds messages, as a faulty daemon could send them, to a local client's link and state.

#include <cstdlib>

#include "api/client/worker_link.h"
#include "fuzz/local_link.h"
#include "runtime/ipc/attach_response.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram;
  auto [client_end, daemon_end] = ipc::create_link().value();
  ipc::ClaimTable claims = ipc::ClaimTable::map_memory(client_end.claim_memory).value();
  claims.open_claim(1);
  api::ClientState state;
  api::WorkerLink link{std::move(client_end.socket),
                       std::move(claims),
                       {.reply_timeout = {}},
                       ipc::PeerKind::robots,
                       state};
  SendId next_send_id = 0;
  wire::ByteReader input{std::as_bytes(std::span{data, size})};
  while (input.get_remaining_size() > 0 && !link.is_broken()) {
    test::write_next_part(input, daemon_end.socket);
    link.exchange_messages();
    if (const Payload payload; link.rank_route(PeerId{})) {
      std::ignore = link.send_batch(PeerId{}, next_send_id, {&payload, 1}, {.token = 7});
      next_send_id += 1;
    }
  }
  link.abandon_sends();
  state.reset_connections(ResetReason::daemon_lost);
  while (const auto datagram = state.receive_datagram()) {
    if (state.get_peer(datagram->peer) == nullptr) {
      std::abort();
    }
  }
  while (const auto event = state.poll_event()) {
    if (state.get_peer(event->peer) == nullptr) {
      std::abort();
    }
  }
  return 0;
}
