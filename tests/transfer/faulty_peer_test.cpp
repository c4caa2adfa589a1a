// An authenticated peer that sends arbitrary values. Most useful under the sanitizers.

#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"
#include "wire/transfer_options_support.h"

namespace mpdgram::connection {
namespace {

/// Replaces each field of `packet` with probability 2^-`probability_exponent`.
void falsify_fields(wire::TransferOptionGenerator& generator, unsigned probability_exponent,
                    path::OutgoingPacket& packet) {
  const auto replace_field = [&](auto& field, const auto& value) {
    bool should_replace = true;
    for (unsigned draw = 0; draw < probability_exponent; ++draw) {
      should_replace = should_replace && generator.draw_flag();
    }
    if (should_replace) {
      field = value;
    }
  };
  wire::TransferOptions& options = packet.options;
  const wire::TransferOptions arbitrary = generator.draw_feedback();
  replace_field(options.send_time, arbitrary.send_time);
  replace_field(options.ack_vector, arbitrary.ack_vector);
  replace_field(options.feedback, arbitrary.feedback);
  replace_field(options.receive_limit, arbitrary.receive_limit);
  replace_field(options.other_paths, arbitrary.other_paths);
  replace_field(options.progress, arbitrary.progress);
  replace_field(options.delivery_report.first_sequence, arbitrary.delivery_report.first_sequence);
  replace_field(options.delivery_report.entries, arbitrary.delivery_report.entries);
  replace_field(options.latest_wall_time, arbitrary.latest_wall_time);
  replace_field(options.shares_queue, arbitrary.shares_queue);
  for (wire::OtherPathReport& report : options.other_paths) {
    replace_field(report.ack_vector, generator.draw_ack_vector());
    replace_field(report.arrival_ages, generator.draw_arrival_ages());
  }
  if (packet.datagram_sequence) {
    if (options.datagram && options.datagram->fragment) {
      wire::Fragment& fragment = *options.datagram->fragment;
      replace_field(fragment.offset, generator.draw_fragment().offset);
      replace_field(fragment.message_size, generator.draw_fragment().message_size);
      replace_field(fragment.slots, generator.draw_fragment().slots);
      replace_field(fragment.message_number, generator.draw_fragment().message_number);
    }
    replace_field(options.datagram, generator.draw_datagram());
    replace_field(packet.datagram_sequence,
                  *packet.datagram_sequence + generator.draw_bits(generator.draw_flag() ? 13 : 48));
  }
}

TEST(FaultyPeerTest, ArbitraryFieldsLeaveOrderAndOneOutcomePerDatagram) {
  for (unsigned seed = 0; seed < 72; ++seed) {
    SCOPED_TRACE(seed);
    TransferPair pair{{.policy = {.scheduler = static_cast<SchedulerKind>(seed / 6 % 3),
                                  .congestion = static_cast<CongestionKind>(seed % 2),
                                  .reorder = static_cast<ReorderKind>(seed % 3),
                                  .stated_clock_error = 1ms}}};
    pair.should_check_age = false;
    pair.advance_time(seed % 5 * 50ms);
    wire::TransferOptionGenerator generator{seed};
    pair.filter = [&](const Host& sender, path::OutgoingPacket& packet) {
      if (&sender == &pair.robot) {
        falsify_fields(generator, seed % 7, packet);
      }
      return true;
    };
    while (pair.now < 2s) {
      pair.send_batch(pair.robot,
                      {.batch_size = 2, .payload_size = generator.draw_flag() ? 1200U : 3000U});
      pair.offer_load(pair.gateway, 10ms, {.interval = 10ms, .batch_size = 2});
      ASSERT_LE(pair.get_path_statistics(pair.gateway, 0).loss_ratio, 1);
      ASSERT_LT(pair.get_statistics(pair.gateway).send_rate.bits_per_second, 1ULL << 40U);
    }
    pair.advance_time(send::OutcomeTracker::kReportTimeout + 1s);
    const Host& gateway = pair.gateway;
    EXPECT_EQ(gateway.count_outcomes(Outcome::delivered) +
                  gateway.count_outcomes(Outcome::unknown) +
                  gateway.count_outcomes(Outcome::refused),
              gateway.accepted_ids.size());
    EXPECT_LT(gateway.links[0].packet_count, pair.now / 500us);
  }
}

TEST(FaultyPeerTest, NumbersThatAdvanceByHalfTheirRangeDoNotOverflow) {
  for (const std::uint32_t timestamp_step : {0x7FFF'0000U, 0x8001'0000U}) {
    TransferPair pair{{.path_delays = {1ms}}};
    pair.should_check_age = false;
    pair.advance_time(100ms);
    pair.robot.is_suspended = true;
    pair.gateway.links[0].loss_ratio = 1;
    Host& gateway = pair.gateway;
    const std::array<std::byte, 100> payload{};
    // 2^63 nanoseconds are 430,000 steps of the timestamp, and 2^64 is 131,072 sequence steps.
    for (std::uint32_t step = 1; step < 450'000; ++step) {
      const TimePoint time = pair.read_clock(gateway);
      const wire::Timestamp send_time{step * timestamp_step};
      gateway.transfer->handle_packet(
          time, {0, time, 2 * step, gateway.greatest_sent[0]},
          {.send_time = send_time, .feedback = wire::FeedbackOption{}, .ack_vector = {~0ULL, 64}});
      gateway.transfer->handle_packet(
          time,
          {0, time, 2 * step + 1, std::nullopt, step * ((1ULL << 47U) - 1) % (1ULL << 48U),
           payload},
          {.send_time = send_time,
           .datagram = wire::DatagramOption{path::make_timestamp(time + 1s), 1s}});
      ASSERT_EQ(gateway.transfer->receive(time), std::nullopt);
      if (step % 1000 == 0) {
        pair.offer_load(gateway, 5ms);
      }
    }
    SequenceNumber end = 0;
    for (const Gap& gap : gateway.get_events<Gap>()) {
      ASSERT_EQ(gap.first_sequence, end);
      end += gap.count;
      ASSERT_GT(end, gap.first_sequence);
    }
  }
}

TEST(FaultyPeerTest, DistantDeadlineDoesNotKeepDatagramBeyondMaxLifetime) {
  TransferPair pair;
  pair.advance_time(200ms);
  pair.filter = [&](const Host& /*sender*/, path::OutgoingPacket& packet) {
    if (packet.options.datagram) {
      packet.options.datagram->deadline = path::make_timestamp(pair.read_clock(pair.gateway) + 1h);
      packet.options.datagram->lifetime = 3s;
    }
    return true;
  };
  pair.gateway.is_reading = false;
  pair.send_batch(pair.robot);
  pair.advance_time(kMaxLifetime + 50ms);
  EXPECT_EQ(pair.gateway.transfer->receive(pair.read_clock(pair.gateway)), std::nullopt);
  EXPECT_EQ(pair.get_statistics(pair.gateway).datagrams.missed, 1U);
}

TEST(FaultyPeerTest, PeerThatAcknowledgesNothingLeavesNoBytesInFlight) {
  TransferPair pair;
  pair.advance_time(200ms);
  pair.filter = [](const Host& /*sender*/, path::OutgoingPacket& packet) {
    packet.options.ack_vector = {};
    packet.options.other_paths.clear();
    packet.options.delivery_report = {};
    return true;
  };
  pair.offer_load(pair.gateway, 10s);
  pair.expect_complete_accounting(pair.gateway);
  EXPECT_EQ(pair.get_path_statistics(pair.gateway, 0).bytes_in_flight, 0U);
}

TEST(FaultyPeerTest, SenderRecoversFromExtremePathSummary) {
  using enum wire::LimitSummary::Kind;
  // Each bit selects the least or the greatest value of one field.
  for (unsigned bits = 0; bits < 64; ++bits) {
    SCOPED_TRACE(bits);
    const auto get_value = [bits](unsigned bit) {
      return (bits >> bit & 1U) == 0 ? 1 : UINT32_MAX;
    };
    TransferPair pair{{.path_delays = {20ms}}};
    pair.advance_time(200ms);
    pair.gateway.transfer->inherit_path(
        pair.read_clock(pair.gateway), 0,
        {.link = {get_value(0), get_value(1), get_value(2),
                  static_cast<std::uint16_t>(get_value(2))},
         .limit = {get_value(3) == 1 ? congested : policed, get_value(4), get_value(5),
                   static_cast<std::uint16_t>(get_value(5))}});
    const Load load{.interval = 40ms};
    pair.offer_load(pair.gateway, 10s, load);
    EXPECT_EQ(pair.measure_delivery_ratio(pair.gateway, 1s, load), 1);
  }
}

}  // namespace
}  // namespace mpdgram::connection
