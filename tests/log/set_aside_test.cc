// What becomes of a log that was taken for damaged.
#include <gmock/gmock.h>

#include "log/disk/salvage.h"
#include "tests/log/scratch_store.h"
#include "tests/log/unreadable_sector.h"

namespace understudy::log::testing {
namespace {

constexpr Promise kPromise{.group = 9, .epoch = 3};
constexpr Index kEntries = 5;

Entry entry_at(Position position) {
  return {position, SharedBytes(copy_of(bytes_of(fmt::format("entry {}", position.index))))};
}

class SetAside : public ::testing::Test {
 protected:
  SetAside() {
    store.reopen();
    store.write({kPromise, Note{{1, 2}}});
    for (Index index = 1; index <= kEntries; ++index) store.write({entry_at({3, index})});
    store.close();
  }

  Path label() const { return store.folder() / "current" / "label"; }

  // Of the frame that holds the third entry.
  UnreadableSector lose_a_frame() {
    const auto [path, offset] = store.find(bytes_of("entry 3"));
    return {path, offset};
  }

  void expect_whole(Promise promise) {
    const Recovered found = store.reopen();
    EXPECT_EQ(found.promise, promise);
    EXPECT_EQ(found.note, (Bytes{1, 2}));
    ASSERT_EQ(found.entries.size(), kEntries);
    EXPECT_EQ(text_of(store.read(kEntries, kEntries).at(0).payload), "entry 5");
  }

  ScratchStore store;
};

TEST_F(SetAside, IsTakenUpAgainOnceItCanBeRead) {
  {
    const UnreadableSector sector(label(), 0);
    EXPECT_TRUE(store.reopen().promise.incomplete);
    store.close();
  }
  expect_whole(kPromise);
}

TEST_F(SetAside, OutlastsASecondFault) {
  for (int fault = 0; fault < 3; ++fault) {
    const UnreadableSector sector(label(), 0);
    EXPECT_NE(store.reopen().damage, "");
    store.close();
  }
  const Recovered found = store.reopen();
  EXPECT_EQ(found.promise.group, kPromise.group);
  EXPECT_EQ(found.entries.size(), kEntries);
}

TEST_F(SetAside, FaultsThatPassDoNotPileUp) {
  for (int fault = 0; fault < 10; ++fault) {
    const UnreadableSector sector(label(), 0);
    store.reopen();
    store.close();
    EXPECT_LE(logs_set_aside(store.folder()).size(), 4);
  }
  expect_whole(kPromise);
}

TEST_F(SetAside, NorDoThoseThatLastAndNoneIsForgotten) {
  const auto flip = [](const Path& path) {
    Bytes content = read_file(path);
    content.back() ^= 1;
    replace_file(path, content);
  };
  for (int fault = 0; fault < 10; ++fault) {
    flip(label());
    store.reopen();
    store.close();
    EXPECT_LE(logs_set_aside(store.folder()).size(), 4);
  }
  for (const Path& kept : logs_set_aside(store.folder())) {
    if (std::filesystem::exists(kept / "label")) flip(kept / "label");
  }
  const Recovered found = store.reopen();
  EXPECT_EQ(found.entries.size(), kEntries);
  EXPECT_TRUE(found.promise.incomplete);
}

TEST_F(SetAside, TakesBackNoPromiseThatWasMadeSince) {
  const Promise later{.group = 9, .epoch = 7, .floor = {3, 4}};
  {
    const UnreadableSector sector = lose_a_frame();
    EXPECT_EQ(store.reopen().entries.size(), 2);
    store.write({later, Note{{1, 2}}});
    store.close();
  }
  expect_whole(later);
}

TEST_F(SetAside, RemembersThatItsFloorIsBorrowed) {
  const Promise borrowing{.group = 9, .epoch = 3, .floor = {4, 9}, .borrowed = true};
  store.reopen();
  store.write({borrowing});
  store.close();
  {
    const UnreadableSector sector = lose_a_frame();
    store.reopen();
    store.write({Promise{.group = 9, .epoch = 3, .incomplete = true}});
    store.close();
  }
  expect_whole(borrowing);
}

TEST_F(SetAside, DoesNotReplaceTheEntriesOfALaterEpoch) {
  {
    const UnreadableSector sector = lose_a_frame();
    store.reopen();
    store.write({Promise{.group = 9, .epoch = 4, .incomplete = true}, entry_at({4, 3})});
    store.close();
  }
  EXPECT_EQ(store.reopen().entries.back().position, (Position{4, 3}));
}

TEST_F(SetAside, IsReadAgainWhileTheReplicaGetsNowhere) {
  {
    const UnreadableSector sector = lose_a_frame();
    EXPECT_TRUE(store.reopen().promise.incomplete);
  }
  EXPECT_THAT([&] { store->await_results(); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("must be reopened")));
  expect_whole(kPromise);
}

TEST_F(SetAside, IsDeletedOnceTheReplicaHasCaughtUpAndNoSooner) {
  const UnreadableSector sector = lose_a_frame();
  store.reopen();
  store.write({entry_at({3, 3})});
  store.write({Promise{.group = 9, .epoch = 3, .floor = {3, 5}}, entry_at({3, 4})});
  store.close();
  EXPECT_EQ(logs_set_aside(store.folder()).size(), 1);
  store.reopen();
  store.write({entry_at({3, 5}), kPromise, entry_at({3, 6})});
  store.close();
  EXPECT_THAT(logs_set_aside(store.folder()), ::testing::IsEmpty());
}

}  // namespace
}  // namespace understudy::log::testing
