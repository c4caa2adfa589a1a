#include "runtime/log/commit_codec.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/logged_send_id.h"
#include "core/wire/field_codec.h"
#include "runtime/log/varint.h"

namespace mpdgram::log {

/// The conversion of a field that has keys without separators.
struct ConcatenatedKeys {
  using Encoded = std::vector<std::byte>;

  static Encoded to_encoded(std::span<const PublicKey> keys) {
    const auto bytes = std::as_bytes(keys);
    return {bytes.begin(), bytes.end()};
  }
  static void from_encoded(const Encoded& bytes, std::vector<PublicKey>& keys) {
    keys.resize(bytes.size() / kKeySize);
    std::copy_n(bytes.begin(), keys.size() * kKeySize,
                std::as_writable_bytes(std::span{keys}).begin());
  }
};

}  // namespace mpdgram::log

template <>
struct mpdgram::wire::Schema<mpdgram::log::WriterRecord> {
  using Record = log::WriterRecord;
  using Fields = FieldList<Field<1, &Record::run_id>, Field<2, &Record::crashed_run_id>,
                           Field<3, &Record::previous_segment_id>, Field<4, &Record::is_operator>,
                           Field<5, &Record::keys, log::ConcatenatedKeys>,
                           Field<6, &Record::earlier_crashed_run_ids>>;
};

namespace mpdgram::log {
namespace {

// The first byte of a record: its type, and flags for the fields that the Context implies.
// The types from 0 to 4 are the values of RangeKind.
constexpr unsigned kTypeMask = 0x07;
constexpr unsigned kOpenedType = 5;
constexpr unsigned kClosedType = 6;
constexpr unsigned kEventType = 7;
constexpr unsigned kImpliesConnection = 0x08;
constexpr unsigned kImpliesSequence = 0x10;
constexpr unsigned kImpliesSendId = 0x20;
constexpr unsigned kIsRepeated = 0x40;
/// With the type of RangeKind::delivered, it stands for RangeKind::forwarded.
constexpr unsigned kIsForwarded = 0x40;
// The forms of a DaemonSendId that is not implied.
constexpr unsigned kNamesClient = 0x40;
constexpr unsigned kContinuesCounter = 0x80;
/// Stands for several `sent` records. It has the index of a counter for each datagram, in 4 bits.
constexpr unsigned kListsCounters = kNamesClient | kContinuesCounter;

/// The kind of the event whose detail is a WriterRecord. The lower ones are left to EventKind.
constexpr EventKind kWriterKind{64};
/// A later release may write values that this one does not know.
constexpr std::uint64_t kEnumerationLimit = 256;

constexpr std::size_t kCounterCount = 16;
/// With the index of its counter, such a distance fits into two bytes.
constexpr std::uint64_t kCounterDistanceLimit = 1024;
/// A longer range is shorter as a record of its own than in a list of counters.
constexpr std::uint64_t kMaxListedRangeSize = 6;

/// A time in milliseconds has 42 bits, which last until the year 2109.
constexpr std::uint64_t kTimeMask = (std::uint64_t{1} << 42U) - 1;

/// What the preceding records of the same commit imply.
struct Context {
  std::uint64_t connection_number = 0;
  SequenceNumber next_sequence = 0;
  SendId next_send_id = 0;
  /// The end of each client's latest range, by the client's number modulo kCounterCount.
  std::array<std::uint64_t, kCounterCount> counters{};

  /// Returns the index of the counter that `record` continues exactly, if it is a `sent` record.
  [[nodiscard]] std::optional<std::uint8_t> find_counter(const RangeRecord& record) const {
    const auto id = decode_logged_send_id(record.first_send_id);
    if (record.kind != RangeKind::sent || !id ||
        counters[id->client % kCounterCount] != std::uint64_t{record.first_send_id}) {
      return std::nullopt;
    }
    return static_cast<std::uint8_t>(id->client % kCounterCount);
  }

  void advance_counter(const RangeRecord& record) {
    if (const auto id = decode_logged_send_id(record.first_send_id)) {
      counters[id->client % kCounterCount] = std::uint64_t{record.first_send_id} + record.count;
    }
  }
};

bool has_sequence(RangeKind kind) { return kind != RangeKind::refused; }
bool has_send_id(RangeKind kind) { return kind == RangeKind::sent || kind == RangeKind::refused; }

class RecordWriter {
 public:
  explicit RecordWriter(std::vector<std::byte>& output) : output_(output) {}

  void write_opened(std::uint64_t connection_number, const ConnectionOpenedRecord& record) {
    start_record(kOpenedType | (record.is_repeated ? kIsRepeated : 0), connection_number);
    append_varint(output_, static_cast<std::uint64_t>(record.connection_id));
    append_varint(output_, record.epoch);
    write_bytes(record.robot_key.bytes);
    write_bytes(record.gateway_key.bytes);
    write_text(record.peer_name);
  }

