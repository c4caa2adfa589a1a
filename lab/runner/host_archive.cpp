#include "lab/runner/host_archive.h"

#include <fstream>

#include "base/error.h"
#include "lab/runner/compression.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::runner {
namespace {

constexpr int kArchiveVersion = 1;

nlohmann::json encode_history(const ArchivedHistory& history) {
  const auto* records = reinterpret_cast<const std::uint8_t*>(history.records.data());
  nlohmann::json json{
      {"role", history.process.role},
      {"index", history.process.index},
      {"incarnation", history.process.incarnation},
      {"records", nlohmann::json::binary({records, records + history.records.size()})}};
  if (history.attempt_index) {
    json["attempt"] = *history.attempt_index;
  }
  return json;
}

ArchivedHistory decode_history(const nlohmann::json& json) {
  const auto records = std::as_bytes(std::span{json.at("records").get_binary()});
  ArchivedHistory history{.process = {json.at("role"), json.at("index"), json.at("incarnation")},
                          .records = {records.begin(), records.end()}};
  if (json.contains("attempt")) {
    history.attempt_index = json["attempt"].get<std::size_t>();
  }
  return history;
}

HostArchive decode_archive(const nlohmann::json& json) {
  if (json.at("version") != kArchiveVersion) {
    throw std::runtime_error{fmt::format("its version is not {}", kArchiveVersion)};
  }
  HostArchive archive{.host_index = json.at("host_index"),
                      .time_resolution = Duration{json.at("resolution_ns").get<Duration::rep>()}};
  archive.settings = json.at("settings");
  json.at("attempts").get_to(archive.attempts);
  std::ranges::transform(json.at("histories"), std::back_inserter(archive.histories),
                         decode_history);
  return archive;
}

}  // namespace

Result<void> write_host_archive(const std::filesystem::path& path, const HostArchive& archive) {
  nlohmann::json json{
      {"version", kArchiveVersion},   {"host_index", archive.host_index},
      {"settings", archive.settings}, {"resolution_ns", archive.time_resolution.count()},
      {"attempts", archive.attempts}, {"histories", nlohmann::json::array()}};
  for (const ArchivedHistory& history : archive.histories) {
    json["histories"].push_back(encode_history(history));
  }
  const std::vector<std::uint8_t> cbor = nlohmann::json::to_cbor(json);
  return log::replace_file_durably(path, compress_bytes(std::as_bytes(std::span{cbor})));
}

Result<HostArchive> read_host_archive(const std::filesystem::path& path) {
  try {
    std::vector<char> frame(file_size(path));
    std::ifstream{path, std::ios::binary}.read(frame.data(), std::ssize(frame));
    return decode_archive(
        nlohmann::json::from_cbor(decompress_bytes(std::as_bytes(std::span{frame}))));
  } catch (const std::exception& error) {
    return make_error("{} is not an intact host archive: {}", path.string(), error.what());
  }
}

}  // namespace mpdgram::runner
