#include "bindings/gstreamer/cabac_encoder.h"

#include <algorithm>
#include <utility>

namespace mpdgram::gstreamer {
namespace {

struct Initializer {
  int context_index;
  int slope;
  int offset;
};

/// From tables 9-12 to 9-18.
constexpr auto kInitializers = std::to_array<Initializer>(
    {{3, 20, -15},   {4, 2, 54},    {5, 3, 74},     {11, 23, 33},  {12, 23, 2},  {13, 21, 0},
     {14, 1, 9},     {15, 0, 49},   {16, -37, 118}, {40, -3, 69},  {41, -6, 81}, {42, -11, 96},
     {43, 6, 55},    {44, 7, 67},   {45, -5, 86},   {46, 2, 88},   {47, 0, 58},  {48, -3, 76},
     {49, -10, 94},  {50, 5, 54},   {51, 4, 69},    {52, -3, 81},  {53, 0, 88},  {54, -7, 67},
     {73, -27, 126}, {74, -28, 98}, {75, -25, 101}, {76, -23, 67}, {77, -28, 82}});

/// Table 9-44, with four values for each state.
constexpr auto kLeastProbableRanges = std::to_array<std::uint8_t>(
    {128, 176, 208, 240, 128, 167, 197, 227, 128, 158, 187, 216, 123, 150, 178, 205, 116, 142,
     169, 195, 111, 135, 160, 185, 105, 128, 152, 175, 100, 122, 144, 166, 95,  116, 137, 158,
     90,  110, 130, 150, 85,  104, 123, 142, 81,  99,  117, 135, 77,  94,  111, 128, 73,  89,
     105, 122, 69,  85,  100, 116, 66,  80,  95,  110, 62,  76,  90,  104, 59,  72,  86,  99,
     56,  69,  81,  94,  53,  65,  77,  89,  51,  62,  73,  85,  48,  59,  69,  80,  46,  56,
     66,  76,  43,  53,  63,  72,  41,  50,  59,  69,  39,  48,  56,  65,  37,  45,  54,  62,
     35,  43,  51,  59,  33,  41,  48,  56,  32,  39,  46,  53,  30,  37,  43,  50,  29,  35,
     41,  48,  27,  33,  39,  45,  26,  31,  37,  43,  24,  30,  35,  41,  23,  28,  33,  39,
     22,  27,  32,  37,  21,  26,  30,  35,  20,  24,  29,  33,  19,  23,  27,  31,  18,  22,
     26,  30,  17,  21,  25,  28,  16,  20,  23,  27,  15,  19,  22,  25,  14,  18,  21,  24,
     14,  17,  20,  23,  13,  16,  19,  22,  12,  15,  18,  21,  12,  14,  17,  20,  11,  14,
     16,  19,  11,  13,  15,  18,  10,  12,  15,  17,  10,  12,  14,  16,  9,   11,  13,  15,
     9,   11,  12,  14,  8,   10,  12,  14,  8,   9,   11,  13,  7,   9,   11,  12,  7,   9,
     10,  12,  7,   8,   10,  11,  6,   8,   9,   11,  6,   7,   9,   10,  6,   7,   8,   9});

/// Table 9-45: the state after the least probable bin.
constexpr auto kNextStates = std::to_array<std::uint8_t>(
    {0,  0,  1,  2,  2,  4,  4,  5,  6,  7,  8,  9,  9,  11, 11, 12, 13, 13, 15, 15, 16,
     16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24, 24, 25, 26, 26, 27, 27, 28, 29, 29, 30,
     30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38});
constexpr int kMaxState = kNextStates.size() - 1;
static_assert(kLeastProbableRanges.size() == 4 * kNextStates.size());

}  // namespace

CabacEncoder::CabacEncoder(BitWriter& output, int slice_quantizer) : output_(output) {
  for (const auto& [context_index, slope, offset] : kInitializers) {
    const int value =
        std::clamp((slope * std::clamp(slice_quantizer, 0, 51) >> 4) + offset, 1, 126);
    models_.at(context_index) = {static_cast<std::uint8_t>(value < 64 ? 63 - value : value - 64),
                                 value >= 64};
  }
}

void CabacEncoder::encode_decision(int context_index, bool bin) {
  Model& model = models_.at(context_index);
  const std::uint32_t range =
      kLeastProbableRanges.at(4 * model.state + (interval_.range >> 6U & 3U));
  interval_.range -= range;
  if (bin == model.most_probable_bin) {
    model.state = std::min(model.state + 1, kMaxState);
  } else {
    interval_.low += std::exchange(interval_.range, range);
    model.most_probable_bin ^= model.state == 0;
    model.state = kNextStates.at(model.state);
  }
  renormalize();
}

void CabacEncoder::encode_bypass(bool bin) {
  interval_.low = 2 * interval_.low + (bin ? interval_.range : 0);
  if (interval_.low >= 1024) {
    put_bit(true);
    interval_.low -= 1024;
  } else if (interval_.low < 512) {
    put_bit(false);
  } else {
    interval_.low -= 512;
    ++interval_.outstanding_bit_count;
  }
}

void CabacEncoder::encode_terminate(bool bin) {
  interval_.range -= 2;
  if (bin) {
    interval_.low += std::exchange(interval_.range, 2);
  }
  renormalize();
  if (bin) {
    put_bit((interval_.low >> 9U & 1U) != 0);
    output_.write_bits(interval_.low >> 7U | 1U, 2);
    interval_ = {};
  }
}

void CabacEncoder::renormalize() {
  for (; interval_.range < 256; interval_.range *= 2, interval_.low *= 2) {
    if (interval_.low < 256) {
      put_bit(false);
    } else if (interval_.low >= 512) {
      interval_.low -= 512;
      put_bit(true);
    } else {
      interval_.low -= 256;
      ++interval_.outstanding_bit_count;
    }
  }
}

void CabacEncoder::put_bit(bool bit) {
  if (!std::exchange(interval_.is_first_bit, false)) {
    output_.write_bit(bit);
  }
  for (; interval_.outstanding_bit_count > 0; --interval_.outstanding_bit_count) {
    output_.write_bit(!bit);
  }
}

}  // namespace mpdgram::gstreamer
