#include "lab/runner/compression.h"

#include <zstd.h>

#include <memory>
#include <stdexcept>

namespace mpdgram::runner {
namespace {

constexpr std::size_t kMaxContentSize = std::size_t{1} << 33U;

std::size_t check_size(std::size_t zstd_result) {
  if (ZSTD_isError(zstd_result) != 0) {
    throw std::runtime_error{std::string{"zstd: "} + ZSTD_getErrorName(zstd_result)};
  }
  return zstd_result;
}

}  // namespace

std::vector<std::byte> compress_bytes(std::span<const std::byte> bytes) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx};
  check_size(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1));
  std::vector<std::byte> frame(ZSTD_compressBound(bytes.size()));
  frame.resize(check_size(
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size())));
  return frame;
}

std::vector<std::byte> decompress_bytes(std::span<const std::byte> frame) {
  const auto content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_size > kMaxContentSize) {  // Includes the two error values.
    throw std::runtime_error{"zstd: invalid frame header"};
  }
  std::vector<std::byte> bytes(content_size);
  check_size(ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()));
  return bytes;
}

}  // namespace mpdgram::runner
