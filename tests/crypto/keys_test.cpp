#include "mpdgram/keys.h"

#include <fstream>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/io/temporary_directory.h"

namespace mpdgram {
namespace {

using testing::HasSubstr;

constexpr std::string_view kKeyText = "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=";

TEST(PublicKeyTest, TextFormIsBase64) {
  const PublicKey key = parse_public_key(kKeyText).value();
  EXPECT_EQ(key.bytes[1], std::byte{1});
  EXPECT_EQ(key.bytes[31], std::byte{31});
  EXPECT_EQ(to_string(key), kKeyText);
}

TEST(PublicKeyTest, RejectsTextThatIsNotCanonical) {
  const std::string prefix{kKeyText.substr(0, 42)};
  for (const char* suffix : {"", "8", "8==", "9=", "8A", "==", "!=", "8 "}) {
    EXPECT_FALSE(parse_public_key(prefix + suffix)) << suffix;
  }
}

class KeyFileTest : public testing::Test {
 public:
  [[nodiscard]] Result<PrivateKey> load_text(const std::string& text) const {
    std::ofstream{path} << text;
    return load_private_key(path);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "robot.key";
};

TEST_F(KeyFileTest, SavesKeyThatOnlyItsOwnerCanRead) {
  const PrivateKey key = generate_private_key();
  ASSERT_TRUE(save_private_key(path, key));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  EXPECT_EQ(load_private_key(path).value().bytes, key.bytes);
}

TEST_F(KeyFileTest, NeverOverwritesKey) {
  const PrivateKey key = generate_private_key();
  ASSERT_TRUE(save_private_key(path, key));
  EXPECT_FALSE(save_private_key(path, generate_private_key()));
  EXPECT_EQ(load_private_key(path).value().bytes, key.bytes);
}

TEST_F(KeyFileTest, AcceptsByteOrderMarkCommentsAndCrlf) {
  const auto key =
      load_text(fmt::format("\xEF\xBB\xBF# robot 7\r\n\r\n mpdgram-private-key:{} \r\n", kKeyText));
  EXPECT_EQ(key.value().bytes, parse_public_key(kKeyText).value().bytes);
}

TEST_F(KeyFileTest, ErrorNamesFileAndLineButNotContent) {
  const auto key = load_text(fmt::format("\nmpdgram-private-key:{}\n", kKeyText.substr(1)));
  ASSERT_FALSE(key);
  EXPECT_THAT(key.error().message, HasSubstr(path.string() + ":2: invalid private key"));
  EXPECT_THAT(key.error().message, testing::Not(HasSubstr(std::string{kKeyText.substr(4, 8)})));
}

TEST_F(KeyFileTest, RejectsPublicKeyAsPrivateKey) {
  const auto key = load_text(std::string{kKeyText});
  ASSERT_FALSE(key);
  EXPECT_THAT(key.error().message, HasSubstr("found a public key"));
}

TEST_F(KeyFileTest, RejectsPrivateKeyAsPublicKey) {
  ASSERT_TRUE(save_private_key(path, generate_private_key()));
  std::string line;
  std::ifstream{path} >> line;
  const auto key = parse_public_key(line);
  ASSERT_FALSE(key);
  EXPECT_THAT(key.error().message, HasSubstr("found a private key"));
}

TEST_F(KeyFileTest, RejectsEmptyFileAndSecondKey) {
  EXPECT_FALSE(load_text(""));
  EXPECT_FALSE(
      load_text(fmt::format("mpdgram-private-key:{0}\nmpdgram-private-key:{0}\n", kKeyText)));
}

}  // namespace
}  // namespace mpdgram
