#include "core/wire/control_options.h"

#include "core/wire/suboption_codec.h"

#include <algorithm>
#include <climits>

namespace mpdgram::wire {
namespace {

constexpr unsigned kMeteredFlag = 0x10;

void write_fields(const SubflowNumber& option, ByteWriter& writer) {
  writer.write_integer<6>(option.number);
}
bool read_fields(SubflowNumber& option, ByteReader& reader) {
  option.number = reader.read_integer<std::uint64_t, 6>();
  return true;
}

void write_fields(const PathInfo& option, ByteWriter& writer) {
  writer.write_integer<1>((option.is_metered ? kMeteredFlag : 0U) | option.priority);
  writer.write_bytes(std::as_bytes(std::span{option.name.data(), option.name.size()}));
}
bool read_fields(PathInfo& option, ByteReader& reader) {
  const auto flags = reader.read_integer<unsigned, 1>();
  option.priority = flags & kMaxPathPriority;
  option.is_metered = (flags & kMeteredFlag) != 0;
  while (reader.get_remaining_size() > 0 && option.name.size() < kMaxPathNameSize) {
    option.name.push_back(reader.read_integer<char>());
  }
  return true;
}

void write_fields(const AddressChallenge& option, ByteWriter& writer) {
  writer.write_integer<8>(option.token);
}
bool read_fields(AddressChallenge& option, ByteReader& reader) {
  option.token = reader.read_integer<std::uint64_t>();
  return true;
}

void write_fields(const Setting& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option.kind));
  writer.write_integer<4>(option.version);
  writer.write_integer<1>(option.value);
}
bool read_fields(Setting& option, ByteReader& reader) {
  option = {reader.read_integer<SettingKind>(), reader.read_integer<std::uint32_t>(),
            reader.read_integer<std::uint8_t>()};
  if (option.kind == SettingKind::profile) {
    return Profile{option.value} <= Profile::economy;
  }
  if (option.kind == SettingKind::weight) {
    return option.value >= 1 && option.value <= kMaxWeight;
  }
  return option.kind == SettingKind::relay_delay;
}

void write_fields(const MoveRequest& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option.cause));
  writer.write_integer<4>(option.robot_count);
}
bool read_fields(MoveRequest& option, ByteReader& reader) {
  option = {reader.read_integer<MoveCause>(), reader.read_integer<std::uint32_t>()};
  return option.cause <= MoveCause::overload;
}

void write_milliseconds(Duration duration, ByteWriter& writer) {
  writer.write_integer<2>(static_cast<std::uint16_t>(std::clamp<std::int64_t>(
      std::chrono::round<std::chrono::milliseconds>(duration).count(), 0, UINT16_MAX)));
}
Duration read_milliseconds(ByteReader& reader) {
  return std::chrono::milliseconds{reader.read_integer<std::uint16_t>()};
}

void write_fields(const PhaseNotice& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option.phase));
  writer.write_integer<6>(option.sent_count);
  if (option.slot_mask == 0 && option.hold == DownlinkHold{} && option.unsettled_mask == 0) {
    return;
  }
  writer.write_integer<1>(option.slot_mask);
  writer.write_integer<4>(static_cast<std::uint32_t>(option.hold.end_time));
  write_milliseconds(option.hold.max_wait, writer);
  if (option.unsettled_mask != 0) {
    writer.write_integer<2>(option.unsettled_mask);
  }
}
bool read_fields(PhaseNotice& option, ByteReader& reader) {
  option = {reader.read_integer<Phase>(), reader.read_integer<std::uint64_t, 6>()};
  if (reader.get_remaining_size() > 0) {
    option.slot_mask = reader.read_integer<std::uint8_t>();
    option.hold = {reader.read_integer<Timestamp>(), read_milliseconds(reader)};
  }
  if (reader.get_remaining_size() > 0) {
    option.unsettled_mask = reader.read_integer<std::uint16_t>();
  }
  return option.phase <= Phase::finished;
}

void write_fields(const CloseReason& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option.reason));
}
bool read_fields(CloseReason& option, ByteReader& reader) {
  option.reason = reader.read_integer<ResetReason>();
  return static_cast<std::size_t>(option.reason) < kResetReasonCount &&
         option.reason != ResetReason::daemon_lost;
}

void write_fields(const GatewayListId& option, ByteWriter& writer) {
  writer.write_integer<8>(option.version);
  writer.write_bytes(option.digest);
}
bool read_fields(GatewayListId& option, ByteReader& reader) {
  option.version = reader.read_integer<std::uint64_t>();
  std::ranges::copy(reader.read_bytes(option.digest.size()), option.digest.begin());
  return true;
}

void write_fields(const GatewayListFragment& option, ByteWriter& writer) {
  writer.write_integer<1>(option.is_last ? 1 : 0);
  writer.write_bytes({option.bytes.data(), option.bytes.size()});
}
bool read_fields(GatewayListFragment& option, ByteReader& reader) {
  const auto flag = reader.read_integer<unsigned, 1>();
  const auto bytes =
      reader.read_bytes(std::min(reader.get_remaining_size(), GatewayListFragment::kMaxSize));
  option = {flag == 1, {bytes.begin(), bytes.end()}};
  return flag <= 1;
}

void write_fields(const UnsupportedMessage& option, ByteWriter& writer) {
  writer.write_integer<1>(option.subtype);
}
bool read_fields(UnsupportedMessage& option, ByteReader& reader) {
  option.subtype = reader.read_integer<std::uint8_t>();
  return true;
}

