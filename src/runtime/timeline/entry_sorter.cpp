#include "runtime/timeline/entry_sorter.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "core/wire/field_codec.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::timeline {

/// The conversion of a field with a WallTime.
struct InWallTicks {
  using Encoded = std::uint64_t;

  static Encoded to_encoded(WallTime time) { return time.time_since_epoch().count(); }
  static void from_encoded(Encoded count, WallTime& time) {
    time = WallTime{WallTime::duration{static_cast<WallTime::rep>(count)}};
  }
};

}  // namespace mpdgram::timeline

namespace mpdgram::log {
constexpr wire::EnumRange<Role> get_enum_range(Role /*role*/) { return {Role::gateway}; }
}  // namespace mpdgram::log

template <>
struct mpdgram::wire::Schema<mpdgram::timeline::Entry> {
  using Entry = timeline::Entry;
  using Fields =
      FieldList<Field<1, &Entry::time, timeline::InWallTicks>,
                Field<2, &Entry::end_time, timeline::InWallTicks>, Field<3, &Entry::source>,
                Field<4, &Entry::robot>, Field<5, &Entry::gateway>, Field<6, &Entry::epoch>,
                Field<7, &Entry::kind>, Field<8, &Entry::subject>, Field<9, &Entry::detail>,
                Field<10, &Entry::count>, Field<11, &Entry::first_sequence>>;
};

namespace mpdgram::timeline {
namespace {

using RankedEntry = EntrySorter::RankedEntry;

/// This many runs are merged at once, which bounds the descriptors.
constexpr std::size_t kMergedRunCount = 64;

auto get_sort_key(const RankedEntry& ranked) { return std::pair{ranked.entry.time, ranked.rank}; }

void write_ranked_entry(std::ostream& stream, const RankedEntry& ranked) {
  const std::vector<std::byte> bytes = wire::encode_fields(ranked.entry);
  const std::array<std::uint64_t, 2> header{ranked.rank, bytes.size()};
  stream.write(reinterpret_cast<const char*>(header.data()), sizeof(header));
  stream.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

std::optional<RankedEntry> read_ranked_entry(std::istream& stream) {
  std::array<std::uint64_t, 2> header{};
  stream.read(reinterpret_cast<char*>(header.data()), sizeof(header));
  std::vector<std::byte> bytes(stream ? header[1] : 0);
  stream.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  auto entry = wire::decode_fields<Entry>(bytes);
  return stream && entry ? std::optional{RankedEntry{*std::move(entry), header[0]}} : std::nullopt;
}

/// The stream has failed if the file cannot be created.
std::fstream open_unnamed_file() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "mpdgram-events-XXXXXX";
  std::fstream stream;
  if (const io::FileDescriptor file{error ? -1 : ::mkstemp(path.data())}; file.is_open()) {
    stream.open(path, std::ios::in | std::ios::out | std::ios::binary);
    ::unlink(path.c_str());
  } else {
    stream.setstate(std::ios::failbit);
  }
  return stream;
}

}  // namespace

void EntrySorter::add_entry(RankedEntry entry) {
  if (!result_) {
    return;
  }
  if (buffer_.size() == max_buffered_count_) {
    write_buffer();
  }
  name_sizes_ = {std::max(name_sizes_.robot, entry.entry.robot.size()),
                 std::max(name_sizes_.gateway, entry.entry.gateway.size())};
  buffer_.push_back(std::move(entry));
}

Result<void> EntrySorter::visit_entries(const EntryVisitor& visitor) {
  const auto visit_entry = [&](const RankedEntry& ranked) { visitor(ranked.entry); };
  if (runs_.empty()) {
    std::ranges::sort(buffer_, {}, get_sort_key);
    std::ranges::for_each(buffer_, visit_entry);
  } else {
    write_buffer();
    merge_runs(std::exchange(runs_, {}), visit_entry);
  }
  return result_;
}

void EntrySorter::write_buffer() {
  std::ranges::sort(buffer_, {}, get_sort_key);
  write_run(0, [this](const RankedVisitor& visitor) { std::ranges::for_each(buffer_, visitor); });
  buffer_.clear();
  while (runs_.size() >= kMergedRunCount &&
         runs_[runs_.size() - kMergedRunCount].merge_count == runs_.back().merge_count) {
    std::vector<Run> runs(std::make_move_iterator(runs_.end() - kMergedRunCount),
                          std::make_move_iterator(runs_.end()));
    runs_.resize(runs_.size() - kMergedRunCount);
    write_run(runs.back().merge_count + 1,
              [&](const RankedVisitor& visitor) { merge_runs(std::move(runs), visitor); });
  }
}

void EntrySorter::write_run(unsigned merge_count,
                            const std::function<void(const RankedVisitor&)>& produce_entries) {
  Run run{.stream = open_unnamed_file(), .merge_count = merge_count};
  produce_entries([&](const RankedEntry& ranked) {
    write_ranked_entry(run.stream, ranked);
    ++run.entry_count;
  });
  if (!run.stream.flush() || !run.stream.seekg(0)) {
    record_failure();
  }
  runs_.push_back(std::move(run));
}

void EntrySorter::merge_runs(std::vector<Run> runs, const RankedVisitor& visitor) {
  std::vector<RankedEntry> next_entries(runs.size());
  std::vector<std::size_t> heap;  // The indexes of the runs that have a next entry.
  const auto get_run_key = [&](std::size_t index) { return get_sort_key(next_entries[index]); };
  const auto advance_run = [&](std::size_t index) {
    if (runs[index].entry_count == 0) {
      return;
    }
    --runs[index].entry_count;
    if (auto ranked = read_ranked_entry(runs[index].stream)) {
      next_entries[index] = *std::move(ranked);
      heap.push_back(index);
      std::ranges::push_heap(heap, std::greater{}, get_run_key);
    } else {
      record_failure();
    }
  };
  for (std::size_t index = 0; index < runs.size(); ++index) {
    advance_run(index);
  }
  while (result_ && !heap.empty()) {
    std::ranges::pop_heap(heap, std::greater{}, get_run_key);
    const std::size_t index = heap.back();
    heap.pop_back();
    visitor(next_entries[index]);
    advance_run(index);
  }
}

void EntrySorter::record_failure() {
  if (result_) {
    result_ = io::make_system_error(
        "cannot sort the events in a temporary file; set TMPDIR to another directory");
  }
}

}  // namespace mpdgram::timeline
