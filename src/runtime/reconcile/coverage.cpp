#include "runtime/reconcile/coverage.h"

#include "runtime/log/log_config.h"

namespace mpdgram::reconcile {
namespace {

/// The first log format whose daemons have an ipc::TransmissionTable.
constexpr std::uint16_t kTransmissionTableVersion = 3;

/// Returns false if the reason in one end's log shows that its peer outlived the connection.
bool may_follow_peer_crash(std::optional<ResetReason> reason) {
  using enum ResetReason;
  return !reason || reason == timeout || reason == gateway_failed || reason == peer_restarted ||
         reason == superseded;
}

/// Returns true if `latest`, the segment of the same directory that began last, shows that no crash
/// left `file` without a trailer. A crash ends all workers, and leaves their original files.
bool is_crash_excluded(const log::SegmentFile& file, const log::SegmentFile& latest) {
  return latest.start_time > file.start_time &&
         (latest.end || latest.has_writer || (latest.is_original && !file.is_original));
}

/// An archive may lack the directories of an operator's links, and an idle link logs no takeover.
bool is_of_operator(const SegmentIndex& log_index, const ConnectionIndex& connection) {
  // A gateway logs get_qualified_name, which has no slash for a robot.
  return connection.names.robot.starts_with("operator/") ||
         connection.names.robot.starts_with("supervisor/") ||
         std::ranges::any_of(connection.appearances[Role::robot], [&](const Appearance& each) {
           return log_index.takeover_starts.contains(each.segment_index) ||
                  is_of_operator_link(log_index.segments[each.segment_index].file);
         });
}

/// Returns the directory below which all series of the writer of `file` are. An operator's link to
/// one gateway can have another `gateway-N` directory in each run.
std::filesystem::path get_series_root(const log::SegmentFile& file) {
  return is_of_operator_link(file) ? get_log_parent(file).parent_path()
                                   : std::filesystem::path{file.get_directory()};
}

/// Returns the `log` directory of each link in an operator's `state_directory`.
std::vector<std::filesystem::path> list_link_logs(const std::filesystem::path& state_directory) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{state_directory, error}, end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with("gateway-")) {
      directories.push_back(entry->path() / log::kLogDirectoryName);
    }
  }
  return directories;
}

}  // namespace

Coverage::Coverage(const SegmentIndex& log_index, bool is_snapshot) : log_index_(log_index) {
  add_segments(is_snapshot);
  find_corrupt_copies(is_snapshot);
  find_holes();
  classify_logs();
  for (const auto& [key, connection] : log_index.connections) {
    if (is_of_operator(log_index, connection)) {
      operator_keys_.insert(key.robot_key);
    }
  }
  for (const auto& [key, connection] : log_index.connections) {
    for (const Role role : kRoles) {
      if (!connection.appearances[role].empty()) {
        add_connection(make_epoch_key(key, role), connection.appearances[role]);
        for (const Appearance& appearance : connection.appearances[role]) {
          states_[appearance.segment_index].has_open_connection |=
              !connection.reset_reasons[role] ||
              &appearance != &connection.appearances[role].back();
        }
      }
    }
  }
}

Coverage::EpochKey Coverage::make_epoch_key(const ConnectionKey& key, Role writer) const {
  const bool is_link = writer == Role::robot && operator_keys_.contains(key.robot_key);
  return {{writer, key.get_key(writer)}, is_link ? key.gateway_key : key.robot_key, key.epoch};
}

void Coverage::add_segments(bool is_snapshot) {
  std::map<std::pair<std::string, std::size_t>, std::uint64_t> newest_indexes;
  std::map<std::string, const log::SegmentFile*> latest_files;
  for (const auto& [file, name, predecessor] : log_index_.segments) {
    if (file.header) {
      newest_indexes[{file.get_directory(), name.worker_index}] = name.segment_index;
      const log::SegmentFile*& latest = latest_files[file.get_directory()];
      latest = latest == nullptr || file.start_time > latest->start_time ? &file : latest;
    }
  }
  for (std::size_t index = 0; index < log_index_.segments.size(); ++index) {
    const auto& [file, name, predecessor] = log_index_.segments[index];
    // The start after a crash adds a trailer, so an older copy has replaced such a segment since.
    const bool is_replaced =
        file.header && file.header->version >= log::kTrailerVersion && !file.end &&
        (name.segment_index < newest_indexes[{file.get_directory(), name.worker_index}] ||
         is_crash_excluded(file, *latest_files.at(file.get_directory())));
    add_segment(index, is_snapshot || is_replaced);
  }
}

