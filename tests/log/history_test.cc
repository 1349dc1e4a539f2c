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

}  // namespace
}  // namespace understudy::log
