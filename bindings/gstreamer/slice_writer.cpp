#include "bindings/gstreamer/slice_writer.h"

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "bindings/gstreamer/cabac_encoder.h"

namespace mpdgram::gstreamer {
namespace {

constexpr std::uint32_t kPcmMacroblockType = 25;

/// The indices in the slice of those neighbours of a macroblock that the slice has (clause 6.4.9).
struct Neighbours {
  std::optional<int> left;
  std::optional<int> above;
  std::optional<int> diagonal;  ///< Above and to the right, or else above and to the left.

  Neighbours(const SliceStart& start, int index) {
    const int column = (start.first_macroblock + index) % start.column_count;
    const auto find = [&](bool is_in_picture, int distance) {
      return is_in_picture && distance <= index ? std::optional{index - distance} : std::nullopt;
    };
    left = find(column > 0, 1);
    above = find(true, start.column_count);
    diagonal = find(column + 1 < start.column_count, start.column_count - 1);
    diagonal = diagonal ? diagonal : find(column > 0, start.column_count + 1);
  }

  [[nodiscard]] int count_adjacent() const { return (left ? 1 : 0) + (above ? 1 : 0); }
};

int get_component(std::span<const MotionVector> vectors, std::optional<int> index, int axis) {
  return index ? vectors[*index].at(axis) : 0;
}

/// Clause 8.4.1.3, where all neighbours have the same reference.
int predict_motion(std::span<const MotionVector> vectors, const Neighbours& neighbours, int axis) {
  std::array values{get_component(vectors, neighbours.left, axis),
                    get_component(vectors, neighbours.above, axis),
                    get_component(vectors, neighbours.diagonal, axis)};
  if (neighbours.count_adjacent() + (neighbours.diagonal ? 1 : 0) == 1) {
    return values[0] + values[1] + values[2];
  }
  std::ranges::sort(values);
  return values[1];
}

/// The binarization UEG3 of clause 9.3.2.3. `adjacent_sum` is of the neighbours' magnitudes.
void encode_motion_difference(CabacEncoder& encoder, int context, int value, int adjacent_sum) {
  constexpr int kMaxPrefix = 9;
  const int magnitude = std::abs(value);
  encoder.encode_decision(context + (adjacent_sum >= 3 ? 1 : 0) + (adjacent_sum > 32 ? 1 : 0),
                          magnitude > 0);
  for (int bin = 1; bin <= magnitude && bin < kMaxPrefix; ++bin) {
    encoder.encode_decision(context + std::min(bin + 2, 6), bin < magnitude);
  }
  if (magnitude >= kMaxPrefix) {
    int suffix = magnitude - kMaxPrefix;
    int order = 3;
    for (; suffix >= 1 << order; suffix -= 1 << order++) {
      encoder.encode_bypass(true);
    }
    encoder.encode_bypass(false);
    while (order-- > 0) {
      encoder.encode_bypass((suffix >> order & 1) != 0);
    }
  }
  if (magnitude > 0) {
    encoder.encode_bypass(value < 0);
  }
}

/// Encodes the last of `differences` as a P_L0_16x16 macroblock with the coded block pattern 0.
void encode_predicted_macroblock(CabacEncoder& encoder, const SliceStart& start,
                                 std::span<const MotionVector> differences,
                                 const Neighbours& neighbours) {
  encoder.encode_decision(CabacEncoder::skip_flag + neighbours.count_adjacent(), false);
  for (const int bin : {0, 1, 2}) {
    encoder.encode_decision(CabacEncoder::predicted_type + bin, false);
  }
  if (start.has_many_references) {
    encoder.encode_decision(CabacEncoder::reference_index, false);
  }
  for (const int axis : {0, 1}) {
    encode_motion_difference(
        encoder, axis == 0 ? CabacEncoder::horizontal_motion : CabacEncoder::vertical_motion,
        differences.back().at(axis),
        std::abs(get_component(differences, neighbours.left, axis)) +
            std::abs(get_component(differences, neighbours.above, axis)));
  }
  for (const int block : {0, 1, 2, 3}) {
    encoder.encode_decision(CabacEncoder::luma_pattern +
                                (block % 2 == 1 || neighbours.left ? 1 : 0) +
                                (block >= 2 || neighbours.above ? 2 : 0),
                            false);
  }
  encoder.encode_decision(CabacEncoder::chroma_pattern, false);
}

void write_predicted_macroblock(BitWriter& output, bool has_many_references,
                                const MotionVector& difference) {
  output.write_unsigned(0);  // mb_skip_run
  output.write_unsigned(0);  // mb_type
  if (has_many_references) {
    output.write_bit(true);  // ref_idx_l0 is 0
  }
  output.write_signed(difference[0]);
  output.write_signed(difference[1]);
  output.write_unsigned(0);  // coded_block_pattern
}

/// Calls `write_macroblock` with an encoder and each index, and returns the escaped NAL unit.
template <typename Writer>
std::vector<std::byte> write_slice(SliceStart& start, int count, Writer write_macroblock) {
  BitWriter& output = start.header;
  CabacEncoder encoder{output, start.quantizer};
  if (start.uses_cabac) {
    output.align_with(true);
  }
  for (int index = 0; index < count; ++index) {
    write_macroblock(encoder, index);
    if (start.uses_cabac) {
      encoder.encode_terminate(index + 1 == count);
    }
  }
  if (!start.uses_cabac) {
    output.write_bit(true);
  }
  std::vector<std::byte> unit;
  int zero_count = 0;
  for (const std::byte byte : output.get_bytes()) {
    if (zero_count == 2 && byte <= std::byte{3}) {
      unit.push_back(std::byte{3});
      zero_count = 0;
    }
    unit.push_back(byte);
    zero_count = byte == std::byte{} ? zero_count + 1 : 0;
  }
  return unit;
}

}  // namespace

std::vector<std::byte> write_predicted_slice(SliceStart start,
                                             std::span<const MotionVector> vectors) {
  std::vector<MotionVector> differences;
  return write_slice(start, std::ssize(vectors), [&](CabacEncoder& encoder, int index) {
    const Neighbours neighbours{start, index};
    differences.push_back({vectors[index][0] - predict_motion(vectors, neighbours, 0),
                           vectors[index][1] - predict_motion(vectors, neighbours, 1)});
    if (start.uses_cabac) {
      encode_predicted_macroblock(encoder, start, differences, neighbours);
    } else {
      write_predicted_macroblock(start.header, start.has_many_references, differences.back());
    }
  });
}

std::vector<std::byte> write_sample_slice(SliceStart start,
                                          std::span<const MacroblockSamples> samples) {
  return write_slice(start, std::ssize(samples), [&](CabacEncoder& encoder, int index) {
    if (start.uses_cabac) {
      encoder.encode_decision(CabacEncoder::intra_type + Neighbours{start, index}.count_adjacent(),
                              true);
      encoder.encode_terminate(true);
    } else {
      start.header.write_unsigned(kPcmMacroblockType);
    }
    start.header.align_with(false);
    for (const std::uint8_t sample : samples[index]) {
      start.header.write_bits(std::max<std::uint8_t>(sample, 1), 8);  // Some profiles forbid 0.
    }
  });
}

}  // namespace mpdgram::gstreamer