void Coverage::add_segment(std::size_t index, bool is_snapshot) {
  SegmentState state{.tail = classify_tail(index, is_snapshot), .chain_start = index};
  const auto predecessor = log_index_.segments[index].predecessor;
  if (predecessor) {
    states_[*predecessor].has_successor = true;
  }
  if (predecessor && states_[*predecessor].tail != Tail::partial) {
    SegmentState& previous = states_[*predecessor];
    if (is_empty(index) && state.tail == Tail::crashed) {
      previous.tail = Tail::crashed;
    }
    state.chain_start = previous.chain_start;
    state.earlier_crash_count =
        previous.earlier_crash_count + (previous.tail == Tail::crashed ? 1 : 0);
  }
  if (is_empty(index) && state.tail == Tail::crashed) {
    chains_with_empty_end_.insert(state.chain_start);
  } else {
    chains_with_empty_end_.erase(state.chain_start);
  }
  states_.push_back(state);
}

void Coverage::find_corrupt_copies(bool is_snapshot) {
  for (const CorruptRange& range : log_index_.input.corrupt_ranges) {
    corrupt_copies_.insert(range.path.string());
  }
  for (std::size_t index = 0; index < states_.size() && !is_snapshot; ++index) {
    const log::SegmentFile& file = log_index_.segments[index].file;
    if (states_[index].tail != Tail::partial || file.has_writer) {
      corrupt_copies_.erase(file.path);
    }
  }
}

void Coverage::find_holes() {
  // The next index and the latest start time of each directory and worker.
  std::map<std::pair<std::filesystem::path, std::size_t>, std::pair<std::uint64_t, WallTime>>
      series;
  std::map<std::filesystem::path, std::filesystem::path> roots;  // By directory.
  std::set<std::filesystem::path> operator_roots;
  for (const auto& [file, name, predecessor] : log_index_.segments) {
    const auto directory = std::filesystem::absolute(file.path).lexically_normal().parent_path();
    const std::filesystem::path root = get_series_root(file);
    auto& [next_index, time] = series[{directory, name.worker_index}];
    if (name.segment_index > next_index) {
      holes_.insert({root, {time, file.start_time.value_or(WallTime::max())}});
    }
    next_index = name.segment_index + 1;
    time = file.start_time.value_or(time);
    roots[directory] = root;
    if (is_of_operator_link(file)) {
      operator_roots.insert(root);
    }
  }
  for (const std::filesystem::path& root : operator_roots) {
    for (const std::filesystem::path& directory : list_link_logs(root)) {
      roots[directory] = root;
    }
  }
  for (const auto& [directory, root] : roots) {
    for (const SeriesEnd& end : read_series_ends(directory)) {
      const auto& [next_index, time] = series[{directory, end.next_name.worker_index}];
      if (end.next_name.segment_index > next_index) {
        holes_.insert({root, {time, end.time}});
      }
    }
  }
}

// An endpoint's segments may be spread over its `log` directory and archives.
void Coverage::classify_logs() {
  std::map<std::string, std::set<log::SegmentName>> names_by_directory;
  std::multimap<std::string, WallTime> unfinished_times;
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const auto& [file, name, predecessor] = log_index_.segments[index];
    names_by_directory[file.get_directory()].insert(name);
    if (states_[index].tail == Tail::crashed || file.has_writer ||
        file.end == log::SegmentEnd::interrupted) {
      unfinished_times.emplace(file.get_directory(), file.start_time.value_or(WallTime::max()));
    }
  }
  std::map<EndpointKey, std::set<std::string>> directories;
  for (const auto& [key, connection] : log_index_.connections) {
    for (const Role role : kRoles) {
      for (const Appearance& appearance : connection.appearances[role]) {
        directories[{role, key.get_key(role)}].insert(
            log_index_.segments[appearance.segment_index].file.get_directory());
      }
    }
  }
  for (const auto& [endpoint, endpoint_directories] : directories) {
    std::set<log::SegmentName> names;
    for (const std::string& directory : endpoint_directories) {
      names.insert(names_by_directory[directory].begin(), names_by_directory[directory].end());
      for (auto [entry, end] = unfinished_times.equal_range(directory); entry != end; ++entry) {
        unfinished_times_[endpoint] = std::max(unfinished_times_[endpoint], entry->second);
      }
    }
    add_segment_names(endpoint, names);
  }
}