  /// Writes the first of `records`, and any that can share its tag. Returns their number.
  std::size_t write_ranges(std::uint64_t connection_number, std::span<const RangeRecord> records) {
    std::vector<std::uint8_t> counter_indexes;
    std::size_t listed_count = 0;
    const RangeRecord& first = records.front();
    for (const RangeRecord& record : records) {
      const auto index = context_.find_counter(record);
      if (!index || record.count == 0 || record.count > kMaxListedRangeSize ||
          record.connection_id != first.connection_id ||
          record.first_sequence != first.first_sequence + counter_indexes.size()) {
        break;
      }
      if (!counter_indexes.empty() && counter_indexes.back() == index) {
        break;  // The reader would merge the two records.
      }
      counter_indexes.insert(counter_indexes.end(), record.count, *index);
      context_.advance_counter(record);
      ++listed_count;
    }
    if (listed_count == 0) {
      write_range(connection_number, first);
      return 1;
    }
    write_counter_list(connection_number, first.first_sequence, counter_indexes);
    return listed_count;
  }

  void write_range(std::uint64_t connection_number, const RangeRecord& record) {
    start_record(
        record.kind == RangeKind::forwarded ? kIsForwarded : static_cast<unsigned>(record.kind),
        connection_number);
    append_varint(output_, record.count);
    if (has_sequence(record.kind)) {
      write_field(kImpliesSequence, record.first_sequence, context_.next_sequence);
      context_.next_sequence = record.first_sequence + record.count;
    } else {
      append_varint(output_, static_cast<std::uint64_t>(record.refusal_reason));
    }
    if (has_send_id(record.kind)) {
      write_send_id(record.first_send_id);
      context_.advance_counter(record);
      context_.next_send_id = record.first_send_id + record.count;
    }
  }

  void write_closed(std::uint64_t connection_number, const ConnectionClosedRecord& record) {
    start_record(kClosedType, connection_number);
    append_varint(output_, static_cast<std::uint64_t>(record.reason));
    append_varint(output_, record.first_undelivered_sequence);
  }

  void write_event(std::uint64_t connection_number, const EventRecord& record,
                   WallTime commit_time) {
    start_record(kEventType, connection_number);
    append_varint(output_, static_cast<std::uint64_t>(record.kind));
    write_text(record.subject);
    write_text(record.detail);
    append_varint(output_, record.count);
    append_varint(output_, std::max<std::int64_t>((commit_time - record.time).count(), 0));
  }

 private:
  void write_text(std::string_view text) {
    append_varint(output_, text.size());
    write_bytes(std::as_bytes(std::span{text}));
  }

  void start_record(unsigned type, std::uint64_t connection_number) {
    tag_index_ = output_.size();
    output_.push_back(static_cast<std::byte>(type));
    write_field(kImpliesConnection, connection_number, context_.connection_number);
    context_.connection_number = connection_number;
  }

  void write_field(unsigned flag, std::uint64_t value, std::uint64_t implied_value) {
    if (value == implied_value) {
      output_[tag_index_] |= static_cast<std::byte>(flag);
    } else {
      append_varint(output_, value);
    }
  }

  void write_counter_list(std::uint64_t connection_number, SequenceNumber first_sequence,
                          std::span<const std::uint8_t> indexes) {
    start_record(static_cast<unsigned>(RangeKind::sent) | kListsCounters, connection_number);
    append_varint(output_, indexes.size());
    write_field(kImpliesSequence, first_sequence, context_.next_sequence);
    context_.next_sequence = first_sequence + indexes.size();
    for (std::size_t offset = 0; offset < indexes.size(); offset += 2) {
      const std::size_t next_index = offset + 1 < indexes.size() ? indexes[offset + 1] : 0;
      output_.push_back(static_cast<std::byte>(indexes[offset] + next_index * kCounterCount));
    }
  }

  void write_send_id(SendId logged_id) {
    const auto id = decode_logged_send_id(logged_id);
    if (!id || logged_id == context_.next_send_id) {
      write_field(kImpliesSendId, logged_id, context_.next_send_id);
      return;
    }
    const std::size_t index = id->client % kCounterCount;
    if (const std::uint64_t distance = std::uint64_t{logged_id} - context_.counters[index];
        distance < kCounterDistanceLimit) {
      output_[tag_index_] |= std::byte{kContinuesCounter};
      append_varint(output_, distance * kCounterCount + index);
    } else {
      output_[tag_index_] |= std::byte{kNamesClient};
      append_varint(output_, id->client);
      append_varint(output_, id->send_id);
    }
  }

  void write_bytes(std::span<const std::byte> bytes) {
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }

  std::vector<std::byte>& output_;
  std::size_t tag_index_ = 0;
  Context context_;
};

class RecordReader {
 public:
  explicit RecordReader(wire::ByteReader& input) : input_(input) {}

