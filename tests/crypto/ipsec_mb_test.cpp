#include <dlfcn.h>

#include <gtest/gtest.h>

#include "core/crypto/aead.h"
#include "crypto/crypto_test_support.h"

namespace mpdgram::crypto {
namespace {

std::optional<GcmFunctions> load_fake_library(const std::string& name) {
  return load_gcm_functions((FAKE_LIBRARY_DIRECTORY "/libfake_ipsec_mb_" + name + ".so").c_str());
}

TEST(IpsecMbTest, UsesLibraryWithTheKeySizeOfVersion14) {
  const auto functions = load_fake_library("compatible");
  ASSERT_TRUE(functions);
  const Secret key{{std::byte{7}}};
  const Bytes header(20);
  Bytes message(100);
  IpsecMbGcm{*functions, key}.seal({}, header, message);
  EXPECT_TRUE(OpenSslAead(Cipher::aes_256_gcm, key).open({}, header, message));
}

TEST(IpsecMbTest, RejectsMissingOrIncompatibleLibrary) {
  for (const char* name : {"missing", "large_key", "large_context", "wrong_tag"}) {
    EXPECT_FALSE(load_fake_library(name)) << name;
  }
}

TEST(IpsecMbTest, UsesInstalledLibrary) {
  if (dlopen("libIPSec_MB.so.1", RTLD_NOW) == nullptr) {
    GTEST_SKIP() << "ipsec-mb is not installed";
  }
  EXPECT_NE(get_installed_gcm_functions(), nullptr);
}

}  // namespace
}  // namespace mpdgram::crypto
