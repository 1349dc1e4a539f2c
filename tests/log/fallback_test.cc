// A log that begins again beyond its checkpoint keeps the entries that followed that.
#include <gtest/gtest.h>

#include "tests/log/scratch_store.h"

namespace understudy::log::testing {
namespace {

constexpr Index kCheckpoint = 20;
constexpr Index kOldEnd = 60;

Entry entry_at(Index index) {
  return {{3, index}, SharedBytes(Bytes(3000, static_cast<uint8_t>(index)))};
}

Base base_at(Index index) {
  Base base;
  while (base.position.index < index) base = extend(base, entry_at(base.position.index + 1));
  return base;
}

class FallbackTest : public ::testing::Test {
 protected:
  FallbackTest() {
    store.reopen();
    store.write({Promise{.group = checkpoint.group, .epoch = 3}});
    // A log whose next file is late extends its last one, and no part of that can be freed.
    for (Index index = 1; index <= kOldEnd; ++index) {
      append(index, index);
      store->await_files();
    }
    store->set_checkpoint(checkpoint.base);
  }

  void append(Index first, Index last) {
    for (Index index = first; index <= last; ++index) store.write({entry_at(index)});
  }

  // Reuses every file that is free.
  void churn(Index after, Index last) {
    for (; after < last; after += 100) {
      append(after + 1, after + 100);
      store.write({Trim{base_at(after + 100)}});
    }
  }

  Recovered fall_back() {
    store.close();
    Store::fall_back(store.folder(), {16 * kKiB, 64 * kKiB, checkpoint});
    return store.reopen(checkpoint);
  }

  uint64_t bytes_taken() {
    store->await_files();
    uint64_t bytes = 0;
    for (const Path& path : store.segments()) bytes += file_size(path);
    return bytes;
  }

  const Foothold checkpoint{9, base_at(kCheckpoint)};
  ScratchStore store;
};

TEST_F(FallbackTest, OutlastsNewEntriesAndRestarts) {
  store.write({Reset{base_at(100)}});
  churn(100, 300);
  EXPECT_EQ(store->fallback_end(), base_at(kOldEnd).position);
  const Recovered rebuilding = store.reopen(checkpoint);
  EXPECT_EQ(rebuilding.damage, "");
  EXPECT_EQ(rebuilding.base, base_at(300));
  churn(300, 500);
  EXPECT_EQ(store->fallback_end(), base_at(kOldEnd).position);

  const Recovered found = fall_back();
  EXPECT_EQ(found.base, checkpoint.base);
  ASSERT_EQ(store.read(kCheckpoint + 1, kOldEnd).size(), kOldEnd - kCheckpoint);
  EXPECT_EQ(found.entries.back(), base_at(kOldEnd));
  EXPECT_EQ(found.promise, (Promise{9, 3, base_at(500).position, false, true}));
}

TEST_F(FallbackTest, TakesOverWhatIsTrimmedAndGivesWayToTheLog) {
  constexpr uint64_t kRoom = kMiB;
  store->set_room(kRoom);
  churn(kOldEnd, kOldEnd + 500);
  EXPECT_LE(bytes_taken(), kRoom);
  const Position promised = store->fallback_end().value();
  EXPECT_GE(promised.index, kOldEnd);
  const Recovered found = fall_back();
  ASSERT_FALSE(found.entries.empty());
  EXPECT_GE(found.entries.back().position, promised);
}

TEST_F(FallbackTest, OutlastsDamageToTheNewEntries) {
  store.write({Reset{base_at(100)}});
  append(101, 110);
  store.close();
  const auto [path, offset] = store.find(entry_at(105).payload);
  Bytes content = read_file(path);
  content.at(offset) ^= 1;
  replace_file(path, content);
  ASSERT_NE(store.reopen(checkpoint).damage, "");
  store.write({Promise{.group = checkpoint.group, .epoch = 3}});
  append(105, 110);
  store.reopen(checkpoint);
  EXPECT_EQ(store->fallback_end(), base_at(kOldEnd).position);
  EXPECT_EQ(fall_back().entries.size(), kOldEnd - kCheckpoint);
}

TEST_F(FallbackTest, EndsWithTheNextCheckpoint) {
  store.write({Reset{base_at(100)}});
  store->set_checkpoint(base_at(100));
  EXPECT_EQ(store->fallback_end(), base_at(100).position);
  const uint64_t before = bytes_taken();
  store->set_room(0);
  EXPECT_LT(bytes_taken(), before - (kOldEnd - kCheckpoint) * 3000);
}

TEST_F(FallbackTest, IsAnEmptyLogWithoutACheckpoint) {
  store.close();
  Store::fall_back(store.folder(), {});
  const Recovered found = store.reopen();
  EXPECT_TRUE(found.entries.empty());
  EXPECT_EQ(found.promise, (Promise{9, 3, base_at(kOldEnd).position, false, true}));
}

}  // namespace
}  // namespace understudy::log::testing
