// lab::encode_record turns any record into LEB128 integers: its type, time, robot and members. The
// columns are built from these, so they need no knowledge of the record types.

#include "lab/runner/packed_history.h"

#include <array>
#include <stdexcept>

#include "lab/history/record_codec.h"
#include "lab/runner/compression.h"
#include "runtime/log/varint.h"

namespace mpdgram::runner {
namespace {

constexpr std::size_t kTypeCount = std::variant_size_v<history::RecordDetail>;

/// Maps differences of small magnitude, modulo 2^64, to small numbers.
std::uint64_t encode_zigzag(std::uint64_t value) { return (value << 1U) ^ -(value >> 63U); }
std::uint64_t decode_zigzag(std::uint64_t value) { return (value >> 1U) ^ -(value & 1U); }

template <typename Function>
void transform_durations(history::Record& record, Function transform) {
  record.time = transform(record.time);
  if (auto* delivery = std::get_if<history::DeliveryRecord>(&record.detail)) {
    delivery->call_duration = transform(delivery->call_duration);
  }
}

/// The columns of every record type, with the value from which each column's next one differs.
template <typename Storage>
class ColumnTable {
 public:
  struct Column {
    Storage storage;
    std::uint64_t previous_value = 0;
  };

  [[nodiscard]] std::vector<Column>& get_columns(std::size_t type) { return columns_.at(type); }

  /// Column 0 is the time, which is closest to that of the preceding record of any type.
  [[nodiscard]] std::uint64_t& get_previous_value(std::size_t type, std::size_t column_index) {
    return column_index == 0 ? previous_time_ : columns_[type][column_index].previous_value;
  }

 private:
  std::array<std::vector<Column>, kTypeCount> columns_;
  std::uint64_t previous_time_ = 0;
};

class HistoryPacker {
 public:
  void add_record(const history::Record& record) {
    encoded_.clear();
    history::CodecState initial_state;
    encode_record(record, initial_state, encoded_);
    wire::ByteReader integers{encoded_};
    const std::uint64_t type = log::read_varint(integers);
    types_.push_back(static_cast<std::byte>(type));
    auto& columns = table_.get_columns(type);
    for (std::size_t index = 0; integers.get_remaining_size() > 0; ++index) {
      if (index == columns.size()) {
        columns.emplace_back();
      }
      const std::uint64_t value = log::read_varint(integers);
      const std::uint64_t previous = std::exchange(table_.get_previous_value(type, index), value);
      log::append_varint(columns[index].storage, encode_zigzag(value - previous));
    }
  }

  /// The result is the column of types, and then for each type its column count and its columns.
  [[nodiscard]] std::vector<std::byte> compress_columns() {
    std::vector<std::byte> output;
    const auto append_column = [&](std::span<const std::byte> column) {
      const std::vector<std::byte> frame = compress_bytes(column);
      log::append_varint(output, frame.size());
      output.insert(output.end(), frame.begin(), frame.end());
    };
    append_column(types_);
    for (std::size_t type = 0; type < kTypeCount; ++type) {
      log::append_varint(output, table_.get_columns(type).size());
      for (const auto& column : table_.get_columns(type)) {
        append_column(column.storage);
      }
    }
    return output;
  }

 private:
  std::vector<std::byte> encoded_;
  std::vector<std::byte> types_;
  ColumnTable<std::vector<std::byte>> table_;
};

std::vector<std::byte> read_column(wire::ByteReader& input) {
  return decompress_bytes(input.read_bytes(log::read_varint(input)));
}

}  // namespace

PackedHistory pack_history(const history::StreamIndex& streams, Duration resolution) {
  HistoryPacker packer;
  const auto add_streams = [&](const std::vector<const history::RecordStream*>& group) {
    for (const history::RecordStream* stream : group) {
      stream->visit_records([&](history::Record record) {
        transform_durations(record, [&](Duration value) { return Duration{value / resolution}; });
        packer.add_record(record);
      });
    }
  };
  add_streams(streams.without_robot);
  std::ranges::for_each(streams.by_robot, add_streams);
  return packer.compress_columns();
}

void unpack_history(std::span<const std::byte> packed, Duration resolution,
                    const std::function<void(const history::Record&)>& visitor) {
  wire::ByteReader input{packed};
  const std::vector<std::byte> types = read_column(input);
  std::vector<std::vector<std::byte>> buffers;
  ColumnTable<wire::ByteReader> table;
  for (std::size_t type = 0; type < kTypeCount; ++type) {
    for (auto column_count = log::read_varint(input); column_count > 0; --column_count) {
      table.get_columns(type).push_back(
          {wire::ByteReader{buffers.emplace_back(read_column(input))}});
    }
  }
  std::vector<std::byte> encoded;
  history::Record record;
  for (const std::byte type_byte : types) {
    const auto type = std::to_integer<std::size_t>(type_byte);
    auto& columns = table.get_columns(type);
    encoded.assign(1, type_byte);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      std::uint64_t& value = table.get_previous_value(type, index);
      value += decode_zigzag(log::read_varint(columns[index].storage));
      log::append_varint(encoded, value);
    }
    wire::ByteReader integers{encoded};
    if (history::CodecState initial_state; !decode_record(integers, initial_state, record)) {
      throw std::runtime_error{"a packed history record is malformed"};
    }
    transform_durations(record, [&](Duration value) { return value.count() * resolution; });
    visitor(record);
  }
}

}  // namespace mpdgram::runner
