// The costs behind journal/packet-protection.md. Arguments: payload size, number of keys.

#include <benchmark/benchmark.h>

#include "core/crypto/noise.h"
#include "core/crypto/openssl_aead.h"
#include "core/crypto/packet_key.h"
#include "crypto/crypto_test_support.h"

namespace mpdgram::crypto {
namespace {

constexpr std::size_t kHeaderSize = 52;
/// Coprime to every key count, and too large for the prefetcher to follow.
constexpr std::size_t kKeyStride = 1237;

void seal_packets(benchmark::State& state, Cipher cipher) {
  std::vector<PacketKey> keys;
  while (std::ssize(keys) < state.range(1)) {
    keys.emplace_back(ConnectionSecret{cipher}, 0, Role::robot);
  }
  Bytes packet(kHeaderSize + state.range(0) + kTagSize);
  PacketNumber number = 0;
  while (state.KeepRunning()) {
    ++number;
    keys[number * kKeyStride % keys.size()].seal_packet(number, packet, kHeaderSize);
  }
}

void seal_packets_with_openssl(benchmark::State& state) {
  std::vector<OpenSslAead> keys;
  while (std::ssize(keys) < state.range(1)) {
    keys.emplace_back(Cipher::aes_256_gcm, Secret{});
  }
  const Bytes header(kHeaderSize);
  Bytes message(state.range(0) + kTagSize);
  PacketNumber number = 0;
  while (state.KeepRunning()) {
    keys[++number * kKeyStride % keys.size()].seal({}, header, message);
  }
}

void reject_forged_generation(benchmark::State& state) {
  PacketKey key{{}, 0, Role::robot};
  Bytes packet(kHeaderSize + kTagSize);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(key.open_packet(~PacketNumber{0}, packet, kHeaderSize));
  }
}

void compute_macs(benchmark::State& state) {
  const Bytes message(kHeaderSize);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(compute_mac({}, {message}));
  }
}

void answer_handshakes(benchmark::State& state) {
  SeededRandomSource random{1};
  const KeyPair gateway_key{draw_private_key(random)};
  NoiseInitiator initiator{
      {}, {}, KeyPair{draw_private_key(random)}, gateway_key.get_public_key(), random};
  Bytes request(kNoiseRequestOverhead);
  Bytes response(kNoiseResponseOverhead);
  benchmark::DoNotOptimize(initiator.write_request({}, request));
  while (state.KeepRunning()) {
    NoiseResponder responder{{}, {}, gateway_key};
    benchmark::DoNotOptimize(responder.read_request(request, {}).value());
    benchmark::DoNotOptimize(responder.write_response({}, response, random));
  }
}

BENCHMARK_CAPTURE(seal_packets, aes, Cipher::aes_256_gcm)
    ->ArgsProduct({{0, 1200}, {1, 1000, 12000}});
BENCHMARK(seal_packets_with_openssl)->ArgsProduct({{0, 1200}, {1, 1000, 12000}});
BENCHMARK_CAPTURE(seal_packets, chacha, Cipher::chacha20_poly1305)->ArgsProduct({{0, 1200}, {1}});
BENCHMARK(reject_forged_generation);
BENCHMARK(compute_macs);
BENCHMARK(answer_handshakes);

}  // namespace
}  // namespace mpdgram::crypto

BENCHMARK_MAIN();