void Coverage::add_segment_names(const EndpointKey& endpoint,
                                 const std::set<log::SegmentName>& names) {
  for (const log::SegmentName& name : names) {
    last_segment_indexes_[{endpoint, name.worker_index}] = name.segment_index;
  }
  if (std::ranges::any_of(names, [&](const log::SegmentName& name) {
        return name.segment_index > 0 &&
               !names.contains({name.worker_index, name.segment_index - 1});
      })) {
    logs_with_holes_.insert(endpoint);
  }
}

Coverage::Tail Coverage::classify_tail(std::size_t segment_index, bool is_snapshot) const {
  const log::SegmentFile& file = log_index_.segments[segment_index].file;
  if (file.end == log::SegmentEnd::finished) {
    return Tail::finished;
  }
  const bool is_partial = is_snapshot || file.has_writer || file.end == log::SegmentEnd::restored;
  return is_partial ? Tail::partial : Tail::crashed;
}

void Coverage::add_connection(const EpochKey& key, const std::vector<Appearance>& appearances) {
  appearances_[key] = &appearances;
  const std::size_t chain_start = states_[appearances.front().segment_index].chain_start;
  if (is_empty(chain_start) && log_index_.segments[chain_start].name.segment_index == 0) {
    logs_with_empty_start_.insert(std::get<EndpointKey>(key));
  }
  if (chains_with_empty_end_.contains(states_[appearances.back().segment_index].chain_start)) {
    logs_with_empty_end_.insert(std::get<EndpointKey>(key));
  }
}

std::vector<SequenceInterval> Coverage::get_covered_sequences(const ConnectionKey& key,
                                                              Role receiver) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const std::vector<Appearance>& appearances = connection.appearances[receiver];
  if (appearances.empty()) {
    const bool is_lost = may_follow_peer_crash(connection.reset_reasons[get_peer_role(receiver)]) &&
                         is_lost_in_crash(make_epoch_key(key, receiver));
    return {is_lost ? SequenceInterval{0, log::kSequenceLimit} : SequenceInterval{}};
  }
  if (has_corrupt_copy(appearances)) {
    return {};
  }
  // Deliveries are logged in order, so consecutive segments cover all between their first and last.
  std::vector<SequenceInterval> intervals;
  const Appearance* previous = nullptr;
  for (const Appearance& appearance : appearances) {
    if (previous == nullptr || !is_successor(previous->segment_index, appearance.segment_index)) {
      intervals.emplace_back();
    }
    intervals.back().extend_to(appearance.delivered);
    previous = &appearance;
  }
  if (is_opening(appearances.front())) {
    intervals.front().first = 0;
  }
  if (connection.first_undelivered[receiver] ||
      states_[appearances.back().segment_index].tail == Tail::crashed) {
    intervals.back().end = log::kSequenceLimit;
  }
  return intervals;
}

SequenceInterval Coverage::get_unlogged_sends(const ConnectionKey& key, Role sender) const {
  const std::vector<Appearance>& appearances = log_index_.connections.at(key).appearances[sender];
  if (has_corrupt_copy(appearances)) {
    return {};
  }
  const SequenceNumber logged_end = log_index_.connections.at(key).find_logged_end(sender, sender);
  const PublicKey& sender_key = key.get_key(sender);
  if (log_index_.writer_keys[sender].contains(sender_key) &&
      !logs_with_holes_.contains({sender, sender_key})) {
    return {0, outlasts_log(key, sender) ? logged_end : log::kSequenceLimit};
  }
  if (appearances.empty() || states_[appearances.back().segment_index].tail != Tail::crashed ||
      !has_last_logged_send(key, sender)) {
    return {};
  }
  return {logged_end, log::kSequenceLimit};
}

