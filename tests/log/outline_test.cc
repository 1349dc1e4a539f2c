// A long log opens without its payloads being read, and as it would with them.
#include "log/disk/outline.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "log/disk/recovery.h"
#include "tests/log/scratch_store.h"

namespace understudy::log::testing {
namespace {

class Outlines : public ::testing::Test {
 protected:
  static constexpr uint64_t kSegment = 10 * kMiB;

  void SetUp() override {
    store.reopen();
    store.write({Promise{.group = 9, .epoch = 3}});
    add_entries(35);
  }

  static Bytes payload_of(Index index, Epoch epoch = 3) {
    Bytes payload = copy_of(bytes_of(fmt::format("<entry {} of {}>", index, epoch)));
    payload.resize(kMiB);
    return payload;
  }

  void add_entries(int count, Epoch epoch = 3) {
    for (; count > 0; --count) {
      store->await_files();
      ++last;
      store.write({Entry({epoch, last}, SharedBytes(payload_of(last, epoch))),
                   Note{Bytes(1, static_cast<uint8_t>(last))}});
    }
  }

  // They are written in the background, and a store that closes does not wait for that.
  void close() {
    const Path segment = store.find(bytes_of("<entry 15 of 3>")).first;
    while (!exists(Path(segment).replace_extension(".outline"))) std::this_thread::yield();
    store.close();
  }

  void spoil(std::string_view text) const {
    const auto [path, offset] = store.find(bytes_of(text));
    write_at(open_file(path, O_WRONLY).get(), bytes_of("?"), offset + 20'000);
  }

  void expect_same_as_read() const {
    const Survey read = survey_log(current);
    const Survey skimmed = skim_log(current, 0).value();
    EXPECT_EQ(read.damage, "");
    EXPECT_EQ(skimmed.last_checksum, read.last_checksum);
    EXPECT_EQ(encode(skimmed.catalog.opening()), encode(read.catalog.opening()));
    EXPECT_TRUE(std::ranges::equal(skimmed.catalog.entries(), read.catalog.entries(), {},
                                   encoded<CatalogEntry>, encoded<CatalogEntry>));
    EXPECT_EQ(encode(skimmed.segments), encode(read.segments));
    EXPECT_EQ(encode(skimmed.spares), encode(read.spares));
  }

  template <class T>
  static Bytes encoded(const T& value) {
    return encode(value);
  }

  ScratchStore store{{.smallest_segment = kSegment, .largest_segment = kSegment, .most_read = 0}};
  const Path current = store.folder() / "current";
  Index last = 0;
};

TEST_F(Outlines, GiveWhatReadingGivesThroughReplacedEntriesTrimsAndReuse) {
  close();
  expect_same_as_read();
  for (const Epoch epoch : {6, 9}) {
    const Recovered found = store.reopen();
    ASSERT_EQ(found.entries.back().position.index, last);
    store.write({Promise{.group = 9, .epoch = epoch}, Trim{found.entries.end()[-12]}});
    last -= 3;
    add_entries(31, epoch);
    store.close();
    expect_same_as_read();
  }
}

TEST_F(Outlines, OneThatIsDamagedOrMissingIsDoneWithout) {
  close();
  write_at(open_file(outline_path(current, 1), O_WRONLY | O_CREAT).get(), bytes_of("??"), 30);
  remove(outline_path(current, 0));
  expect_same_as_read();
}

TEST_F(Outlines, DamageThatTheyPassOverIsFoundOnceItIsRead) {
  close();
  spoil("<entry 15 of 3>");
  EXPECT_EQ(store.reopen().damage, "");
  EXPECT_THROW(store.read(15, 15), Error);
  store.close();
  const Recovered found = store.reopen();
  EXPECT_NE(found.damage, "");
  EXPECT_TRUE(found.promise.incomplete);
}

TEST_F(Outlines, HideNeitherAMissingSegmentNorDamageInTheNewest) {
  close();
  const Path segment = store.find(bytes_of("<entry 15 of 3>")).first;
  rename(segment, store.folder() / "away");
  EXPECT_FALSE(skim_log(current, 0));
  rename(store.folder() / "away", segment);
  spoil("<entry 34 of 3>");
  EXPECT_NE(store.reopen().damage, "");
}

}  // namespace
}  // namespace understudy::log::testing
