#include "runtime/log/run.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include <fmt/format.h>

#include "runtime/log/durable_file.h"

namespace mpdgram::log {
namespace {

// Both have the same size, so that the end can be recorded on a full disk.
constexpr std::string_view kStartedWord = "started";
constexpr std::string_view kStoppedWord = "stopped";

std::optional<RunState> read_run_state(const std::filesystem::path& path) {
  const auto actual_identity = open_file(path, O_RDONLY | O_NONBLOCK).and_then(read_file_identity);
  std::uint64_t stored_identity = 0;
  std::uint64_t run_id = 0;
  std::string word;
  if (!actual_identity || !(std::ifstream{path} >> std::hex >> stored_identity >> run_id >> word) ||
      stored_identity != *actual_identity || (word != kStartedWord && word != kStoppedWord)) {
    return std::nullopt;
  }
  return RunState{RunId{run_id}, word == kStoppedWord};
}

}  // namespace

std::uint64_t generate_identifier() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>{1}(random);
}

Run::Run(const std::filesystem::path& state_directory, std::vector<PublicKey> keys,
         bool is_operator, std::shared_ptr<StateLock> state_lock)
    : path_(state_directory / "last-run"),
      state_lock_(std::move(state_lock)),
      writer_record_{.run_id = RunId{generate_identifier()},
                     .is_operator = is_operator,
                     .keys = std::move(keys)} {}

Run::~Run() {
  // The trailers of the last segments are not synced, so only this survives a power loss.
  if (file_.is_open() && write_state(true)) {
    (void)sync_file(file_, path_);
  }
}

const WriterRecord& Run::get_writer_record() {
  std::call_once(start_flag_, &Run::record_start, this);
  return writer_record_;
}

std::optional<RunState> Run::get_previous_run() {
  std::call_once(start_flag_, &Run::record_start, this);
  return previous_run_;
}

bool Run::take_crash() {
  return get_writer_record().crashed_run_id != RunId{} && !is_crash_taken_.exchange(true);
}

// Needs no sync: a run's first segment syncs the directory, and a lost file states nothing.
void Run::record_start() {
  previous_run_ = read_run_state(path_);
  if (previous_run_ && !previous_run_->has_ended) {
    writer_record_.crashed_run_id = previous_run_->run_id;
  }
  // A new file has a new identity, so no older content is valid in it.
  ::unlink(path_.c_str());
  if (auto file = open_file(path_, O_WRONLY | O_CREAT)) {
    file_ = std::move(*file);
    (void)write_state(false);
  }
}

Result<void> Run::write_state(bool has_ended) const {
  return read_file_identity(file_).and_then([&](std::uint64_t file_identity) {
    const std::string text = fmt::format("{:016x} {:016x} {}\n", file_identity,
                                         static_cast<std::uint64_t>(writer_record_.run_id),
                                         has_ended ? kStoppedWord : kStartedWord);
    return write_at_offset(file_, path_, std::as_bytes(std::span{text}), 0);
  });
}

}  // namespace mpdgram::log
