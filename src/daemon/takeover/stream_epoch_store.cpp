#include "daemon/takeover/stream_epoch_store.h"

#include "core/crypto/hash.h"
#include "daemon/common/logging.h"
#include "runtime/log/counter_file.h"

namespace mpdgram::daemon {
namespace {

std::string make_epoch_record_name(const PublicKey& key, std::string_view robot_name) {
  const crypto::Digest digest =
      crypto::compute_sha256({crypto::to_bytes(fmt::format("{} {}", to_string(key), robot_name))});
  return fmt::format("/mpdgram-epoch-{:016x}",
                     wire::ByteReader{digest}.read_integer<std::uint64_t>());
}

}  // namespace

StreamEpochStore::StreamEpochStore(const RobotConfig& config)
    : key_(derive_public_key(config.private_key)),
      record_(make_epoch_record_name(key_, {})),
      path_(config.state_directory / "stream-epoch"),
      file_(path_, log::read_counter_file(path_),
            [](const std::uint64_t& epoch) { return fmt::format("{}\n", epoch); }) {}

Epoch StreamEpochStore::load_epoch(std::string_view robot_name) const {
  const SharedRecord robot_record{make_epoch_record_name(key_, robot_name)};
  return std::max({record_.load_value<std::uint64_t>().value_or(0),
                   file_.read_content(std::identity{}),
                   robot_record.load_value<std::uint64_t>().value_or(0),
                   log::read_counter_file(fmt::format("{}-{}", path_.string(), robot_name))});
}

void StreamEpochStore::store_epoch(Epoch epoch) {
  if (const auto result = record_.store_value(epoch); !result) {
    log_message(LogLevel::warning, "{}", result.error().message);
  }
  file_.modify_content(
      [epoch](std::uint64_t& content) { return std::exchange(content, epoch) != epoch; });
}

}  // namespace mpdgram::daemon
