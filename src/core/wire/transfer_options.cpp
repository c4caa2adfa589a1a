#include "core/wire/transfer_options.h"

#include <algorithm>
#include <bit>

namespace mpdgram::wire {
namespace {

using std::chrono::milliseconds;
using LifetimeTicks = std::chrono::duration<std::int64_t, std::ratio<1, 20'000>>;
using ExcessDelayTicks = std::chrono::duration<std::int64_t, std::ratio<1, 2'000>>;

constexpr std::uint8_t kAckVectorType = 38;
constexpr std::uint8_t kAckVectorNonceType = 39;
constexpr std::uint8_t kDatagramType = 121;
constexpr std::uint8_t kFeedbackType = 122;
constexpr std::uint8_t kReportType = 123;

constexpr std::uint8_t kProgressSubtype = 0;
constexpr std::uint8_t kDeliverySubtype = 1;
constexpr std::uint8_t kWallTimeSubtype = 2;
constexpr std::uint8_t kSurgeSubtype = 3;

constexpr unsigned kFlagBit = 0x80;
constexpr unsigned kSlotBits = 3;
constexpr unsigned kRunCountBits = 5;
constexpr unsigned kBitmapBits = 64;
constexpr std::size_t kMaxAckVectorRuns = 16;
constexpr unsigned kRunLengthMask = 0x3F;
constexpr unsigned kNotReceivedState = 0xC0;
constexpr unsigned kMantissaBits = 4;

using AckVectorRuns = boost::container::static_vector<std::byte, kMaxAckVectorRuns>;

constexpr unsigned get_low_bits(unsigned value, unsigned bit_count) {
  return value & ((1U << bit_count) - 1);
}

/// Returns `duration` in whole `Ticks`, at most `limit`.
template <typename Ticks>
unsigned count_ticks(Duration duration, std::int64_t limit) {
  const auto ticks = std::chrono::duration_cast<Ticks>(duration);
  return static_cast<unsigned>(std::clamp<std::int64_t>(ticks.count(), 0, limit));
}

/// Encodes nanoseconds as an 8-bit floating-point number: a 4-bit exponent, then a 4-bit mantissa.
unsigned encode_time_per_byte(Duration time) {
  const unsigned value = count_ticks<Duration>(time, (1U << 19U) - 1);
  const unsigned shift = std::bit_width(value >> (kMantissaBits + 1));
  return (shift << kMantissaBits) + (value >> shift);
}

Duration decode_time_per_byte(unsigned code) {
  const unsigned shift = std::max(code >> kMantissaBits, 1U) - 1;
  return Duration{(code - (shift << kMantissaBits)) << shift};
}

AckVectorRuns encode_runs(AckVector vector) {
  AckVectorRuns runs;
  while (vector.length > 0 && runs.size() < kMaxAckVectorRuns) {
    const bool is_received = std::countl_zero(vector.bitmap) == 0;
    const unsigned count = std::min<unsigned>(
        vector.length, std::countl_zero(is_received ? ~vector.bitmap : vector.bitmap));
    runs.push_back(static_cast<std::byte>((is_received ? 0 : kNotReceivedState) | (count - 1)));
    vector.bitmap = vector.bitmap << (count - 1) << 1U;
    vector.length -= count;
  }
  return runs;
}

AckVector decode_runs(std::span<const std::byte> runs) {
  AckVector vector;
  for (std::size_t index = 0; index < runs.size() && vector.length < kBitmapBits; ++index) {
    const auto run = std::to_integer<unsigned>(runs[index]);
    const unsigned count = std::min((run & kRunLengthMask) + 1, kBitmapBits - vector.length);
    if ((run & kFlagBit) == 0) {
      vector.bitmap |= ~std::uint64_t{0} << (kBitmapBits - count) >> vector.length;
    }
    vector.length += count;
  }
  return vector;
}

/// Writes an option whose body is what `write_body` appends to `writer`.
template <typename Function>
void write_option(ByteWriter& writer, std::uint8_t type, Function write_body) {
  const std::size_t start = writer.get_size();
  ByteWriter header{writer.reserve_bytes(2)};
  write_body();
  header.write_integer<1>(type);
  header.write_integer<1>(writer.get_size() - start);
}

void write_flagged_interval(ByteWriter& writer, bool flag, Duration interval) {
  writer.write_integer<1>((flag ? kFlagBit : 0) |
                          count_ticks<milliseconds>(interval, kFlagBit - 1));
}

void read_flagged_interval(ByteReader& reader, bool& flag, Duration& interval) {
  const auto value = reader.read_integer<unsigned, 1>();
  flag = (value & kFlagBit) != 0;
  interval = milliseconds{value & ~kFlagBit};
}

void write_timing(ByteWriter& writer, const PacketTiming& timing) {
  writer.write_integer<4>(static_cast<std::uint32_t>(timing.send_time));
  write_flagged_interval(writer, timing.is_probe, timing.heartbeat_interval);
}

void read_timing(ByteReader& reader, PacketTiming& timing) {
  timing.send_time = reader.read_integer<Timestamp>();
  read_flagged_interval(reader, timing.is_probe, timing.heartbeat_interval);
}

void write_datagram(ByteWriter& writer, const DatagramOption& datagram) {
  writer.write_integer<4>(static_cast<std::uint32_t>(datagram.deadline));
  writer.write_integer<2>(std::chrono::ceil<LifetimeTicks>(datagram.lifetime).count());
  writer.write_integer<1>(datagram.channel);
  unsigned slots = 0;
  for (std::size_t index = 0; index < kPredecessorCount; ++index) {
    slots |= get_low_bits(datagram.predecessor_slots[index], kSlotBits) << (kSlotBits * index);
  }
  writer.write_integer<2>(slots);
  write_flagged_interval(writer, datagram.feedback_request.needs_heartbeats,
                         datagram.feedback_request.interval);
}

bool read_datagram(ByteReader& reader, TransferOptions& options) {
  DatagramOption datagram;
  read_timing(reader, options.timing);
  datagram.deadline = reader.read_integer<Timestamp>();
  datagram.lifetime = LifetimeTicks{reader.read_integer<std::uint16_t>()};
  datagram.channel = reader.read_integer<ChannelId>();
  const auto slots = reader.read_integer<unsigned, 2>();
  for (std::size_t index = 0; index < kPredecessorCount; ++index) {
    datagram.predecessor_slots[index] = get_low_bits(slots >> (kSlotBits * index), kSlotBits);
  }
  read_flagged_interval(reader, datagram.feedback_request.needs_heartbeats,
                        datagram.feedback_request.interval);
  if (reader.has_failed()) {
    return false;
  }
  options.datagram = datagram;
  return true;
}

void write_arrival(ByteWriter& writer, const ArrivalReport& arrival) {
  writer.write_integer<2>(count_ticks<TimestampTicks>(arrival.elapsed_time, 0xFFFF));
  writer.write_integer<1>(count_ticks<ExcessDelayTicks>(arrival.excess_delay, 0xFF));
  writer.write_integer<1>(encode_time_per_byte(arrival.time_per_byte));
}

ArrivalReport read_arrival(ByteReader& reader) {
  return {.elapsed_time = TimestampTicks{reader.read_integer<std::uint16_t>()},
          .excess_delay = ExcessDelayTicks{reader.read_integer<std::uint8_t>()},
          .time_per_byte = decode_time_per_byte(reader.read_integer<std::uint8_t>())};
}

void write_other_path(ByteWriter& writer, const OtherPathReport& report) {
  const AckVectorRuns runs = encode_runs(report.ack_vector);
  writer.write_integer<1>(std::size_t{report.slot} << kRunCountBits | runs.size());
  writer.write_integer<2>(report.acknowledgement_number);
  write_arrival(writer, report.arrival);
  writer.write_bytes({runs.data(), runs.size()});
}

bool read_feedback(ByteReader& reader, TransferOptions& options) {
  read_timing(reader, options.timing);
  const ArrivalReport arrival = read_arrival(reader);
  while (reader.get_remaining_size() > 0 && options.other_paths.size() < kMaxOtherPathReports) {
    const auto slot_and_size = reader.read_integer<unsigned, 1>();
    OtherPathReport& report = options.other_paths.emplace_back();
    report.slot = slot_and_size >> kRunCountBits;
    report.acknowledgement_number = reader.read_integer<std::uint16_t>();
    report.arrival = read_arrival(reader);
    report.ack_vector = decode_runs(reader.read_bytes(get_low_bits(slot_and_size, kRunCountBits)));
  }
  if (reader.has_failed()) {
    options.other_paths.clear();
    return false;
  }
  options.arrival = arrival;
  return true;
}

void write_reports(ByteWriter& writer, const TransferOptions& options) {
  if (options.progress) {
    write_option(writer, kReportType, [&, &progress = *options.progress] {
      writer.write_integer<1>(kProgressSubtype);
      writer.write_integer<4>(progress.next_sequence);
      writer.write_integer<4>(static_cast<std::uint32_t>(progress.latest_deadline));
      writer.write_integer<4>(progress.first_unresolved_sequence);
    });
  }
  if (!options.delivery_report.run_lengths.empty()) {
    write_option(writer, kReportType, [&] {
      writer.write_integer<1>(kDeliverySubtype);
      writer.write_integer<4>(options.delivery_report.first_sequence);
      for (const std::uint16_t run_length : options.delivery_report.run_lengths) {
        writer.write_integer<2>(run_length);
      }
    });
  }
  if (options.fitting_percent) {
    write_option(writer, kReportType, [&, percent = *options.fitting_percent] {
      writer.write_integer<1>(kSurgeSubtype);
      writer.write_integer<1>(percent);
    });
  }
  if (options.latest_wall_time) {
    write_option(writer, kReportType, [&, time = *options.latest_wall_time] {
      writer.write_integer<1>(kWallTimeSubtype);
      writer.write_integer<8>(time.count());
    });
  }
}

bool read_report(ByteReader& reader, TransferOptions& options) {
  const auto subtype = reader.read_integer<std::uint8_t>();
  const std::size_t size = reader.get_remaining_size();
  if (subtype == kProgressSubtype && size == 12) {
    options.progress = {.next_sequence = reader.read_integer<std::uint32_t>(),
                        .latest_deadline = reader.read_integer<Timestamp>(),
                        .first_unresolved_sequence = reader.read_integer<std::uint32_t>()};
    return true;
  }
  if (subtype == kDeliverySubtype && size > 4 && size <= 4 + 2 * kMaxDeliveryRuns &&
      size % 2 == 0) {
    options.delivery_report.first_sequence = reader.read_integer<std::uint32_t>();
    options.delivery_report.run_lengths.clear();
    while (reader.get_remaining_size() > 0) {
      options.delivery_report.run_lengths.push_back(reader.read_integer<std::uint16_t>());
    }
    return true;
  }
  if (subtype == kSurgeSubtype && size == 1) {
    options.fitting_percent = reader.read_integer<std::uint8_t>();
    return true;
  }
  if (subtype == kWallTimeSubtype && size == 8) {
    options.latest_wall_time = Duration{reader.read_integer<std::int64_t>()};
    return true;
  }
  return false;
}

}  // namespace

void encode_transfer_options(const TransferOptions& options, ByteWriter& writer) {
  if (options.ack_vector.length > 0) {
    const AckVectorRuns runs = encode_runs(options.ack_vector);
    write_option(writer, kAckVectorType, [&] { writer.write_bytes({runs.data(), runs.size()}); });
  }
  if (options.datagram) {
    write_option(writer, kDatagramType, [&, &datagram = *options.datagram] {
      write_timing(writer, options.timing);
      write_datagram(writer, datagram);
    });
  } else if (options.arrival) {
    write_option(writer, kFeedbackType, [&, &arrival = *options.arrival] {
      write_timing(writer, options.timing);
      write_arrival(writer, arrival);
      for (const OtherPathReport& report : options.other_paths) {
        write_other_path(writer, report);
      }
    });
  }
  write_reports(writer, options);
}

bool decode_transfer_option(std::uint8_t type, std::span<const std::byte> body,
                            TransferOptions& options) {
  ByteReader reader{body};
  switch (type) {
    case kAckVectorType:
    case kAckVectorNonceType:
      // A second Ack Vector continues the first, with packets that are too old to matter.
      if (options.ack_vector.length == 0) {
        options.ack_vector = decode_runs(body);
      }
      return true;
    case kDatagramType:
      return read_datagram(reader, options);
    case kFeedbackType:
      return read_feedback(reader, options);
    case kReportType:
      return read_report(reader, options);
    default:
      return false;
  }
}

}  // namespace mpdgram::wire
