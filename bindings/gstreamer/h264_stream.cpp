#include "bindings/gstreamer/h264_stream.h"

#include <gst/codecparsers/gsth264parser.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace mpdgram::gstreamer {
namespace {

using Bytes = std::vector<std::byte>;

constexpr std::size_t kStartCodeSize = 4;

Payload get_bytes(const GstH264NalUnit& unit) {
  return std::as_bytes(std::span{unit.data + unit.offset, unit.size});
}

/// `length_size` is 0 for a start code.
void append_unit_with_prefix(Bytes& output, Payload unit, std::size_t length_size) {
  const std::uint64_t prefix = length_size == 0 ? 1 : unit.size();
  for (std::size_t index = length_size == 0 ? kStartCodeSize : length_size; index-- > 0;) {
    output.push_back(static_cast<std::byte>(prefix >> (8 * index)));
  }
  output.insert(output.end(), unit.begin(), unit.end());
}

/// Removes the first unit from `bytes`.
std::optional<GstH264NalUnit> take_unit(GstH264NalParser* parser, Payload& bytes,
                                        guint8 length_size) {
  GstH264NalUnit unit{};
  const GstH264ParserResult result =
      length_size == 0
          ? gst_h264_parser_identify_nalu(parser, get_data(bytes), 0, bytes.size(), &unit)
          : gst_h264_parser_identify_nalu_avc(parser, get_data(bytes), 0, bytes.size(), length_size,
                                              &unit);
  if (result != GST_H264_PARSER_OK && (result != GST_H264_PARSER_NO_NAL_END || length_size > 0)) {
    return std::nullopt;
  }
  bytes = bytes.subspan(unit.offset + unit.size);
  return unit;
}

/// Returns the first `count` bits of `bytes` without the emulation prevention bytes.
std::vector<bool> read_unescaped_bits(Payload bytes, std::size_t count) {
  std::vector<bool> bits;
  int zero_count = 0;
  for (const std::byte byte : bytes) {
    for (int shift = 7;
         shift >= 0 && (zero_count < 2 || byte != std::byte{3}) && bits.size() < count; --shift) {
      bits.push_back((byte >> shift & std::byte{1}) != std::byte{});
    }
    zero_count = byte == std::byte{} ? zero_count + 1 : 0;
  }
  return bits;
}

/// Returns the size of the fields after `cabac_init_idc` in the header of a P slice.
std::size_t count_final_bits(const GstH264SliceHdr& header) {
  const auto get_signed_size = [](int value) {
    return BitWriter::get_code_size(BitWriter::map_signed(value));
  };
  std::size_t count = get_signed_size(header.slice_qp_delta);
  if (header.pps->deblocking_filter_control_present_flag != 0) {
    count += BitWriter::get_code_size(header.disable_deblocking_filter_idc);
    if (header.disable_deblocking_filter_idc != 1) {
      count += get_signed_size(header.slice_alpha_c0_offset_div2) +
               get_signed_size(header.slice_beta_offset_div2);
    }
  }
  return count;
}

std::optional<H264Slice> parse_slice(GstH264NalParser* parser, GstH264NalUnit& unit) {
  GstH264SliceHdr header{};
  if (gst_h264_parser_parse_slice_hdr(parser, &unit, &header, TRUE, TRUE) != GST_H264_PARSER_OK) {
    return std::nullopt;
  }
  const GstH264PPS& pps = *header.pps;
  const GstH264SPS& sps = *pps.sequence;
  const auto limit = [](guint32 value) {
    return static_cast<int>(std::min<guint32>(value, UINT16_MAX / 2));
  };
  H264Slice slice{
      .size = {limit(sps.pic_width_in_mbs_minus1) + 1,
               limit(sps.pic_height_in_map_units_minus1) + 1},
      .first_macroblock = static_cast<int>(std::min<guint32>(header.first_mb_in_slice, INT32_MAX)),
      .is_intra = GST_H264_IS_I_SLICE(&header),
      .is_predicted = GST_H264_IS_P_SLICE(&header),
      .is_progressive_420 = sps.frame_mbs_only_flag != 0 && sps.chroma_format_idc == 1 &&
                            sps.bit_depth_luma_minus8 + sps.bit_depth_chroma_minus8 == 0 &&
                            pps.num_slice_groups_minus1 == 0};
  slice.coding.quantizer = 26 + pps.pic_init_qp_minus26 + header.slice_qp_delta;
  slice.coding.uses_cabac = pps.entropy_coding_mode_flag != 0;
  slice.coding.has_many_references = header.num_ref_idx_l0_active_minus1 > 0;
  slice.unit_header = get_bytes(unit).front();
  std::vector<bool>& fields = slice.header_fields;
  fields = read_unescaped_bits(get_bytes(unit).subspan(1),
                               header.header_size - 8 * header.n_emulation_prevention_bytes);
  const std::size_t position_size = BitWriter::get_code_size(header.first_mb_in_slice);
  const bool has_model_index = slice.coding.uses_cabac && slice.is_predicted;
  const std::size_t model_index_size = BitWriter::get_code_size(header.cabac_init_idc);
  if (fields.size() <
      position_size + (has_model_index ? model_index_size + count_final_bits(header) : 0)) {
    return std::nullopt;
  }
  if (has_model_index) {
    const auto end = fields.end() - count_final_bits(header);
    fields.insert(fields.erase(end - model_index_size, end), true);
  }
  fields.erase(fields.begin(), fields.begin() + position_size);
  return slice;
}

}  // namespace

