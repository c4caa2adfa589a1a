// Compares the kernel's ways to send UDP packets over loopback. See journal/gateway-cpu.md.

#include <netinet/udp.h>

#include <benchmark/benchmark.h>

#include "lab/bench/transport.h"

namespace mpdgram::bench {
namespace {

constexpr std::size_t kFeedbackSize = 72;
constexpr std::size_t kSubflowCount = 448;
constexpr int kDataSize = 1268;
constexpr std::size_t kSlicesPerFrame = 8;

io::UdpSocket open_socket() { return get_or_throw(io::UdpSocket::open({kLoopback})); }

/// Times `send_packets`, and empties `receivers` between the iterations.
template <typename Function>
void measure_sends(benchmark::State& state, std::span<io::UdpSocket> receivers,
                   std::size_t packet_count, Function send_packets) {
  io::ReceiveBatch batch;
  while (state.KeepRunningBatch(packet_count)) {
    send_packets();
    state.PauseTiming();
    for (io::UdpSocket& receiver : receivers) {
      benchmark::DoNotOptimize(receiver.receive(batch));
    }
    state.ResumeTiming();
  }
}

enum class Method { sendto, sendmmsg, sendmmsg_with_source, connected_sockets, segmentation };

/// One small packet to each of many destinations, as a gateway sends.
void send_feedback(benchmark::State& state, Method method) {
  std::vector<io::UdpSocket> senders;
  std::vector<io::UdpSocket> receivers;
  for (std::size_t index = 0; index < kSubflowCount; ++index) {
    receivers.push_back(open_socket());
    get_or_throw(senders.emplace_back(open_socket()).connect(receivers.back().get_local_address()));
  }
  io::UdpSocket sender = open_socket();
  io::SendBatch batch;
  const std::vector<std::byte> packet(kFeedbackSize);
  const SocketAddress source = method == Method::sendmmsg_with_source ? kLoopback : SocketAddress{};
  measure_sends(state, receivers, kSubflowCount, [&] {
    for (std::size_t index = 0; index < kSubflowCount; ++index) {
      if (method == Method::sendto) {
        sender.send_to(receivers[index].get_local_address(), packet);
      } else if (method == Method::connected_sockets) {
        send(senders[index].get_descriptor(), packet.data(), packet.size(), 0);
      } else {
        batch.append_packet({.local = source, .remote = receivers[index].get_local_address()},
                            packet);
      }
      if (batch.is_full()) {
        sender.send(batch);
      }
    }
  });
}

/// Video frames to one destination, as a robot sends.
void send_frames(benchmark::State& state, Method method) {
  constexpr std::size_t kFrameCount = 8;
  io::UdpSocket sender = open_socket();
  io::UdpSocket receiver = open_socket();
  const int segment_size = method == Method::segmentation ? kDataSize : 0;
  setsockopt(sender.get_descriptor(), SOL_UDP, UDP_SEGMENT, &segment_size, sizeof(segment_size));
  io::SendBatch batch{kSlicesPerFrame};
  const std::vector<std::byte> frame(kSlicesPerFrame * kDataSize);
  measure_sends(state, {&receiver, 1}, kFrameCount * kSlicesPerFrame, [&] {
    for (std::size_t index = 0; index < kFrameCount; ++index) {
      if (method == Method::segmentation) {
        sender.send_to(receiver.get_local_address(), frame);
        continue;
      }
      while (!batch.is_full()) {
        batch.append_packet({.remote = receiver.get_local_address()},
                            std::span{frame}.first(kDataSize));
      }
      sender.send(batch);
    }
  });
}

BENCHMARK_CAPTURE(send_feedback, sendto, Method::sendto);
BENCHMARK_CAPTURE(send_feedback, sendmmsg, Method::sendmmsg);
BENCHMARK_CAPTURE(send_feedback, sendmmsg_with_source, Method::sendmmsg_with_source);
BENCHMARK_CAPTURE(send_feedback, connected_sockets, Method::connected_sockets);
BENCHMARK_CAPTURE(send_frames, sendmmsg, Method::sendmmsg);
BENCHMARK_CAPTURE(send_frames, segmentation, Method::segmentation);

}  // namespace
}  // namespace mpdgram::bench

BENCHMARK_MAIN();
