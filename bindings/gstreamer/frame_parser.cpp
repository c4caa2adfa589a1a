#include "bindings/gstreamer/frame_parser.h"

#include <gst/codecparsers/gstav1parser.h>
#include <gst/codecparsers/gsth264parser.h>
#include <gst/codecparsers/gsth265parser.h>
#include <gst/codecparsers/gstmpegvideoparser.h>
#include <gst/codecparsers/gstvp8parser.h>
#include <gst/codecparsers/gstvp9parser.h>

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "bindings/gstreamer/h264_stream.h"
#include "bindings/gstreamer/owned_pointer.h"

namespace mpdgram::gstreamer {
namespace {

using Bytes = std::vector<std::byte>;

template <typename Parser>
using ParserPointer = std::unique_ptr<Parser, void (*)(Parser*)>;

/// What H.264 and H.265 have in common: a frame is a sequence of NAL units, and a keyframe needs
/// parameter sets, which many encoders write only once.
class NalUnitParser : public FrameParser {
 public:
  FrameDependencies parse_frame(Payload frame) final {
    FrameDependencies result;
    bool has_sequence_header = false;
    bool has_parameter_set = false;
    bool has_slice = false;
    const std::size_t frame_size = frame.size();
    while (const auto unit = parse_unit(frame)) {
      if (unit->first_macroblock) {
        result.layout.slices.push_back({frame_size - frame.size(), *unit->first_macroblock});
      }
      if (unit->role == Role::sequence_header && !std::exchange(has_sequence_header, true)) {
        parameter_sets_.clear();
      }
      if (unit->role == Role::sequence_header || unit->role == Role::parameter_set) {
        store_parameter_set(frame.first(unit->size));
        has_parameter_set = true;
      } else if (unit->role != Role::other && !std::exchange(has_slice, true)) {
        result.is_keyframe = unit->role == Role::key_slice || unit->role == Role::open_key_slice;
        result.preamble = unit->role == Role::open_key_slice ? make_end_of_sequence() : Bytes{};
        result.is_reference = unit->role != Role::non_reference_slice;
      }
      frame = frame.subspan(unit->size);
    }
    result.layout.format_checksum = hash_parameter_sets();
    result.is_reference |= has_parameter_set;  // Later frames may use it.
    if (result.is_keyframe && !has_sequence_header) {
      result.lacks_parameter_sets = parameter_sets_.empty() && length_size_ == 0;
      for (const Bytes& unit : parameter_sets_) {
        result.preamble.insert(result.preamble.end(), unit.begin(), unit.end());
      }
    }
    return result;
  }

 protected:
  enum class Role : std::uint8_t {
    other,
    sequence_header,  ///< The first parameter set of a coded video sequence.
    parameter_set,
    key_slice,
    open_key_slice,  ///< Of an H.265 CRA picture, which does not reset the decoder by itself.
    reference_slice,
    non_reference_slice,
  };
  struct Unit {
    Role role = Role::other;
    std::size_t size = 0;                           ///< Including the start code or the length.
    std::optional<std::uint32_t> first_macroblock;  ///< Of an H.264 slice.
  };

  /// `length_offset` is the index of the byte in `codec_data` that has the size of a unit's length.
  NalUnitParser(const GstStructure* caps, std::size_t length_offset) {
    const GValue* const codec_data = gst_structure_get_value(caps, "codec_data");
    if (guint8 byte = 0;
        GST_VALUE_HOLDS_BUFFER(codec_data) &&
        g_strcmp0(gst_structure_get_string(caps, "stream-format"), "byte-stream") != 0 &&
        gst_buffer_extract(gst_value_get_buffer(codec_data), length_offset, &byte, 1) == 1) {
      length_size_ = (byte & 3U) + 1;
    }
  }

  /// Returns 0 if the units have start codes.
  [[nodiscard]] guint8 get_length_size() const { return length_size_; }

 private:
  static constexpr std::size_t kMaxParameterSetCount = 64;

  /// Returns the first unit of `bytes`.
  [[nodiscard]] virtual std::optional<Unit> parse_unit(Payload bytes) = 0;

