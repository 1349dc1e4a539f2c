#include "base/process.h"

#include <gtest/gtest.h>

#include "base/files.h"

namespace understudy {
namespace {

TEST(Process, HasRoomForThousandsOfDescriptorsFromTheStart) {
  const uint64_t limit = raise_open_file_limit();
  const std::string status(text_of(read_file("/proc/self/status")));
  const std::string_view field = "FDSize:";
  EXPECT_GE(std::stoul(status.substr(status.find(field) + field.size())),
            std::min<uint64_t>(limit, 4096));
}

}  // namespace
}  // namespace understudy