std::optional<std::uint32_t> read_first_macroblock(Payload unit) {
  const std::vector<bool> bits =
      read_unescaped_bits(unit.first(std::min<std::size_t>(unit.size(), 8)), 48);
  const auto start = bits.begin() + std::min<std::size_t>(bits.size(), 8);
  const auto marker = std::find(start, bits.end(), true);
  if (bits.end() - marker <= marker - start) {
    return std::nullopt;
  }
  return std::accumulate(marker, marker + (marker - start) + 1, 0U,
                         [](std::uint32_t value, bool bit) { return 2 * value + (bit ? 1 : 0); }) -
         1;
}

SliceStart H264Slice::copy_header(int other_first_macroblock) const {
  SliceStart start = coding;
  start.first_macroblock = other_first_macroblock;
  start.column_count = size.column_count;
  start.header.write_bits(std::to_integer<std::uint8_t>(unit_header), 8);
  start.header.write_unsigned(other_first_macroblock);
  for (const bool bit : header_fields) {
    start.header.write_bit(bit);
  }
  return start;
}

H264Stream::H264Stream(const GstCaps* caps)
    : parser_(gst_h264_nal_parser_new(), gst_h264_nal_parser_free) {
  const GstStructure* const structure = gst_caps_get_structure(caps, 0);
  const GValue* const codec_data = gst_structure_get_value(structure, "codec_data");
  if (!GST_VALUE_HOLDS_BUFFER(codec_data) ||
      g_strcmp0(gst_structure_get_string(structure, "stream-format"), "byte-stream") == 0) {
    return;
  }
  // An AVCDecoderConfigurationRecord ends its first 5 bytes with the size of a length. Two lists
  // of parameter sets follow, each with a count.
  constexpr std::size_t kFixedSize = 5;
  Bytes record(gst_buffer_get_size(gst_value_get_buffer(codec_data)));
  if (record.size() < kFixedSize) {
    return;
  }
  gst_buffer_extract(gst_value_get_buffer(codec_data), 0, record.data(), record.size());
  length_size_ = (get_data(record)[kFixedSize - 1] & 3U) + 1;
  Payload rest = Payload{record}.subspan(kFixedSize);
  for (const unsigned count_mask : {0x1FU, 0xFFU}) {
    unsigned count =
        rest.empty() ? 0 : *get_data(std::exchange(rest, rest.subspan(1))) & count_mask;
    while (auto unit = count-- > 0 ? take_unit(parser_.get(), rest, 2) : std::nullopt) {
      gst_h264_parser_parse_nal(parser_.get(), &*unit);
      append_unit_with_prefix(parameter_sets_, get_bytes(*unit), 0);
    }
  }
}

std::optional<H264Slice> H264Stream::read_units(Payload bytes, Bytes& byte_stream) {
  std::optional<H264Slice> first_slice;
  bool has_slice = false;
  while (auto unit = take_unit(parser_.get(), bytes, length_size_)) {
    if (unit->type == GST_H264_NAL_SPS || unit->type == GST_H264_NAL_PPS) {
      gst_h264_parser_parse_nal(parser_.get(), &*unit);
      append_unit_with_prefix(parameter_sets_, get_bytes(*unit), 0);
    } else if (unit->type == GST_H264_NAL_SLICE || unit->type == GST_H264_NAL_SLICE_IDR) {
      if (!std::exchange(has_slice, true)) {
        first_slice = parse_slice(parser_.get(), *unit);
      }
      append_unit_with_prefix(byte_stream, get_bytes(*unit), 0);
    }
  }
  return first_slice;
}

bool H264Stream::append_unit(Bytes& frame, Payload unit) const {
  append_unit_with_prefix(frame, unit, length_size_);
  return length_size_ == 0 || std::uint64_t{unit.size()} >> (8 * length_size_) == 0;
}

}  // namespace mpdgram::gstreamer