  [[nodiscard]] bool is_valid() const { return is_valid_ && !input_.has_failed(); }
  [[nodiscard]] std::uint64_t get_connection_number() const { return context_.connection_number; }

  /// Reads the fields that every record has, and returns the record's type.
  unsigned start_record() {
    tag_ = input_.read_integer<std::uint8_t>();
    context_.connection_number = read_field(kImpliesConnection, context_.connection_number);
    return tag_ & kTypeMask;
  }

  ConnectionOpenedRecord read_opened() {
    ConnectionOpenedRecord record{.connection_id = ConnectionId{read_varint(input_)},
                                  .epoch = read_varint(input_),
                                  .is_repeated = (tag_ & kIsRepeated) != 0};
    std::ranges::copy(input_.read_bytes(kKeySize), record.robot_key.bytes.begin());
    std::ranges::copy(input_.read_bytes(kKeySize), record.gateway_key.bytes.begin());
    record.peer_name = read_text();
    return record;
  }

  void read_ranges(ConnectionId connection_id, RangeKind kind, std::vector<RangeRecord>& records) {
    if (kind == RangeKind::delivered && (tag_ & kIsForwarded) != 0) {
      kind = RangeKind::forwarded;
    }
    if (kind != RangeKind::sent || (tag_ & kListsCounters) != kListsCounters) {
      records.push_back(read_range(connection_id, kind));
      return;
    }
    const std::uint64_t count = read_varint(input_);
    const SequenceNumber first_sequence = accept_range(
        read_field(kImpliesSequence, context_.next_sequence), count, context_.next_sequence);
    std::size_t indexes = 0;
    std::size_t previous_index = kCounterCount;
    for (std::uint64_t offset = 0; offset < count && is_valid(); ++offset) {
      indexes = offset % 2 == 0 ? input_.read_integer<std::uint8_t>() : indexes / kCounterCount;
      const std::size_t index = indexes % kCounterCount;
      const std::uint64_t logged_id = context_.counters[index]++;
      is_valid_ &= decode_logged_send_id(logged_id).has_value();
      if (std::exchange(previous_index, index) != index) {
        records.push_back({connection_id, kind, {}, first_sequence + offset, logged_id});
      }
      ++records.back().count;
    }
  }

  RangeRecord read_range(ConnectionId connection_id, RangeKind kind) {
    RangeRecord record{.connection_id = connection_id, .kind = kind, .count = read_varint(input_)};
    if (has_sequence(kind)) {
      record.first_sequence = accept_range(read_field(kImpliesSequence, context_.next_sequence),
                                           record.count, context_.next_sequence);
    } else {
      record.refusal_reason = static_cast<RefusalReason>(read_less_than(kEnumerationLimit));
    }
    if (has_send_id(kind)) {
      record.first_send_id = accept_range(read_send_id(), record.count, context_.next_send_id);
      context_.advance_counter(record);
    }
    return record;
  }

  ConnectionClosedRecord read_closed(ConnectionId connection_id) {
    return {.connection_id = connection_id,
            .reason = static_cast<ResetReason>(read_less_than(kEnumerationLimit)),
            .first_undelivered_sequence = read_varint(input_)};
  }

  EventRecord read_event(ConnectionId connection_id, WallTime commit_time) {
    return {.connection_id = connection_id,
            .kind = static_cast<EventKind>(read_less_than(kEnumerationLimit)),
            .subject = read_text(),
            .detail = read_text(),
            .count = read_varint(input_),
            .time = commit_time - std::chrono::milliseconds{read_varint(input_) & kTimeMask}};
  }

 private:
  std::string read_text() {
    const auto bytes = input_.read_bytes(read_varint(input_));
    std::string text(bytes.size(), '\0');
    std::ranges::copy(bytes, std::as_writable_bytes(std::span{text}).begin());
    return text;
  }

  std::uint64_t read_field(unsigned flag, std::uint64_t implied_value) {
    return (tag_ & flag) != 0 ? implied_value : read_varint(input_);
  }

  std::uint64_t read_send_id() {
    if ((tag_ & kNamesClient) != 0) {
      return encode_logged_send_id({read_varint(input_), read_varint(input_)});
    }
    const std::uint64_t value = read_field(kImpliesSendId, context_.next_send_id);
    return (tag_ & kContinuesCounter) != 0
               ? context_.counters[value % kCounterCount] + value / kCounterCount
               : value;
  }

  /// Checks `count` consecutive numbers, advances `next` past the last one, and returns `first`.
  std::uint64_t accept_range(std::uint64_t first, std::uint64_t count, auto& next) {
    is_valid_ &= count > 0 && first < kSequenceLimit && count <= kSequenceLimit - first;
    next = first + count;
    return first;
  }

