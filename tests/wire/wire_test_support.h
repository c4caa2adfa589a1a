#pragma once

#include <iterator>
#include <string>
#include <vector>

#include <boost/algorithm/hex.hpp>

#include "base/packet_io.h"
#include "core/wire/control_options.h"
#include "core/wire/multipath_options.h"

namespace mpdgram::wire {

using Bytes = std::vector<std::byte>;

/// Decodes hexadecimal `text`, in which spaces are ignored.
inline Bytes parse_hex(std::string text) {
  std::erase(text, ' ');
  const std::string decoded = boost::algorithm::unhex(text);
  const auto bytes = std::as_bytes(std::span{decoded});
  return {bytes.begin(), bytes.end()};
}

/// Returns the bytes that `write` passes to its ByteWriter.
template <typename Function>
Bytes collect_bytes(Function write) {
  Bytes bytes(kMaxPacketSize);
  ByteWriter writer{bytes};
  write(writer);
  bytes.resize(writer.get_size());
  return bytes;
}

template <typename... Options>
Bytes encode_options(const Options&... options) {
  return collect_bytes([&](ByteWriter& writer) { (encode_option(options, writer), ...); });
}

/// Returns the padded header with `options` after the connection option.
inline Bytes encode_header(const PacketHeader& header, const Bytes& options = {}) {
  Bytes bytes(kMaxHeaderSize, std::byte{0xFF});
  ByteWriter writer{bytes};
  begin_header(header, writer);
  writer.write_bytes(options);
  bytes.resize(finish_header(bytes, writer));
  return bytes;
}

inline std::vector<Option> read_options(std::span<const std::byte> bytes) {
  std::vector<Option> options;
  OptionReader reader{bytes};
  while (const auto option = reader.read_option()) {
    options.push_back(*option);
  }
  return options;
}

}  // namespace mpdgram::wire
