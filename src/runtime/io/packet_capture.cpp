#include "runtime/io/packet_capture.h"

#include <netinet/in.h>

#include <fmt/format.h>

#include "base/packet_io.h"
#include "core/wire/byte_io.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::io {
namespace {

constexpr Duration kWriteInterval = std::chrono::milliseconds{50};
constexpr std::size_t kMaxBacklogSize = std::size_t{32} << 20U;
constexpr std::size_t kRecordHeaderSize = 16;
constexpr std::size_t kUdpHeaderSize = 8;
constexpr std::uint8_t kHopLimit = 64;

/// The magic number tells readers that the file is big-endian.
std::vector<std::byte> encode_file_header() {
  std::vector<std::byte> header(24);
  wire::ByteWriter writer{header};
  writer.write_integer<4>(0xA1B23C4D);  // Timestamps are in nanoseconds.
  writer.write_integer<4>(0x00020004);  // Version 2.4.
  writer.write_integer<8>(0);           // Reserved.
  writer.write_integer<4>(0xFFFF);      // The snapshot length.
  writer.write_integer<4>(101);         // LINKTYPE_RAW.
  return header;
}

/// Returns the sum of the 16-bit words of `bytes` (RFC 1071).
std::uint32_t sum_words(std::span<const std::byte> bytes) {
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    sum += std::to_integer<std::uint32_t>(bytes[index]) << (index % 2 == 0 ? 8U : 0U);
  }
  return sum;
}

void write_checksum(std::span<std::byte> field, std::uint32_t word_sum) {
  wire::ByteWriter{field}.write_integer<2>(0xFFFF - word_sum % 0xFFFF);
}

/// Fills `packet` with an IP header, a UDP header and `payload`.
void encode_packet(const SocketAddress& source, const SocketAddress& destination,
                   std::span<const std::byte> payload, std::span<std::byte> packet) {
  const bool is_ipv6 = source.family == AddressFamily::ipv6;
  const std::size_t udp_size = kUdpHeaderSize + payload.size();
  const auto source_ip = std::as_bytes(std::span{source.ip}).first(is_ipv6 ? 16 : 4);
  const auto destination_ip = std::as_bytes(std::span{destination.ip}).first(source_ip.size());

  wire::ByteWriter writer{packet};
  if (is_ipv6) {
    writer.write_integer<4>(0x60000000);  // Version, traffic class and flow label.
    writer.write_integer<2>(udp_size);
    writer.write_integer<1>(IPPROTO_UDP);
    writer.write_integer<1>(kHopLimit);
  } else {
    writer.write_integer<2>(0x4500);  // Version, header length and type of service.
    writer.write_integer<2>(packet.size());
    writer.write_integer<4>(0x4000);  // Identification 0, and the DF bit.
    writer.write_integer<1>(kHopLimit);
    writer.write_integer<1>(IPPROTO_UDP);
    writer.write_integer<2>(0);
  }
  writer.write_bytes(source_ip);
  writer.write_bytes(destination_ip);
  if (!is_ipv6) {
    write_checksum(packet.subspan(10), sum_words(packet.first(writer.get_size())));
  }
  writer.write_integer<2>(source.port);
  writer.write_integer<2>(destination.port);
  writer.write_integer<2>(udp_size);
  writer.write_integer<2>(0);
  writer.write_bytes(payload);
  const std::span<std::byte> udp = packet.last(udp_size);
  write_checksum(udp.subspan(6), sum_words(source_ip) + sum_words(destination_ip) + IPPROTO_UDP +
                                     udp_size + sum_words(udp));
}

}  // namespace

Result<std::shared_ptr<PacketCapture>> PacketCapture::open(const std::filesystem::path& path) {
  std::ofstream file{path, std::ios::binary};
  if (!file) {
    return make_system_error(fmt::format("cannot create capture file {}", path.string()));
  }
  return std::make_shared<PacketCapture>(std::move(file));
}

PacketCapture::PacketCapture(std::ofstream file)
    : file_(std::move(file)),
      backlog_(encode_file_header()),
      thread_(start_background_thread(
          [this](const std::stop_token& stop_token) { write_records(stop_token); })) {}

void PacketCapture::record_packet(Direction direction, SocketAddress local,
                                  const SocketAddress& remote, std::span<const std::byte> payload) {
  local.family = remote.family;
  const std::size_t packet_size = get_ip_udp_header_size(remote) + payload.size();
  const std::scoped_lock lock{mutex_};
  if (backlog_.size() >= kMaxBacklogSize) {
    error_ = Error{"the capture file omits packets because the disk is too slow"};
    return;
  }
  backlog_.resize(backlog_.size() + kRecordHeaderSize + packet_size);
  wire::ByteWriter writer{std::span{backlog_}.last(kRecordHeaderSize + packet_size)};
  const timespec time = to_timespec(read_system_clock(CLOCK_REALTIME));
  writer.write_integer<4>(time.tv_sec);
  writer.write_integer<4>(time.tv_nsec);
  writer.write_integer<4>(packet_size);  // The captured length.
  writer.write_integer<4>(packet_size);  // The original length.
  const bool is_sent = direction == Direction::sent;
  encode_packet(is_sent ? local : remote, is_sent ? remote : local, payload,
                writer.reserve_bytes(packet_size));
}

std::optional<Error> PacketCapture::get_error() const {
  const std::scoped_lock lock{mutex_};
  return error_;
}

void PacketCapture::write_records(const std::stop_token& stop_token) {
  std::vector<std::byte> records;
  std::unique_lock lock{mutex_};
  while (!stop_token.stop_requested() || !backlog_.empty()) {
    records.swap(backlog_);
    lock.unlock();
    file_.write(reinterpret_cast<const char*>(records.data()), std::ssize(records)).flush();
    records.clear();
    lock.lock();
    if (!file_ && !error_) {
      error_ = make_system_error("cannot write the capture file").value();
    }
    stop_condition_.wait_for(lock, stop_token, kWriteInterval, [] { return false; });
  }
}

}  // namespace mpdgram::io
