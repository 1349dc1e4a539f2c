#include <gtest/gtest.h>

#include "base/report.h"

namespace understudy {
namespace {

TEST(Printable, EscapesEveryControlAndNoLetter) {
  EXPECT_EQ(printable("\x1b\u009b2J\u00a9\u00db"), "\\x1b\\xc2\\x9b2J\u00a9\u00db");
}

}  // namespace
}  // namespace understudy
