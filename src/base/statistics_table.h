#pragma once

// The table of the numeric statistics. The C API's conversion, the sums over connections and
// workers, the status JSON and the metrics follow from it.
//
// Each function calls `visit(statistic, member...)` for each row, with that member of every struct
// in `structs`. A struct is the C++ type of mpdgram/statistics.h or its C counterpart.

#include <cstdint>
#include <string_view>

#include "base/reflection.h"
#include "mpdgram/statistics.h"

namespace mpdgram {

struct Statistic {
  enum class Kind : std::uint8_t {
    counter,  ///< Never decreases. The total is the sum of the parts.
    gauge,    ///< The total is the sum of the parts.
    maximum,  ///< A gauge whose total is the largest part.
  };

  std::string_view name;
  Kind kind = Kind::counter;
  std::string_view description;
};

#define MPDGRAM_ROW(member, kind, description) \
  visit(Statistic{#member, Statistic::Kind::kind, description}, structs.member...)

// A new member of one of the structs fails its assertion. Add a row if it is a std::uint64_t.

void visit_datagram_statistics(auto visit, auto&... structs) {
  static_assert(count_members<DatagramCounters>() == 8);
  MPDGRAM_ROW(sent, counter, "Datagrams transmitted.");
  MPDGRAM_ROW(acknowledged, counter, "Sent datagrams with confirmed delivery.");
  MPDGRAM_ROW(forwarded, counter, "Sent datagrams that the peer forwarded to a plain UDP socket.");
  MPDGRAM_ROW(unknown, counter, "Sent datagrams without confirmed delivery or forwarding.");
  MPDGRAM_ROW(delivered, counter, "Datagrams received on time, and passed to an application.");
  MPDGRAM_ROW(missed, counter, "Incoming datagrams that were lost or late.");
}

void visit_path_statistics(auto visit, auto&... structs) {
  static_assert(count_members<PathStatistics>() == 21);
  MPDGRAM_ROW(congestion_window_bytes, gauge, "The rate limit or the capacity, times the RTT.");
  MPDGRAM_ROW(bytes_in_flight, gauge, "Bytes sent, and neither acknowledged nor lost.");
  MPDGRAM_ROW(datagrams_sent, counter, "Datagrams transmitted.");
  MPDGRAM_ROW(packets_sent, counter, "Packets sent.");
  MPDGRAM_ROW(packets_received, counter, "Packets received.");
  MPDGRAM_ROW(packets_lost, counter, "Sent packets that were lost.");
  MPDGRAM_ROW(bytes_sent, counter, "IP bytes sent.");
  MPDGRAM_ROW(bytes_received, counter, "IP bytes received.");
}

void visit_endpoint_statistics(auto visit, auto&... structs) {
  static_assert(count_members<Statistics>() == 14);
  MPDGRAM_ROW(connections_established, counter, "Completed handshakes.");
  MPDGRAM_ROW(socket_receive_drops, counter, "Packets dropped at a full receive buffer.");
  MPDGRAM_ROW(socket_send_errors, counter, "Packets that the kernel refused to send.");
  MPDGRAM_ROW(clock_steps, counter, "Proven jumps between this clock and a peer's.");
  MPDGRAM_ROW(throttled_connections, gauge, "Peers that are limited for lack of CPU time.");
  MPDGRAM_ROW(log_failed_commits, counter, "Log commits that did not reach the disk.");
  MPDGRAM_ROW(gateway_list_version, maximum, "The version of the published or learned list.");
}

#undef MPDGRAM_ROW

}  // namespace mpdgram
