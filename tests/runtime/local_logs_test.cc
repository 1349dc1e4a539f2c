#include "runtime/fs/local_logs.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/temporary_folder.h"

namespace understudy::runtime::fs {
namespace {

using testing::HasSubstr;

class LocalLogsTest : public testing::Test {
 protected:
  std::string stored(const std::string& name) {
    logs_.reset();
    return std::string(text_of(read_file(folder_.path() / name)));
  }

  const TemporaryFolder folder_;
  std::optional<LocalLogs> logs_{std::in_place, folder_.path()};
};

TEST_F(LocalLogsTest, OneLargeWriteIsKeptWhole) {
  logs_->write("/dump", Bytes(12 * kMiB, 'x'));
  EXPECT_EQ(stored("dump").size(), 12 * kMiB);
}

TEST_F(LocalLogsTest, AFloodOnAStuckDiskCostsOnlyItsOwnFile) {
  // The thread stays in its write to this pipe until that is read.
  ASSERT_EQ(mkfifo((folder_.path() / "stuck").c_str(), 0600), 0);
  logs_->write("/stuck", Bytes(kMiB));
  const Fd pipe = open_file(folder_.path() / "stuck", O_RDONLY);
  for (int piece = 0; piece < 64; ++piece) logs_->write("/flood", Bytes(kMiB, 'x'));
  logs_->write("/audit", bytes_of("a line\n"));
  for (Bytes bytes(kMiB); read(pipe.get(), bytes.data(), bytes.size()) > 0;) {
  }
  EXPECT_EQ(stored("audit"), "a line\n");
  EXPECT_TRUE(stored("flood").ends_with("bytes were dropped]\n"));
}

TEST_F(LocalLogsTest, WhatTheDiskRefusedIsMarked) {
  std::filesystem::create_directories(folder_.path() / "log/in-the-way");
  logs_->write("/log", bytes_of("lost\n"));
  logs_->write("/next", bytes_of("x"));
  while (!exists(folder_.path() / "next")) logs_->flush();
  std::filesystem::remove_all(folder_.path() / "log");
  logs_->write("/log", bytes_of("kept\n"));
  EXPECT_THAT(stored("log"), HasSubstr("5 bytes were dropped]\nkept\n"));
}

}  // namespace
}  // namespace understudy::runtime::fs