  void store_parameter_set(Payload bytes) {
    Bytes unit{bytes.begin(), bytes.end()};
    std::erase(parameter_sets_, unit);
    if (parameter_sets_.size() < kMaxParameterSetCount) {
      parameter_sets_.push_back(std::move(unit));
    }
  }

  [[nodiscard]] std::uint32_t hash_parameter_sets() const {
    std::string text;
    for (const Bytes& unit : parameter_sets_) {
      text.append(reinterpret_cast<const char*>(unit.data()), unit.size());
    }
    return static_cast<std::uint32_t>(std::hash<std::string>{}(text));
  }

  /// After this H.265 unit, a decoder drops its references, and skips the leading pictures of the
  /// next CRA picture that depend on them.
  [[nodiscard]] Bytes make_end_of_sequence() const {
    constexpr std::size_t kStartCodeSize = 4;
    Bytes unit(length_size_ == 0 ? kStartCodeSize - 1 : length_size_ - 1);
    const std::byte prefix_end{length_size_ == 0 ? guint8{1} : guint8{2}};
    unit.insert(unit.end(), {prefix_end, std::byte{GST_H265_NAL_EOS << 1U}, std::byte{1}});
    return unit;
  }

  guint8 length_size_ = 0;
  std::vector<Bytes> parameter_sets_;  ///< Since the latest sequence header, oldest first.
};

class H264Parser final : public NalUnitParser {
 public:
  explicit H264Parser(const GstStructure* caps) : NalUnitParser(caps, 4) {}

 private:
  std::optional<Unit> parse_unit(Payload bytes) override {
    GstH264NalUnit unit{};
    const GstH264ParserResult result =
        get_length_size() == 0
            ? gst_h264_parser_identify_nalu(parser_.get(), get_data(bytes), 0, bytes.size(), &unit)
            : gst_h264_parser_identify_nalu_avc(parser_.get(), get_data(bytes), 0, bytes.size(),
                                                get_length_size(), &unit);
    const bool is_last = result == GST_H264_PARSER_NO_NAL_END && get_length_size() == 0;
    if (result != GST_H264_PARSER_OK && !is_last) {
      return std::nullopt;
    }
    const Role role = get_role(unit);
    return Unit{
        role, is_last ? bytes.size() : unit.offset + unit.size,
        role >= Role::key_slice ? read_first_macroblock(bytes.subspan(unit.offset)) : std::nullopt};
  }

  // A recovery point SEI does not make a keyframe: the pictures after it become exact only later,
  // and decoders show those before.
  static Role get_role(const GstH264NalUnit& unit) {
    switch (unit.type) {
      case GST_H264_NAL_SPS:
        return Role::sequence_header;
      case GST_H264_NAL_PPS:
        return Role::parameter_set;
      case GST_H264_NAL_SLICE_IDR:
        return Role::key_slice;
      case GST_H264_NAL_SLICE:
        return unit.ref_idc == 0 ? Role::non_reference_slice : Role::reference_slice;
      default:
        return Role::other;
    }
  }

  ParserPointer<GstH264NalParser> parser_{gst_h264_nal_parser_new(), gst_h264_nal_parser_free};
};

class H265Parser final : public NalUnitParser {
 public:
  explicit H265Parser(const GstStructure* caps) : NalUnitParser(caps, 21) {}

 private:
  std::optional<Unit> parse_unit(Payload bytes) override {
    GstH265NalUnit unit{};
    const GstH265ParserResult result =
        get_length_size() == 0
            ? gst_h265_parser_identify_nalu(parser_.get(), get_data(bytes), 0, bytes.size(), &unit)
            : gst_h265_parser_identify_nalu_hevc(parser_.get(), get_data(bytes), 0, bytes.size(),
                                                 get_length_size(), &unit);
    if (result == GST_H265_PARSER_OK) {
      return Unit{find_role(unit), unit.offset + unit.size};
    }
    const bool is_last = result == GST_H265_PARSER_NO_NAL_END && get_length_size() == 0;
    return is_last ? std::optional{Unit{find_role(unit), bytes.size()}} : std::nullopt;
  }

