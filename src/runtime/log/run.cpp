#include "runtime/log/run.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include <fmt/format.h>

namespace mpdgram::log {
namespace {

// Both have the same size, so that the end can be recorded on a full disk.
constexpr std::string_view kStartedWord = "started";
constexpr std::string_view kStoppedWord = "stopped";
/// Keeps the file within one sector, which a power loss does not tear.
constexpr std::size_t kMaxUnloggedCrashCount = 27;

std::optional<RunState> read_run_state(const std::filesystem::path& path) {
  const auto actual_identity = open_file(path, O_RDONLY | O_NONBLOCK).and_then(read_file_identity);
  std::uint64_t stored_identity = 0;
  std::uint64_t run_id = 0;
  std::string word;
  std::ifstream stream{path};
  if (!actual_identity || !(stream >> std::hex >> stored_identity >> run_id >> word) ||
      stored_identity != *actual_identity || (word != kStartedWord && word != kStoppedWord)) {
    return std::nullopt;
  }
  RunState state{RunId{run_id}, word == kStoppedWord};
  while (state.unlogged_crashes.size() < kMaxUnloggedCrashCount && stream >> run_id) {
    state.unlogged_crashes.push_back(RunId{run_id});
  }
  return state;
}

}  // namespace

Run::Run(const std::filesystem::path& state_directory, std::vector<PublicKey> keys,
         bool is_operator, std::shared_ptr<StateLock> state_lock)
    : path_(state_directory / "last-run"),
      state_lock_(std::move(state_lock)),
      writer_record_{.run_id = RunId{generate_identifier()},
                     .is_operator = is_operator,
                     .keys = std::move(keys)} {}

Run::~Run() {
  // The trailers of the last segments are not synced, so only this survives a power loss.
  state_.has_ended = true;
  if (file_.is_open() && write_state()) {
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
  return !get_writer_record().list_crashes().empty() && !is_crash_taken_.exchange(true);
}

void Run::handle_durable_segment() {
  std::call_once(start_flag_, &Run::record_start, this);
  const std::scoped_lock lock{mutex_};
  // A crash that two runs state is listed once, so this write may fail or be lost.
  if (!std::exchange(state_.unlogged_crashes, {}).empty() && file_.is_open()) {
    (void)write_state();
  }
}

void Run::save_state() {
  std::call_once(start_flag_, &Run::record_start, this);
  const std::scoped_lock lock{mutex_};
  if (is_saved_ || (state_lock_ && !state_lock_->lock_directory())) {
    return;
  }
  // After a failed sync, the kernel may have dropped the page, so each attempt writes it again.
  is_saved_ = (file_.is_open() ? write_state() : create_file()) && sync_file(file_, path_) &&
              sync_directory(path_.parent_path() / ".");
}

// It may run on the thread that opens the endpoint, so it leaves the sync to save_state.
void Run::record_start() {
  previous_run_ = read_run_state(path_);
  if (previous_run_) {
    writer_record_.earlier_crashed_run_ids = previous_run_->unlogged_crashes;
    writer_record_.crashed_run_id = previous_run_->has_ended ? RunId{} : previous_run_->run_id;
  }
  state_ = {.run_id = get_id(), .unlogged_crashes = writer_record_.list_crashes()};
  state_.unlogged_crashes.resize(std::min(state_.unlogged_crashes.size(), kMaxUnloggedCrashCount));
  (void)create_file();
}

Result<void> Run::create_file() {
  // A new file has a new identity, so no older content is valid in it.
  ::unlink(path_.c_str());
  return open_file(path_, O_WRONLY | O_CREAT).and_then([this](io::FileDescriptor file) {
    file_ = std::move(file);
    return write_state();
  });
}

Result<void> Run::write_state() const {
  return read_file_identity(file_).and_then([&](std::uint64_t file_identity) {
    std::string text =
        fmt::format("{:016x} {:016x} {}", file_identity, static_cast<std::uint64_t>(get_id()),
                    state_.has_ended ? kStoppedWord : kStartedWord);
    const std::size_t size = text.size() + 17 * writer_record_.list_crashes().size();
    for (const RunId run_id : state_.unlogged_crashes) {
      text += fmt::format(" {:016x}", static_cast<std::uint64_t>(run_id));
    }
    // Every write of a run has the same size, so none leaves a part of an earlier one.
    text = fmt::format("{:{}}\n", text, size);
    return write_at_offset(file_, path_, std::as_bytes(std::span{text}), 0);
  });
}

}  // namespace mpdgram::log
