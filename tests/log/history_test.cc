#include "log/protocol/history.h"

#include <gtest/gtest.h>

namespace understudy::log {
namespace {

TEST(History, KnowsWhichEntriesItWentOnWithoutEvenAfterTrimming) {
  const Options options;
  History history(options, {});
  for (Index index = 1; index <= 30; ++index) history.append({{3 * (1 + index / 10), index}, {}});
  history.disk_finished(Written{history.take_write({}).value().serial});
  history.commit_through(30);
  for (const Index through : {0, 5, 12, 25, 30}) {
    history.trim(through);
    EXPECT_FALSE(history.has_gone_on_without({3, 9}));
    EXPECT_TRUE(history.has_gone_on_without({3, 10}));
    EXPECT_FALSE(history.has_gone_on_without({6, 19}));
    EXPECT_TRUE(history.has_gone_on_without({6, 20}));
    EXPECT_TRUE(history.has_gone_on_without({4, 9}));
    EXPECT_TRUE(history.has_gone_on_without({12, 29}));
    EXPECT_FALSE(history.has_gone_on_without({13, 29}));
  }
}

TEST(History, RecallsTrimmedEpochsFromACheckpoint) {
  const Options options;
  History before(options, {});
  for (Index index = 1; index <= 30; ++index) before.append({{3 * (1 + index / 10), index}, {}});
  History after(options, {.base = before.at(25)});
  after.recall_epochs(before.epochs_through(30));
  EXPECT_FALSE(after.has_gone_on_without({3, 9}));
  EXPECT_TRUE(after.has_gone_on_without({3, 10}));
  EXPECT_EQ(after.epochs_through(25), before.epochs_through(25));
}

TEST(History, AReaderGainsOnTheLogHoweverLongEachReadTakes) {
  const Options options;
  const SharedBytes payload{Bytes(256 * kKiB)};
  for (const int appended_per_read : {1, 4, 16, 32}) {
    History history(options, {});
    const auto append = [&](int count) {
      for (; count > 0; --count) history.append({{1, history.last_index() + 1}, payload});
      history.disk_finished(Written{history.take_write({}).value().serial});
      history.evict(0, options.cache_bytes);
    };
    append(1000);
    for (Index next = 1; next <= history.last_index();) {
      ASSERT_LT(history.last_index(), 3000) << appended_per_read;
      while (next <= history.last_index() && history.fetch(0, next)) ++next;
      for (const Read& read : history.take_reads()) {
        append(appended_per_read);
        ReadBack back{read.serial};
        for (Index index = read.first; index <= read.last; ++index) {
          back.entries.push_back({{1, index}, payload});
        }
        history.disk_finished(back);
      }
    }
  }
}

TEST(History, ReadsGrowOnlyWhileTheReplicasOwnServerWaitsForThemAndMemoryAllows) {
  const Options options;
  const SharedBytes payload{Bytes(256 * kKiB)};
  History history(options, {});
  while (history.last_index() < 8000) history.append({{1, history.last_index() + 1}, payload});
  history.disk_finished(Written{history.take_write({}).value().serial});
  history.evict(history.last_index(), 0);
  std::array<Index, kReplicas> next{1, 1, 1};
  // The disk answers whenever the reader has taken so many entries, or has none.
  const auto size_of_last_read = [&](Slot reader, int entries_per_turn) {
    uint64_t size = 0;
    for (const Index end = next[reader] + 2000; next[reader] < end;) {
      for (int i = 0; i < entries_per_turn && history.fetch(reader, next[reader]); ++i)
        ++next[reader];
      for (const Read& read : history.take_reads()) {
        ReadBack back{read.serial};
        for (Index index = read.first; index <= read.last; ++index) {
          back.entries.push_back({{1, index}, payload});
        }
        size = back.entries.size() * payload.size();
        history.disk_finished(back);
      }
    }
    return size;
  };
  EXPECT_EQ(size_of_last_read(options.slot, 1000), kMiB);
  history.set_room_to_read_ahead(kGiB);
  EXPECT_EQ(size_of_last_read(options.slot + 1, 1000), kMiB);
  EXPECT_EQ(size_of_last_read(options.slot, 1000), 49 * kMiB);
  EXPECT_LE(size_of_last_read(options.slot, 1), 2 * kMiB + payload.size());
}

}  // namespace
}  // namespace understudy::log
