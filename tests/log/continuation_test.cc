// Two logs that are damaged in different entries hold everything between them.
#include "log/disk/continuation.h"

#include <gtest/gtest.h>

#include "tests/log/scratch_store.h"

namespace understudy::log::testing {
namespace {

constexpr Index kLast = 24;

// Long enough that a sector in its middle holds nothing else.
Entry entry_at(Index index, Epoch epoch = 3) {
  const std::string padding(600, '.');
  const std::string text = fmt::format("{0}<{1} {2}>{0}", padding, epoch, index);
  return {{epoch, index}, SharedBytes(copy_of(bytes_of(text)))};
}

Base end_at(Index last) {
  Base end;
  for (Index index = 1; index <= last; ++index) end = extend(end, entry_at(index));
  return end;
}

// With four entries to a write.
void write_and_damage(ScratchStore& store, std::initializer_list<Index> bad) {
  store.reopen();
  store.write({Promise{.group = 9, .epoch = 3}});
  for (Index first = 1; first <= kLast; first += 4) {
    store.write({entry_at(first), entry_at(first + 1), entry_at(first + 2), entry_at(first + 3)});
  }
  store.write({Note{{7}}});
  store.close();
  for (const Index index : bad) {
    const auto [path, offset] = store.find(bytes_of(fmt::format("<3 {}>", index)));
    Bytes content = read_file(path);
    content.at(offset) ^= 1;
    replace_file(path, content);
  }
  ASSERT_NE(store.reopen().damage, "");
}

TEST(Continuation, GivesWhatFollowsAnyEndUpToTheNextDamagedEntry) {
  ScratchStore store;
  write_and_damage(store, {6, 15});
  Continuation continuation(store.folder());
  for (Index last = 1; last <= kLast; ++last) {
    const Index reach = last < 6 ? 5 : last < 15 ? 14 : kLast;
    Base end = end_at(last);
    for (const Entry& entry : continuation.after(end)) end = extend(end, entry);
    EXPECT_EQ(end, end_at(reach)) << last;
  }
}

TEST(Continuation, GivesNothingToALogThatEndsInOtherEntries) {
  ScratchStore store;
  write_and_damage(store, {6});
  Continuation continuation(store.folder());
  EXPECT_FALSE(continuation.after(end_at(9)).empty());
  Base other = end_at(10);
  ++other.chain;
  EXPECT_TRUE(continuation.after(other).empty());
  EXPECT_TRUE(continuation.after(extend(end_at(9), entry_at(10, 4))).empty());
}

}  // namespace
}  // namespace understudy::log::testing