  Role find_role(GstH265NalUnit& unit) {
    if (unit.type == GST_H265_NAL_VPS) {
      gst_h265_parser_parse_nal(parser_.get(), &unit);
      return Role::sequence_header;
    }
    if (unit.type == GST_H265_NAL_SPS || unit.type == GST_H265_NAL_PPS) {
      return Role::parameter_set;
    }
    if (unit.type == GST_H265_NAL_SLICE_CRA_NUT) {
      return Role::open_key_slice;
    }
    if (unit.type >= GST_H265_NAL_SLICE_BLA_W_LP) {
      return unit.type < GST_H265_NAL_SLICE_CRA_NUT ? Role::key_slice : Role::other;
    }
    // An even type is unreferenced only within its own sub-layer.
    const bool is_top_layer = parser_->last_vps != nullptr &&
                              unit.temporal_id_plus1 > parser_->last_vps->max_sub_layers_minus1;
    return unit.type % 2 == 0 && is_top_layer ? Role::non_reference_slice : Role::reference_slice;
  }

  ParserPointer<GstH265Parser> parser_{gst_h265_parser_new(), gst_h265_parser_free};
};

class Vp8Parser final : public FrameParser {
 public:
  Vp8Parser() { gst_vp8_parser_init(&parser_); }

  FrameDependencies parse_frame(Payload frame) override {
    const GstVp8MbLfAdjustments previous = parser_.mb_lf_adjust;
    GstVp8FrameHdr header{};
    if (frame.empty() || gst_vp8_parser_parse_frame_header(&parser_, &header, get_data(frame),
                                                           frame.size()) != GST_VP8_PARSER_OK) {
      return {};
    }
    const bool updates_buffer =
        (header.key_frame | header.refresh_last | header.refresh_golden_frame |
         header.refresh_alternate_frame | header.copy_buffer_to_golden |
         header.copy_buffer_to_alternate) != 0;
    // The probabilities, the segmentation and the filter's deltas also persist across frames.
    const bool updates_state =
        (header.refresh_entropy_probs | parser_.segmentation.update_mb_segmentation_map |
         parser_.segmentation.update_segment_feature_data) != 0 ||
        !std::ranges::equal(previous.ref_frame_delta, parser_.mb_lf_adjust.ref_frame_delta) ||
        !std::ranges::equal(previous.mb_mode_delta, parser_.mb_lf_adjust.mb_mode_delta);
    return {.is_keyframe = header.key_frame != 0, .is_reference = updates_buffer || updates_state};
  }

 private:
  GstVp8Parser parser_{};
};

class Vp9Parser final : public FrameParser {
 public:
  FrameDependencies parse_frame(Payload frame) override {
    GstVp9FrameHdr header{};
    return {.is_keyframe =
                !frame.empty() &&
                gst_vp9_parser_parse_frame_header(parser_.get(), &header, get_data(frame),
                                                  frame.size()) == GST_VP9_PARSER_OK &&
                header.show_existing_frame == 0 && header.frame_type == GST_VP9_KEY_FRAME};
  }

 private:
  ParserPointer<GstVp9Parser> parser_{gst_vp9_parser_new(), gst_vp9_parser_free};
};

class Av1Parser final : public FrameParser {
 public:
  explicit Av1Parser(const GstStructure* caps)
      : is_annex_b_(g_strcmp0(gst_structure_get_string(caps, "stream-format"), "annexb") == 0) {}

  // A random access point is a sequence header and a shown key frame, so it parses without state.
  FrameDependencies parse_frame(Payload frame) override {
    gst_av1_parser_reset(parser_.get(), static_cast<gboolean>(is_annex_b_));
    GstAV1OBU unit{};
    bool has_sequence_header = false;
    for (guint32 size = 0; !frame.empty() && gst_av1_parser_identify_one_obu(
                                                 parser_.get(), get_data(frame), frame.size(),
                                                 &unit, &size) == GST_AV1_PARSER_OK;
         frame = frame.subspan(size)) {
      if (GstAV1SequenceHeaderOBU header; unit.obu_type == GST_AV1_OBU_SEQUENCE_HEADER) {
        has_sequence_header = gst_av1_parser_parse_sequence_header_obu(
                                  parser_.get(), &unit, &header) == GST_AV1_PARSER_OK;
      } else if (unit.obu_type == GST_AV1_OBU_FRAME || unit.obu_type == GST_AV1_OBU_FRAME_HEADER) {
        return {.is_keyframe = has_sequence_header && is_shown_key_frame(unit)};
      }
    }
    return {};
  }

