#pragma once

#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <string_view>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "mpdgram/datagram.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::daemon {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

inline constexpr TimePoint kStart{std::chrono::hours{1}};

inline Payload to_payload(std::string_view text) { return std::as_bytes(std::span{text}); }

inline std::string to_text(Payload payload) {
  return {reinterpret_cast<const char*>(payload.data()), payload.size()};
}

template <typename Value>
std::string get_error(const Result<Value>& result) {
  return result ? "" : result.error().message;
}

inline std::string make_public_key() {
  return to_string(derive_public_key(generate_private_key()));
}

class FileTest : public testing::Test {
 protected:
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }

  std::filesystem::path write_file(const std::string& name, std::string_view text) const {
    std::ofstream{get_directory() / name, std::ios::binary} << text;
    return get_directory() / name;
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace mpdgram::daemon
