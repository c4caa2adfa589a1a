#include <gtest/gtest.h>

#include "core/wire/multipath_options.h"
#include "core/wire/transfer_options.h"
#include "lab/history/log_tap.h"
#include "lab/history/wire_tap.h"

namespace mpdgram::history {
namespace {

constexpr ConnectionId kConnectionId{77};
constexpr std::uint32_t kRobot = 5;

struct ListRecorder final : Recorder {
  void append_record(const Record& record) override {
    EXPECT_EQ(record.robot, kRobot);
    details.push_back(record.detail);
  }
  std::vector<RecordDetail> details;
};

std::vector<std::byte> make_packet(wire::PacketType type, SequenceNumber sequence,
                                   std::optional<wire::Fragment> fragment = std::nullopt) {
  std::vector<std::byte> packet(300 + wire::kDataPacketOverhead + wire::kFragmentOverhead);
  wire::ByteWriter writer{packet};
  wire::begin_header({.type = type, .connection_id = kConnectionId}, writer);
  wire::encode_option(wire::MpSeq{sequence}, writer);
  wire::encode_transfer_options({.datagram = wire::DatagramOption{.fragment = fragment}}, writer);
  wire::finish_header(packet, writer);
  return packet;
}

TEST(WireTapTest, RecordsRangesOfDatagramsOnly) {
  ListRecorder recorder;
  WireTap tap{recorder};
  for (const SequenceNumber sequence : {0, 1, 2, 2}) {
    tap.observe_packet(kRobot, ProcessRole::robot, make_packet(wire::PacketType::data, sequence));
    tap.observe_packet(kRobot, ProcessRole::robot, make_packet(wire::PacketType::ack, sequence));
  }
  tap.flush_ranges();
  const std::vector<RecordDetail> expected{
      TransmissionRecord{ProcessRole::robot, kConnectionId, 0, 3},
      TransmissionRecord{ProcessRole::robot, kConnectionId, 2, 1}};
  EXPECT_EQ(recorder.details, expected);
}

TEST(WireTapTest, CountsMessageOnceUnlessFragmentsOverlap) {
  ListRecorder recorder;
  WireTap tap{recorder};
  for (SequenceNumber sequence = 0; const std::uint32_t offset : {0, 600, 300, 899}) {
    tap.observe_packet(
        kRobot, ProcessRole::robot,
        make_packet(wire::PacketType::data, sequence++, wire::Fragment{offset, 2000, 1, 7}));
  }
  tap.flush_ranges();
  EXPECT_EQ(recorder.details,
            std::vector<RecordDetail>(2, TransmissionRecord{ProcessRole::robot, kConnectionId,
                                                            WireTap::kFirstMessageNumber + 7, 1}));
}

TEST(LogTapTest, RecordsCloseAsGapWithoutEnd) {
  const PublicKey robot_key{{std::byte{1}}};
  const PublicKey gateway_key{{std::byte{2}}};
  const KeyIndex key_index{{robot_key, kRobot}, {gateway_key, 2}};
  ListRecorder recorder;
  LogTap tap{key_index, recorder};
  tap.observe_batch({.opened = {{kConnectionId, 9, robot_key, gateway_key}}});
  tap.observe_batch({.ranges = {{.connection_id = kConnectionId, .count = 4}},
                     .closed = {{kConnectionId, ResetReason::timeout, 4}}});
  const std::vector<RecordDetail> expected{
      LogRangeRecord{{9, 2}, RangeKind::delivered, 0, 4},
      LogRangeRecord{{9, 2}, RangeKind::gap, 4, ~SequenceNumber{4}}};
  EXPECT_EQ(recorder.details, expected);
}

}  // namespace
}  // namespace mpdgram::history
