#include "runtime/fs/foresight.h"

#include <gmock/gmock.h>

namespace understudy::runtime::fs {
namespace {

using Read = Foresight::Read;
using testing::ElementsAre;
using testing::IsEmpty;

// Each field is a value and its width.
Bytes message(std::initializer_list<std::pair<uint64_t, int>> fields, bool is_big_endian = false) {
  Bytes bytes;
  for (const auto& [value, width] : fields) {
    for (int i = 0; i < width; ++i) bytes.push_back(value >> 8 * (is_big_endian ? width - 1 - i : i));
  }
  return bytes;
}

uint64_t tag = 0;

Bytes as_9p(const Read& read) {
  return message({{23, 4}, {116, 1}, {++tag, 2}, {read.file, 4}, {read.offset, 8}, {read.length, 4}});
}

Bytes as_nfs(const Read& read) {
  return message({{++tag, 4}, {6, 4}, {read.file, 8}, {read.offset, 8}, {read.length, 4}}, true);
}

Bytes as_smb(const Read& read) {
  return message({{++tag, 8}, {49, 4}, {read.length, 4}, {read.offset, 8}, {read.file, 8}, {0, 8}});
}

std::vector<Read> hear(Foresight& foresight, uint64_t connection, ByteView input) {
  std::vector<Read> reads;
  foresight.hear(connection, input, [&](const Read& read) { reads.push_back(read); });
  return reads;
}

Read piece(volume::Inode file, uint64_t number) {
  return {file, (number + 1000) * 32 * kKiB, 32 * kKiB};
}

class Foreseeing : public testing::TestWithParam<Bytes (*)(const Read&)> {
 protected:
  std::vector<Read> ask(const Read& read, uint64_t connection = 1) {
    return hear(foresight_, connection, GetParam()(read));
  }

  Foresight foresight_;
};

TEST_P(Foreseeing, LearnsEachFileOfAConnectionFromOneColdRead) {
  for (const volume::Inode file : {7, 8}) {
    EXPECT_THAT(ask(piece(file, file)), IsEmpty());
    foresight_.see(piece(file, file), true);
  }
  Bytes both = GetParam()(piece(8, 90));
  append(both, GetParam()(piece(7, 30)));
  EXPECT_THAT(hear(foresight_, 1, both), ElementsAre(piece(8, 90), piece(7, 30)));
  EXPECT_THAT(ask(piece(7, 40), 2), IsEmpty());
  EXPECT_THAT(ask(piece(9, 40)), IsEmpty());
}

TEST_P(Foreseeing, LearnsNothingFromAWarmRead) {
  ask(piece(7, 1));
  foresight_.see(piece(7, 1), false);
  EXPECT_THAT(ask(piece(7, 5)), IsEmpty());
}

TEST_P(Foreseeing, KeepsUpWithADeepQueueAndGivesUpOnceItIsWrong) {
  uint64_t next = 0;
  const auto foreseen_of_100 = [&](bool come_true) {
    size_t count = 0;
    for (int i = 0; i < 100; ++i) count += ask(piece(7, next++)).size();
    for (int i = 100; i > 0 && come_true; --i) foresight_.see(piece(7, next - i), true);
    return count;
  };
  for (int round = 0; round < 8; ++round) foreseen_of_100(true);
  EXPECT_EQ(foreseen_of_100(true), 100);
  for (int round = 0; round < 3; ++round) foreseen_of_100(false);
  EXPECT_EQ(foreseen_of_100(false), 0);
}

TEST_P(Foreseeing, NamesNoReadBeyondTheLargestFile) {
  ask(piece(7, 1));
  foresight_.see(piece(7, 1), true);
  EXPECT_THAT(ask({7, UINT64_MAX - 5, 32 * kKiB}), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Protocols, Foreseeing, testing::Values(as_9p, as_nfs, as_smb),
                         [](const auto& info) { return std::to_string(info.index); });

TEST(Foresight, TakesNoCueFromTwoConnectionsInput) {
  Foresight foresight;
  const Bytes request = as_smb(piece(7, 1));
  hear(foresight, 1, ByteView(request).first(20));
  hear(foresight, 2, ByteView(request).subspan(20));
  foresight.see(piece(7, 1), true);
  for (const uint64_t connection : {1, 2}) {
    EXPECT_THAT(hear(foresight, connection, as_smb(piece(7, 2))), IsEmpty());
  }
}

}  // namespace
}  // namespace understudy::runtime::fs
