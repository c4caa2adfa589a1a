#include "runtime/io/text_file.h"

#include <fstream>

#include <gmock/gmock.h>

#include "runtime/io/temporary_directory.h"

namespace mpdgram {
namespace {

class TextFileTest : public testing::Test {
 protected:
  Result<std::string> read_content(const std::string& content, std::size_t max_size = 100) const {
    std::ofstream{path, std::ios::binary} << content;
    return read_text_file(path, max_size);
  }

  void expect_error(const Result<std::string>& result, const std::string& cause) const {
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::StartsWith(directory.get_path().string()));
    EXPECT_THAT(result.error().message, testing::HasSubstr(cause));
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "input.txt";
};

TEST_F(TextFileTest, RemovesByteOrderMark) {
  EXPECT_EQ(read_content("\xEF\xBB\xBFname\r\n").value(), "name\r\n");
  EXPECT_EQ(read_content("").value(), "");
}

TEST_F(TextFileTest, LoneCarriageReturnEndsLine) {
  EXPECT_EQ(read_content("# comment\ra\r\nb\r").value(), "# comment\na\r\nb\n");
}

TEST_F(TextFileTest, SizeLimitIsInclusive) {
  const std::string content(32768, 'x');
  EXPECT_EQ(read_content(content, 32768).value(), content);
  expect_error(read_content(content, 32767), "limit of 32767 bytes");
}

TEST_F(TextFileTest, RejectsUtf16) { expect_error(read_content({"\xFF\xFEx\0", 4}), "UTF-8"); }

TEST_F(TextFileTest, NamesCauseOfReadFailure) {
  expect_error(read_text_file(path, 100), "No such file");
  expect_error(read_text_file(directory.get_path(), 100), "Is a directory");
}

TEST_F(TextFileTest, ContentLinesKeepTheirLineNumbers) {
  EXPECT_THAT(split_content_lines("# comment\r\n\r\n\ta b # comment\r\n \nlast"),
              testing::ElementsAre(testing::FieldsAre(3, "a b"), testing::FieldsAre(5, "last")));
}

}  // namespace
}  // namespace mpdgram
