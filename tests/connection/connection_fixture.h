#pragma once

#include <gtest/gtest.h>

#include "connection/connection_pair.h"

namespace mpdgram::connection {

using wire::PacketType;
using PacketPredicate = std::function<bool(const LinkPacket&)>;

inline PacketPredicate has_type(PacketType type) {
  return [type](const LinkPacket& packet) { return packet.get_type() == type; };
}

template <typename Suboption>
PacketPredicate has_option(PacketType type = PacketType::ack) {
  return [type](const LinkPacket& packet) {
    return packet.get_type() == type && packet.find_option<Suboption>();
  };
}

class ConnectionFixture : public testing::Test, public ConnectionPair {
 protected:
  /// From now on, appends the packets that satisfy `predicate`, or all, to `recorded_packets`.
  void record_packets(const PacketPredicate& predicate = {}) {
    filter = [this, predicate](const LinkPacket& packet) {
      if (!predicate || predicate(packet)) {
        recorded_packets.push_back(packet);
      }
      return true;
    };
  }

  /// Applies `edit` to the next packet that satisfies `predicate`, and records all Resets.
  void edit_next_packet(const PacketPredicate& predicate, const PacketEditor& edit) {
    filter = [this, predicate, edit, is_done = false](LinkPacket& packet) mutable {
      if (!is_done && predicate(packet)) {
        is_done = true;
        edit_packet(packet, edit);
      } else if (packet.get_type() == PacketType::reset) {
        recorded_packets.push_back(packet);
      }
      return true;
    };
  }

  void advertise_addresses(const std::vector<std::string>& texts) {
    std::vector<SocketAddress> addresses(texts.size());
    std::ranges::transform(texts, addresses.begin(),
                           [](const auto& text) { return parse_ip_address(text).value(); });
    gateway.connection->advertise_addresses(now, addresses);
  }

  std::vector<LinkPacket> recorded_packets;
};

inline ConnectionPair::PacketEditor append_options(const wire::Bytes& suffix) {
  return [suffix](wire::PacketHeader& /*header*/, wire::Bytes& options) {
    options.insert(options.end(), suffix.begin(), suffix.end());
  };
}

/// Returns an editor that overwrites each multipath `Suboption` with `replacement`.
template <typename Suboption>
ConnectionPair::PacketEditor overwrite_option(const wire::Bytes& replacement) {
  return [replacement](wire::PacketHeader& /*header*/, wire::Bytes& options) {
    options = wire::collect_bytes([&](wire::ByteWriter& writer) {
      for (const wire::Option& option : wire::read_options(options)) {
        const wire::Bytes bytes = wire::encode_options(option);
        writer.write_bytes(wire::find_multipath_option<Suboption>(bytes) ? replacement : bytes);
      }
    });
  };
}

}  // namespace mpdgram::connection