std::vector<SequenceInterval> Coverage::get_transmitted_sequences(const ConnectionKey& key,
                                                                  Role sender) const {
  std::vector<SequenceInterval> intervals;
  const Appearance* previous = nullptr;
  bool is_continuous = false;  // Whether the inputs have every segment since `logged_end`.
  SequenceNumber logged_end = 0;
  for (const Appearance& appearance : log_index_.connections.at(key).appearances[sender]) {
    is_continuous = previous == nullptr ? !appearance.is_repeated
                                        : is_continuous && is_successor(previous->segment_index,
                                                                        appearance.segment_index);
    if (const SequenceNumber end = appearance.sent_by[sender].sequences.end; end > logged_end) {
      intervals.push_back({is_continuous ? logged_end : appearance.first_sent, end});
      is_continuous = true;
      logged_end = end;
    }
    previous = &appearance;
  }
  return intervals;
}

bool Coverage::outlasts_log(const ConnectionKey& key, Role writer) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const auto [endpoint, robot_key, epoch] = make_epoch_key(key, writer);
  const auto end = appearances_.upper_bound({endpoint, robot_key, Epoch{~std::uint64_t{0}}});
  if (!connection.appearances[writer].empty()) {
    const std::size_t index = connection.appearances[writer].back().segment_index;
    const log::SegmentName& name = log_index_.segments[index].name;
    // Each link of an operator has its own series of segments.
    const bool is_last =
        name.segment_index == last_segment_indexes_.at({endpoint, name.worker_index}) ||
        (writer == Role::robot && operator_keys_.contains(key.robot_key) &&
         !states_[index].has_successor &&
         std::prev(end)->second == &connection.appearances[writer]);
    return ends_in_copy(key, writer) ||
           (!connection.reset_reasons[writer] && states_[index].tail == Tail::finished && is_last);
  }
  const auto first = appearances_.lower_bound({endpoint, robot_key, Epoch{}});
  const auto next = appearances_.lower_bound({endpoint, robot_key, epoch});
  if (next != end) {
    return false;
  }
  // The connection follows all that the log has, unless the writer had no time to commit it.
  const auto unfinished = unfinished_times_.find(endpoint);
  return unfinished == unfinished_times_.end() ||
         (next != first &&
          log_index_.segments[std::prev(next)->second->back().segment_index].file.start_time >
              unfinished->second);
}

bool Coverage::ends_in_copy(const ConnectionKey& key, Role writer) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  if (connection.appearances[writer].empty() || connection.reset_reasons[writer]) {
    return false;
  }
  const std::size_t index = connection.appearances[writer].back().segment_index;
  const log::SegmentFile& file = log_index_.segments[index].file;
  return states_[index].tail == Tail::partial && !file.has_writer &&
         file.end != log::SegmentEnd::interrupted;
}

bool Coverage::ends_in_crash(const ConnectionKey& key, Role writer) const {
  const PerRole<std::vector<Appearance>>& appearances = log_index_.connections.at(key).appearances;
  const bool is_logged = !appearances[writer].empty();
  const std::size_t index =
      appearances[is_logged ? writer : get_peer_role(writer)].back().segment_index;
  const log::SegmentFile& file = log_index_.segments[index].file;
  if (file.header->version < kTransmissionTableVersion) {
    return false;
  }
  return is_logged
             ? states_[index].tail == Tail::crashed || file.end == log::SegmentEnd::interrupted
             : is_lost_in_crash(make_epoch_key(key, writer));
}

bool Coverage::has_open_end(const ConnectionKey& key, Role sender) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const std::vector<Appearance>& appearances = connection.appearances[sender];
  if (connection.reset_reasons[sender] ||
      (sender == Role::robot && operator_keys_.contains(key.robot_key))) {
    return false;
  }
  if (appearances.empty() || states_[appearances.back().segment_index].tail != Tail::finished) {
    return ends_in_crash(key, sender);
  }
  // The next segment lacks the connection, so its end was lost before that began.
  return log_index_.segments[appearances.back().segment_index].file.header->version >=
             kTransmissionTableVersion &&
         !logs_with_holes_.contains({sender, key.get_key(sender)}) && !outlasts_log(key, sender);
}

