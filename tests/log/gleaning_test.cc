// Damage to a log costs no entry that can be chained to the checkpoint.
#include <gtest/gtest.h>

#include "tests/log/scratch_store.h"

namespace understudy::log::testing {
namespace {

constexpr Index kCheckpoint = 9;
constexpr Index kReplacedFrom = 12;
constexpr Index kLast = 16;

Entry entry_at(Position position) {
  return {position,
          SharedBytes(copy_of(bytes_of(fmt::format("<{} {}>", position.epoch, position.index))))};
}

Entry final_entry(Index index) {
  return entry_at({index < kReplacedFrom ? 3U : 4U, index});
}

TEST(Gleaning, OnlyDamageAfterTheCheckpointShortensTheLog) {
  for (Index bad = 1; bad <= kLast; ++bad) {
    SCOPED_TRACE(bad);
    ScratchStore store;
    store.reopen();
    store.write({Promise{.group = 9, .epoch = 3}, final_entry(1)});
    for (Index index = 2; index <= kLast + 1; ++index) store.write({entry_at({3, index})});
    for (Index index = kReplacedFrom; index <= kLast; ++index) store.write({final_entry(index)});
    store.write({Note{{7}}});
    store.close();
    const auto [path, offset] = store.find(final_entry(bad).payload);
    Bytes content = read_file(path);
    content.at(offset) ^= 1;
    replace_file(path, content);

    Foothold checkpoint{9};
    for (Index index = 1; index <= kCheckpoint; ++index) {
      checkpoint.base = extend(checkpoint.base, final_entry(index));
    }
    const Recovered found = store.reopen(checkpoint);
    EXPECT_EQ(found.promise.group, 9);
    EXPECT_TRUE(found.promise.incomplete);
    const Index sound = bad <= kCheckpoint ? kLast : bad - 1;
    const std::vector<Entry> read = store.read(kCheckpoint + 1, sound);
    ASSERT_EQ(read.size(), sound - kCheckpoint);
    for (const Entry& entry : read) EXPECT_EQ(entry.hash, final_entry(entry.position.index).hash);
    EXPECT_TRUE(found.note == Bytes{7} || bad > kCheckpoint);
  }
}

}  // namespace
}  // namespace understudy::log::testing