 private:
  bool is_shown_key_frame(GstAV1OBU& unit) {
    GstAV1FrameOBU frame{};
    GstAV1FrameHeaderOBU& header = frame.frame_header;
    const GstAV1ParserResult result =
        unit.obu_type == GST_AV1_OBU_FRAME
            ? gst_av1_parser_parse_frame_obu(parser_.get(), &unit, &frame)
            : gst_av1_parser_parse_frame_header_obu(parser_.get(), &unit, &header);
    return result == GST_AV1_PARSER_OK && header.show_existing_frame == 0 &&
           header.frame_type == GST_AV1_KEY_FRAME && header.show_frame != 0;
  }

  bool is_annex_b_;
  ParserPointer<GstAV1Parser> parser_{gst_av1_parser_new(), gst_av1_parser_free};
};

/// MPEG-1 and MPEG-2. mpeg2enc flags no buffer as a keyframe, and writes one sequence header.
class MpegParser final : public FrameParser {
 public:
  FrameDependencies parse_frame(Payload frame) override {
    std::optional<guint> header_offset;
    GstMpegVideoPacket packet{};
    while (gst_mpeg_video_parse(&packet, get_data(frame), frame.size(), packet.offset) != FALSE) {
      const guint offset = packet.offset - kStartCodeSize;
      if (packet.type == GST_MPEG_VIDEO_PACKET_SEQUENCE) {
        header_offset = offset;
      } else if (packet.type == GST_MPEG_VIDEO_PACKET_GOP) {
        if (!header_offset) {
          return {.is_keyframe = !sequence_header_.empty(), .preamble = sequence_header_};
        }
        sequence_header_.assign(frame.begin() + *header_offset, frame.begin() + offset);
        return {.is_keyframe = true};
      } else if (packet.type == GST_MPEG_VIDEO_PACKET_PICTURE) {
        return {.is_keyframe = header_offset && is_intra_picture(frame.subspan(packet.offset))};
      }
    }
    return {};
  }

 private:
  static constexpr guint kStartCodeSize = 4;

  static bool is_intra_picture(Payload header) {
    return header.size() > 1 && (get_data(header)[1] >> 3U & 7U) == GST_MPEG_VIDEO_PICTURE_TYPE_I;
  }

  Bytes sequence_header_;  ///< With its extensions.
};

/// Many image encoders flag no buffer as a keyframe.
class ImageParser final : public FrameParser {
 public:
  FrameDependencies parse_frame(Payload /*frame*/) override { return {.is_keyframe = true}; }
};

}  // namespace

std::string describe_coding_format(const GstCaps* caps) {
  const GstStructure* const structure = gst_caps_get_structure(caps, 0);
  const Owned<GstStructure> format{gst_structure_new_empty(gst_structure_get_name(structure))};
  for (const char* const field : {"stream-format", "codec_data", "width", "height", "profile",
                                  "chroma-format", "bit-depth-luma"}) {
    if (const GValue* const value = gst_structure_get_value(structure, field)) {
      gst_structure_set_value(format.get(), field, value);
    }
  }
  return Owned<gchar>{gst_structure_to_string(format.get())}.get();
}

std::unique_ptr<FrameParser> make_frame_parser(const GstCaps* caps) {
  const GstStructure* const structure = gst_caps_get_structure(caps, 0);
  const std::string_view name = gst_structure_get_name(structure);
  if (name == "video/x-h264") {
    return std::make_unique<H264Parser>(structure);
  }
  if (name == "video/x-h265") {
    return std::make_unique<H265Parser>(structure);
  }
  if (name == "video/x-vp8") {
    return std::make_unique<Vp8Parser>();
  }
  if (name == "video/x-vp9") {
    return std::make_unique<Vp9Parser>();
  }
  if (int version = 0; name == "video/mpeg" &&
                       gst_structure_get_int(structure, "mpegversion", &version) != FALSE &&
                       version <= 2) {
    return std::make_unique<MpegParser>();
  }
  if (name.starts_with("image/")) {
    return std::make_unique<ImageParser>();
  }
  return name == "video/x-av1" ? std::make_unique<Av1Parser>(structure) : nullptr;
}

}  // namespace mpdgram::gstreamer