bool Coverage::has_last_logged_send(const ConnectionKey& key, Role sender) const {
  const std::vector<Appearance>& appearances = log_index_.connections.at(key).appearances[sender];
  for (auto entry = appearances.rbegin(); entry != appearances.rend(); ++entry) {
    if (!entry->sent_by[sender].sequences.empty() || is_opening(*entry)) {
      return true;
    }
    if (entry + 1 == appearances.rend() ||
        !is_successor(entry[1].segment_index, entry->segment_index)) {
      return false;
    }
  }
  return true;
}

bool Coverage::has_corrupt_copy(const std::vector<Appearance>& appearances) const {
  return std::ranges::any_of(appearances, [this](const Appearance& appearance) {
    return corrupt_copies_.contains(log_index_.segments[appearance.segment_index].file.path);
  });
}

bool Coverage::is_empty(std::size_t segment_index) const {
  return !log_index_.segments[segment_index].file.header;
}

bool Coverage::is_opening(const Appearance& appearance) const {
  const InputSegment& segment = log_index_.segments[appearance.segment_index];
  // Version 1 does not mark openings. Otherwise, a finished predecessor without the connection is
  // of another history.
  const bool follows_start =
      states_[appearance.segment_index].chain_start != appearance.segment_index &&
      (segment.file.header->version < log::kTrailerVersion ||
       states_[*segment.predecessor].tail == Tail::crashed);
  return !appearance.is_repeated || follows_start ||
         (segment.name.segment_index == 0 && appearance.delivered.empty());
}

bool Coverage::is_successor(std::size_t earlier_index, std::size_t later_index) const {
  // Two segments of one connection have one writer, even if they are in different directories.
  return states_[earlier_index].chain_start == states_[later_index].chain_start ||
         (states_[earlier_index].tail == Tail::finished &&
          log_index_.segments[earlier_index].name.segment_index + 1 ==
              log_index_.segments[later_index].name.segment_index);
}

bool Coverage::is_lost_in_crash(const EpochKey& key) const {
  // The robot's connections with the next lower and higher epochs locate this one in the log.
  const auto& [endpoint, robot_key, epoch] = key;
  const auto first = appearances_.lower_bound({endpoint, robot_key, Epoch{}});
  const auto end = appearances_.upper_bound({endpoint, robot_key, Epoch{~std::uint64_t{0}}});
  const auto next = appearances_.lower_bound(key);
  if (next == first || next == end) {
    return (next == first && logs_with_empty_start_.contains(endpoint)) ||
           (next == end && logs_with_empty_end_.contains(endpoint));
  }
  const std::size_t before = std::prev(next)->second->back().segment_index;
  const std::size_t after = next->second->front().segment_index;
  // In a run between the two, an operator's link to this gateway may have had another directory.
  return states_[before].chain_start == states_[after].chain_start &&
         states_[before].earlier_crash_count < states_[after].earlier_crash_count &&
         !may_lack_run(before, after) &&
         !(endpoint.first == Role::robot && operator_keys_.contains(endpoint.second) &&
           has_intact_segment_between(before, after));
}

bool Coverage::has_intact_segment_between(std::size_t earlier_index,
                                          std::size_t later_index) const {
  for (auto index = log_index_.segments[later_index].predecessor; index && *index > earlier_index;
       index = log_index_.segments[*index].predecessor) {
    if (!is_empty(*index)) {
      return true;
    }
  }
  return false;
}

bool Coverage::may_lack_run(std::size_t earlier_index, std::size_t later_index) const {
  const std::vector<InputSegment>& segments = log_index_.segments;
  for (auto index = segments[later_index].predecessor; index >= earlier_index;
       index = segments[*index].predecessor) {
    if (states_[*index].tail == Tail::finished && !states_[*index].has_open_connection) {
      return true;
    }
  }
  const auto [first, end] = holes_.equal_range(get_series_root(segments[later_index].file));
  return std::any_of(first, end, [&](const auto& hole) {
    return hole.second.first <= segments[later_index].file.start_time &&
           hole.second.second >= segments[earlier_index].file.start_time;
  });
}

}  // namespace mpdgram::reconcile
