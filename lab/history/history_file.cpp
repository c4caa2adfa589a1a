#include "lab/history/history_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <system_error>

#include "base/error.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::history {
namespace {

// A file is a sequence of blocks of kBlockSize bytes, each a BlockHeader and encoded records.
constexpr std::size_t kBlockSize = std::size_t{1} << 17U;
constexpr std::array<char, 8> kMagic{'M', 'P', 'D', 'H', 'I', 'S', 'T', '1'};

/// In the byte order of the host.
struct BlockHeader {
  /// Bytes of complete records. Written last, so that a kill never exposes a partial record.
  std::uint32_t record_bytes = 0;
  std::array<char, 8> magic = kMagic;
  ProcessId process;
};

struct Block {
  BlockHeader header;
  std::array<std::byte, kBlockSize - sizeof(BlockHeader)> records;
};
static_assert(sizeof(Block) == kBlockSize);

struct BlockUnmapper {
  void operator()(Block* block) const { munmap(block, kBlockSize); }
};

class FileRecorder final : public Recorder {
 public:
  FileRecorder(io::FileDescriptor file, std::filesystem::path path, ProcessId process)
      : file_(std::move(file)), path_(std::move(path)), process_(process) {}

  void append_record(const Record& record) override {
    encoded_record_.clear();
    encode_record(record, state_, encoded_record_);
    if (!block_ || block_->header.record_bytes + encoded_record_.size() > block_->records.size()) {
      map_next_block();
    }
    const std::size_t offset = block_->header.record_bytes;
    std::ranges::copy(encoded_record_, block_->records.begin() + offset);
    std::atomic_ref{block_->header.record_bytes}.store(offset + encoded_record_.size(),
                                                       std::memory_order_release);
  }

 private:
  void map_next_block() {
    // Allocating first turns a full disk into an error here, instead of SIGBUS at a later store.
    if (const int error_number = posix_fallocate(file_.get(), file_size_, kBlockSize)) {
      throw std::system_error{error_number, std::generic_category(), "extend " + path_.string()};
    }
    void* address =
        mmap(nullptr, kBlockSize, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), file_size_);
    if (address == MAP_FAILED) {
      throw std::system_error{errno, std::generic_category(), "map " + path_.string()};
    }
    block_.reset(static_cast<Block*>(address));
    block_->header = {.process = process_};
    file_size_ += kBlockSize;
  }

  io::FileDescriptor file_;
  std::filesystem::path path_;
  ProcessId process_;
  off_t file_size_ = 0;
  std::unique_ptr<Block, BlockUnmapper> block_;
  CodecState state_;
  std::vector<std::byte> encoded_record_;
};

bool copy_records(const Block& block, Duration clock_offset, CodecState& state, Recorder& output) {
  if (block.header.magic != kMagic || block.header.record_bytes > block.records.size()) {
    return false;
  }
  Record record;
  wire::ByteReader input{std::span{block.records}.first(block.header.record_bytes)};
  while (input.get_remaining_size() > 0) {
    if (!decode_record(input, state, record)) {
      return false;
    }
    record.time += clock_offset;
    output.append_record(record);
  }
  return true;
}

}  // namespace

Result<std::unique_ptr<Recorder>> create_history_file(const std::filesystem::path& path,
                                                      ProcessId process) {
  auto file = io::adopt_descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0644),
                                   "create " + path.string());
  if (!file) {
    return tl::unexpected{file.error()};
  }
  return std::make_unique<FileRecorder>(std::move(*file), path, process);
}

Result<void> load_history_file(const std::filesystem::path& path, Duration clock_offset,
                               History& history) {
  std::ifstream file{path, std::ios::binary};
  if (!file) {
    return io::make_system_error("open " + path.string());
  }
  const auto block = std::make_unique<Block>();
  Recorder* recorder = nullptr;
  CodecState state;
  for (std::size_t offset = 0; file.peek() != EOF; offset += kBlockSize) {
    const bool is_complete = file.read(reinterpret_cast<char*>(block.get()), kBlockSize).good();
    if (is_complete && block->header.record_bytes == 0) {
      continue;  // The writer was killed before it completed the block's first record.
    }
    if (recorder == nullptr) {
      recorder = &history.add_recorder(block->header.process);
    }
    if (!is_complete || !copy_records(*block, clock_offset, state, *recorder)) {
      return make_error("{}: invalid history block at offset {}", path.string(), offset);
    }
  }
  return {};
}

}  // namespace mpdgram::history
