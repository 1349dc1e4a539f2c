// A log without its newest segment does not pass for a shorter one.
#include <gmock/gmock.h>

#include "tests/log/scratch_store.h"

namespace understudy::log::testing {
namespace {

class NewestSegment : public ::testing::Test {
 protected:
  void SetUp() override {
    store.reopen();
    store.write({Promise{.group = 9, .epoch = 3}});
    add_segments();
  }

  void add_segments() {
    for (int writes = 0; writes < 30; ++writes) {
      store->await_files();
      ++last;
      store.write({Entry({3, last}, SharedBytes(copy_of(bytes_of(text_of_last()))))});
    }
    store.close();
  }

  std::string text_of_last() const { return fmt::format("<entry {}>", last); }

  ScratchStore store;
  const Path record = store.folder() / "current/newest";
  Index last = 0;
};

TEST_F(NewestSegment, ItsAbsenceIsDamage) {
  remove(store.find(bytes_of(text_of_last())).first);
  const Recovered found = store.reopen();
  EXPECT_THAT(found.damage, ::testing::HasSubstr("newest segment"));
  EXPECT_TRUE(found.promise.incomplete);
  EXPECT_GT(found.entries.size(), 0);
}

TEST_F(NewestSegment, ARecordThatIsOldBadOrMissingIsNoDamageAndIsWrittenAgain) {
  const Bytes old = read_file(record);
  store.reopen();
  add_segments();
  const Bytes current = read_file(record);
  ASSERT_NE(current, old);
  Bytes bad = current;
  bad.at(1) ^= 1;
  for (const std::optional<Bytes>& content : {std::optional(old), {bad}, {Bytes()}, {}}) {
    content ? replace_file(record, *content) : void(remove(record));
    const Recovered found = store.reopen();
    EXPECT_EQ(found.damage, "");
    EXPECT_EQ(found.entries.size(), last);
    store.close();
    EXPECT_EQ(read_file(record), current);
  }
}

}  // namespace
}  // namespace understudy::log::testing
