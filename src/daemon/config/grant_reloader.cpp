#include "daemon/config/grant_reloader.h"

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxGrantFileSize = 64 << 10;
/// A shell redirection leaves the file empty until its command prints.
constexpr int kMinReportedFailureCount = 3;

Result<grant::Credential> parse_grant_file(const std::filesystem::path& path, std::string text,
                                           const PublicKey& operator_key) {
  absl::StripAsciiWhitespace(&text);
  const auto grant = grant::parse_token(text);
  if (!grant) {
    return make_error("{}: {}", path.string(), grant.error().message);
  }
  if (grant->holder_key != operator_key) {
    return make_error("{}: the grant is for the public key {}, but this operator has {}",
                      path.string(), to_string(grant->holder_key), to_string(operator_key));
  }
  return grant::make_credential(text);
}

}  // namespace

Result<grant::Credential> load_grant(const std::filesystem::path& path,
                                     const PublicKey& operator_key) {
  return read_text_file(path, kMaxGrantFileSize).and_then([&](const std::string& text) {
    return parse_grant_file(path, text, operator_key);
  });
}

GrantReloader::GrantReloader(std::filesystem::path path, const PublicKey& operator_key,
                             grant::Credential credential)
    : path_(std::move(path)),
      operator_key_(operator_key),
      reader_(path_, kMaxGrantFileSize),
      credential_(std::move(credential)) {}

std::optional<grant::Credential> GrantReloader::poll_credential() {
  const auto text = reader_.read_text();
  if (!text) {
    return std::nullopt;
  }
  const auto credential = text->and_then([this](const std::string& content) {
    return parse_grant_file(path_, content, operator_key_);
  });
  if (!credential) {
    failure_count_ = std::min(failure_count_ + 1, kMinReportedFailureCount);
    if (const std::string error = credential.error().message + "; the previous grant stays";
        failure_count_ == kMinReportedFailureCount && std::exchange(error_, error) != error) {
      log_message(LogLevel::error, "reload failed: {}", error_);
    }
    return std::nullopt;
  }
  failure_count_ = 0;
  error_.clear();
  grant_ = grant::parse_token(std::string{absl::StripAsciiWhitespace(**text)}).value();
  return std::exchange(credential_, *credential) != *credential ? std::optional{credential_}
                                                                : std::nullopt;
}

std::string GrantReloader::get_error() const {
  const std::string stall_error = reader_.get_stall_error();
  return stall_error.empty() ? error_ : stall_error;
}

}  // namespace mpdgram::daemon