void write_fields(const MoveIntent& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option));
}
bool read_fields(MoveIntent& option, ByteReader& reader) {
  option = reader.read_integer<MoveIntent>();
  return option <= MoveIntent::leave_urgently;
}

void write_fields(const ServiceNotice& option, ByteWriter& writer) {
  writer.write_integer<4>(option.working);
  writer.write_integer<4>(option.failing);
}
bool read_fields(ServiceNotice& option, ByteReader& reader) {
  option = {reader.read_integer<ServiceSet>(), reader.read_integer<ServiceSet>()};
  return true;
}

void write_fields(const ReaderNotice& option, ByteWriter& writer) {
  for (std::size_t channel = 0; channel < option.channels.size(); channel += CHAR_BIT) {
    writer.write_integer<1>(((option.channels >> channel) & ChannelSet{UCHAR_MAX}).to_ulong());
  }
}
bool read_fields(ReaderNotice& option, ByteReader& reader) {
  for (std::size_t channel = 0; channel < option.channels.size(); channel += CHAR_BIT) {
    option.channels |= ChannelSet{reader.read_integer<std::uint8_t>()} << channel;
  }
  return true;
}

void write_fields(const OperatorNotice& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option.presence));
  write_milliseconds(option.rtt, writer);
}
bool read_fields(OperatorNotice& option, ByteReader& reader) {
  option = {reader.read_integer<OperatorPresence>(), read_milliseconds(reader)};
  return option.presence <= OperatorPresence::searching;
}

void write_fields(const PathSummaries& option, ByteWriter& writer) {
  write_milliseconds(option.timing.settlement_time, writer);
  write_milliseconds(option.timing.downlink_flush_time, writer);
  write_milliseconds(option.timing.min_downlink_lifetime, writer);
  writer.write_integer<2>(option.timing.relay_only_mask);
  for (const auto& [subflow_id, link, limit, mtu] : option.paths) {
    writer.write_integer<2>(subflow_id);
    writer.write_integer<4>(link.rate);
    writer.write_integer<4>(link.measured_microseconds);
    writer.write_integer<4>(link.throughput);
    writer.write_integer<2>(link.jitter_microseconds);
    writer.write_integer<1>(static_cast<std::uint8_t>(limit.kind));
    writer.write_integer<4>(limit.rate);
    writer.write_integer<4>(limit.size);
    writer.write_integer<2>(limit.age_milliseconds);
    writer.write_integer<2>(mtu);
  }
  if (option.reorder_tolerance > Duration::zero()) {
    write_milliseconds(option.reorder_tolerance, writer);
  }
}
bool read_fields(PathSummaries& option, ByteReader& reader) {
  const auto read_number = [&] { return reader.read_integer<std::uint32_t>(); };
  option.timing = {read_milliseconds(reader), read_milliseconds(reader), read_milliseconds(reader),
                   reader.read_integer<std::uint16_t>()};
  while (reader.get_remaining_size() > 2 && option.paths.size() < kMaxSubflows) {
    option.paths.push_back(
        {reader.read_integer<std::uint16_t>(),
         {read_number(), read_number(), read_number(), reader.read_integer<std::uint16_t>()},
         {reader.read_integer<LimitSummary::Kind>(), read_number(), read_number(),
          reader.read_integer<std::uint16_t>()},
         reader.read_integer<std::uint16_t>()});
  }
  if (reader.get_remaining_size() > 0) {
    option.reorder_tolerance = read_milliseconds(reader);
  }
  return std::ranges::all_of(option.paths, [](const PathSummary& path) {
    return path.limit.kind <= LimitSummary::Kind::window;
  });
}

void write_fields(const HealthReport& option, ByteWriter& writer) {
  writer.write_integer<6>(option.missed_count);
  for (const std::uint64_t count : option.refused_counts) {
    writer.write_integer<6>(count);
  }
  for (const UplinkFault& fault : option.faults) {
    writer.write_integer<2>(fault.subflow_id);
    writer.write_integer<1>(static_cast<std::uint8_t>(fault.status));
    writer.write_integer<1>(fault.loss_percent);
  }
}
bool read_fields(HealthReport& option, ByteReader& reader) {
  option.missed_count = reader.read_integer<std::uint64_t, 6>();
  for (std::uint64_t& count : option.refused_counts) {
    count = reader.read_integer<std::uint64_t, 6>();
  }
  while (reader.get_remaining_size() > 0 && option.faults.size() < kMaxSubflows) {
    option.faults.push_back({reader.read_integer<std::uint16_t>(),
                             reader.read_integer<PathStatus>(),
                             reader.read_integer<std::uint8_t>()});
  }
  return std::ranges::all_of(option.faults, [](const UplinkFault& fault) {
    return (fault.status == PathStatus::slow || fault.status == PathStatus::lossy) &&
           fault.loss_percent <= 100;
  });
}

}  // namespace

void encode_option(const ControlOption& option, ByteWriter& writer) {
  encode_suboption(OptionType::control, option, writer,
                   [](const auto& fields, ByteWriter& output) { write_fields(fields, output); });
}

std::optional<ControlOption> decode_control_option(const Option& option) {
  return decode_suboption<ControlOption>(
      OptionType::control, option,
      [](auto& fields, ByteReader& reader) { return read_fields(fields, reader); });
}

}  // namespace mpdgram::wire
