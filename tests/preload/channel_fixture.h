#pragma once

#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <string>
#include <thread>

#include <gmock/gmock.h>

#include "base/receipt_format.h"
#include "runtime/io/clock.h"
#include "runtime/io/clock_id.h"

namespace mpdgram::preload {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

inline constexpr Duration kLive = 1h;
inline constexpr Duration kExpired = -1s;

/// A UDP socket on the loopback address, with a port of its own.
struct LoopbackSocket {
  LoopbackSocket() {
    socklen_t size = sizeof(address);
    EXPECT_EQ(bind(descriptor, get_name(), size), 0);
    EXPECT_EQ(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size), 0);
  }
  LoopbackSocket(const LoopbackSocket&) = delete;
  LoopbackSocket& operator=(const LoopbackSocket&) = delete;
  ~LoopbackSocket() { close(descriptor); }

  [[nodiscard]] const sockaddr* get_name() const {
    return reinterpret_cast<const sockaddr*>(&address);
  }
  void send_to(const LoopbackSocket& receiver, std::string_view data) const {
    EXPECT_EQ(sendto(descriptor, data.data(), data.size(), 0, receiver.get_name(), sizeof(address)),
              data.size());
  }
  void set_option(int level, int name, const auto& value) const {
    EXPECT_EQ(setsockopt(descriptor, level, name, &value, sizeof(value)), 0);
  }

  int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

/// Returns the next datagram, or the name of the error.
inline std::string receive_text(int descriptor, int flags = 0, std::size_t capacity = 128) {
  std::string text(capacity, '\0');
  const ssize_t size = recv(descriptor, text.data(), text.size(), flags);
  return size < 0 ? strerrorname_np(errno) : text.substr(0, size);
}

inline int read_next_size(int descriptor) {
  int size = -1;
  EXPECT_EQ(ioctl(descriptor, FIONREAD, &size), 0);
  return size;
}

/// Plays a channel with receipts. A datagram's token is the start of its payload.
class ChannelTest : public testing::Test {
 protected:
  [[nodiscard]] receipts::Header make_header(std::string_view payload, Duration lifetime) const {
    receipts::Header header;
    header.receipt_port = ntohs(receipt_socket.address.sin_port);
    header.remaining_us = std::max(lifetime, Duration{}) / 1us;
    header.clock_id = clock_id;
    header.deadline_ns = (io::read_host_time() + lifetime).time_since_epoch().count();
    std::ranges::copy(std::as_bytes(std::span{payload.substr(0, header.token.size())}),
                      header.token.begin());
    return header;
  }
  static std::string encode_datagram(const receipts::Header& header, std::string_view payload) {
    return std::string{reinterpret_cast<const char*>(&header), sizeof(header)}.append(payload);
  }
  void send_datagram(std::string_view payload, Duration lifetime = kLive) const {
    daemon.send_to(application, encode_datagram(make_header(payload, lifetime), payload));
  }

  /// Queues a datagram "stale", and lets it expire after `is_seen` has returned true for it.
  /// On a host that is too slow for that, it tries again with a longer lifetime.
  void expire_after(const auto& is_seen) {
    for (Duration lifetime = 50ms;; lifetime *= 2) {
      send_datagram("stale", lifetime);
      const bool was_seen = is_seen();
      std::this_thread::sleep_for(lifetime + 1ms + lifetime / 10);  // NTP may slew the sleep.
      if (was_seen) {
        return;
      }
      ASSERT_THAT(take_receipts(), ElementsAre("expired stale"));
    }
  }

  /// Returns "read TOKEN" or "expired TOKEN" for each receipt that has been sent.
  [[nodiscard]] std::vector<std::string> take_receipts() const {
    std::vector<std::string> entries;
    daemon.send_to(receipt_socket, "end");
    for (std::string data;
         (data = receive_text(receipt_socket.descriptor, 0, receipts::kMaxReceiptSize)) != "end";) {
      receipts::decode_receipt(std::as_bytes(std::span{data}), [&](auto type, const auto& token) {
        const char* const text = reinterpret_cast<const char*>(token.data());
        entries.push_back((type == receipts::ReceiptType::read ? "read " : "expired ") +
                          std::string(text, strnlen(text, token.size())));
      });
    }
    return entries;
  }

  std::uint64_t clock_id = io::read_clock_id();
  LoopbackSocket daemon;
  LoopbackSocket receipt_socket;
  LoopbackSocket application;
  int descriptor = application.descriptor;
};

}  // namespace mpdgram::preload
