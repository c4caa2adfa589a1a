#include "base/quote.h"

#include <gtest/gtest.h>

namespace mpdgram {
namespace {

TEST(QuoteTest, KeepsPrintableTextAndEscapesTheRest) {
  EXPECT_EQ(quote_text(""), R"("")");
  EXPECT_EQ(quote_text("[Zürich's]"), R"("[Zürich's]")");
  EXPECT_EQ(quote_text("a\"\\\n\x1b"), R"("a\"\\\n\x1b")");
  EXPECT_EQ(quote_text("\xff"), R"("\xff")");
}

}  // namespace
}  // namespace mpdgram
