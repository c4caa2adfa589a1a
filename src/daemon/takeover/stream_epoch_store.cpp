#include "daemon/takeover/stream_epoch_store.h"

#include "core/crypto/hash.h"
#include "daemon/common/logging.h"
#include "runtime/log/counter_file.h"

namespace mpdgram::daemon {
namespace {

std::string make_epoch_record_name(const PrivateKey& key, std::string_view robot_name) {
  const crypto::Digest digest = crypto::compute_sha256(
      {crypto::to_bytes(fmt::format("{} {}", to_string(derive_public_key(key)), robot_name))});
  return fmt::format("/mpdgram-epoch-{:016x}",
                     wire::ByteReader{digest}.read_integer<std::uint64_t>());
}

}  // namespace

StreamEpochStore::StreamEpochStore(const RobotConfig& config, std::string_view robot_name)
    : record_(make_epoch_record_name(config.private_key, robot_name)),
      path_(config.state_directory / fmt::format("stream-epoch-{}", robot_name)),
      file_(path_, log::read_counter_file(path_),
            [](const std::uint64_t& epoch) { return fmt::format("{}\n", epoch); }) {}

Epoch StreamEpochStore::load_epoch() const {
  return std::max(record_.load_value<std::uint64_t>().value_or(0),
                  file_.read_content(std::identity{}));
}

void StreamEpochStore::store_epoch(Epoch epoch) {
  if (epoch == 0) {
    record_.remove_value();
  } else if (const auto result = record_.store_value(epoch); !result) {
    log_message(LogLevel::warning, "{}", result.error().message);
  }
  file_.modify_content(
      [epoch](std::uint64_t& content) { return std::exchange(content, epoch) != epoch; });
}

}  // namespace mpdgram::daemon
