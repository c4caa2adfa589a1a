#pragma once

#include "daemon/config/background_file_reader.h"
#include "grant/credential.h"

namespace mpdgram::daemon {

/// Returns the credential for the token in the file `path`, which must name `operator_key`.
[[nodiscard]] Result<grant::Credential> load_grant(const std::filesystem::path& path,
                                                   const PublicKey& operator_key);

/// Follows an operator's grant file. Only gateways judge a grant's issuer and validity.
class GrantReloader {
 public:
  /// `credential` is the one in use.
  GrantReloader(std::filesystem::path path, const PublicKey& operator_key,
                grant::Credential credential);

  /// Returns the file's credential if it is new. An invalid file leaves the one in use.
  [[nodiscard]] std::optional<grant::Credential> poll_credential();
  /// Returns the claims of the latest credential that poll_credential has returned.
  [[nodiscard]] const Grant& get_grant() const { return grant_; }
  /// Returns why the file is invalid, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  std::filesystem::path path_;
  PublicKey operator_key_;
  BackgroundFileReader reader_;
  grant::Credential credential_;
  Grant grant_;
  std::string error_;
  int failure_count_ = 0;  ///< Of consecutive polls.
};

}  // namespace mpdgram::daemon
