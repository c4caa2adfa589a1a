#pragma once

// The page's end of the record format.

#include <nlohmann/json.hpp>

#include "console/session/messages.h"
#include "core/wire/byte_io.h"

namespace mpdgram::console {

using Json = nlohmann::json;

inline Bytes frame_record(std::string_view header, std::string_view payload = {}) {
  Bytes bytes(8 + header.size() + payload.size());
  wire::ByteWriter writer{bytes};
  writer.write_integer<4>(header.size());
  writer.write_integer<4>(payload.size());
  writer.write_bytes(std::as_bytes(std::span{header}));
  writer.write_bytes(std::as_bytes(std::span{payload}));
  return bytes;
}

/// Returns the headers, each with its payload as the member "payload".
inline std::vector<Json> parse_records(Payload message) {
  std::vector<Json> records;
  for (wire::ByteReader reader{message}; reader.get_remaining_size() > 0;) {
    const auto read_text = [&](std::size_t size) {
      return std::string{reinterpret_cast<const char*>(reader.read_bytes(size).data()), size};
    };
    const auto header_size = reader.read_integer<std::uint32_t>();
    const auto payload_size = reader.read_integer<std::uint32_t>();
    records.push_back(Json::parse(read_text(header_size)));
    records.back()["payload"] = read_text(payload_size);
  }
  return records;
}

}  // namespace mpdgram::console