  std::uint64_t read_less_than(std::uint64_t limit) {
    const std::uint64_t value = read_varint(input_);
    is_valid_ &= value < limit;
    return value;
  }

  wire::ByteReader& input_;
  unsigned tag_ = 0;
  Context context_;
  bool is_valid_ = true;
};

}  // namespace

std::size_t count_records(const LogBatch& batch) {
  return batch.opened.size() + batch.ranges.size() + batch.closed.size() + batch.events.size();
}

void clear_records(LogBatch& batch) {
  batch.opened.clear();
  batch.ranges.clear();
  batch.closed.clear();
  batch.events.clear();
}

std::span<const std::byte> CommitEncoder::encode_commit(WallTime time, const LogBatch& batch) {
  payload_.clear();
  append_varint(payload_, static_cast<std::uint64_t>(time.time_since_epoch().count()) & kTimeMask);
  RecordWriter writer{payload_};
  for (const auto& record : batch.opened) {
    std::uint64_t& number = connection_numbers_[record.connection_id];
    number = record.is_repeated && number != 0 ? number : ++opened_count_;
    writer.write_opened(number, record);
  }
  for (std::span records{batch.ranges}; !records.empty();) {
    const RangeRecord& first = records.front();
    records = records.subspan(
        first.count == 0
            ? 1
            : writer.write_ranges(get_connection_number(first.connection_id), records));
  }
  for (const auto& record : batch.closed) {
    writer.write_closed(get_connection_number(record.connection_id), record);
  }
  for (const auto& record : batch.events) {
    writer.write_event(get_connection_number(record.connection_id), record, time);
  }
  return payload_;
}

std::uint64_t CommitEncoder::get_connection_number(ConnectionId connection_id) const {
  const auto entry = connection_numbers_.find(connection_id);
  return entry == connection_numbers_.end() ? 0 : entry->second;
}

std::vector<std::byte> encode_writer_record(WallTime time, const WriterRecord& record) {
  const std::vector<std::byte> fields = wire::encode_fields(record);
  EventRecord event{.kind = kWriterKind, .time = time};
  event.detail.assign(reinterpret_cast<const char*>(fields.data()), fields.size());
  CommitEncoder encoder;
  const auto payload = encoder.encode_commit(time, {.events = {event}});
  return {payload.begin(), payload.end()};
}

std::optional<WriterRecord> decode_writer_record(std::span<const std::byte> payload) {
  wire::ByteReader input{payload};
  const WallTime time = WallTime{} + std::chrono::milliseconds{read_varint(input) & kTimeMask};
  RecordReader reader{input};
  if (reader.start_record() != kEventType) {
    return std::nullopt;
  }
  const EventRecord event = reader.read_event({}, time);
  auto record = wire::decode_fields<WriterRecord>(std::as_bytes(std::span{event.detail}));
  return reader.is_valid() && event.kind == kWriterKind && record
             ? std::optional{*std::move(record)}
             : std::nullopt;
}

WallTime read_commit_time(wire::ByteReader& payload, std::uint16_t format_version) {
  const std::uint64_t unit_ms = format_version == 1 ? 1000 : 1;
  return WallTime{std::chrono::milliseconds{(read_varint(payload) * unit_ms) & kTimeMask}};
}

bool CommitDecoder::decode_commit(std::span<const std::byte> payload, Commit& commit) {
  wire::ByteReader input{payload};
  commit.time = read_commit_time(input, format_version_);
  LogBatch& batch = commit.batch;
  clear_records(batch);
  // Version 1 does not mark the repeated records of its first commit.
  const bool may_repeat = format_version_ == 1 && connection_ids_.empty();
  has_lost_connection_ = false;
  RecordReader reader{input};
  while (reader.is_valid() && input.get_remaining_size() > 0) {
    const unsigned type = reader.start_record();
    const auto entry = connection_ids_.find(reader.get_connection_number());
    const auto connection_id = entry == connection_ids_.end() ? ConnectionId{} : entry->second;
    has_lost_connection_ |= type != kOpenedType && reader.get_connection_number() != 0 &&
                            entry == connection_ids_.end();
    if (type < kOpenedType) {
      reader.read_ranges(connection_id, static_cast<RangeKind>(type), batch.ranges);
    } else if (type == kOpenedType) {
      batch.opened.push_back(reader.read_opened());
      batch.opened.back().is_repeated |= may_repeat;
      connection_ids_[reader.get_connection_number()] = batch.opened.back().connection_id;
    } else if (type == kClosedType) {
      batch.closed.push_back(reader.read_closed(connection_id));
    } else if (EventRecord event = reader.read_event(connection_id, commit.time);
               static_cast<std::size_t>(event.kind) < kEventKindCount) {
      batch.events.push_back(std::move(event));
    }
  }
  return reader.is_valid();
}

}  // namespace mpdgram::log
