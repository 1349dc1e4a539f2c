// The Store against the simulator's DiskImage, which is what the Node is tested on.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <csignal>
#include <functional>
#include <future>
#include <thread>

#include "base/hash.h"
#include "log/disk/frame_builder.h"
#include "log/disk/segment_pool.h"
#include "tests/log/faulty_ring.h"
#include "tests/log/scratch_store.h"
#include "tests/log/unreadable_sector.h"
#include "tests/simulation/world/disk.h"

namespace understudy::log::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class StoreTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    store.reopen();
    write({Promise{.group = 9, .epoch = 1}});
    store->await_files();
    for (const auto& [path, content] : snapshot()) salt |= header_starting(content).salt;
  }

  void write(std::vector<Record> records) {
    for (const Record& record : records) model.apply(record);
    store.write(std::move(records));
  }

  Entry entry_at(Index index, size_t size) {
    return {{model.promise.epoch, index}, SharedBytes(random.bytes(size))};
  }

  // Where it goes does not depend on how soon another thread runs.
  void append(size_t size) {
    store->await_files();
    write({entry_at(model.last().index + 1, size)});
    store->await_files();
  }

  Record any_record() {
    const Index base = model.base.position.index;
    const Index last = model.last().index;
    const size_t size =
        random.one_in(50) ? 3 * kMiB : random.spread(0, random.one_in(4) ? 200'000 : 30'000);
    if (random.one_in(15)) return Promise{9, model.promise.epoch + 1, {1, random.below(9)}};
    if (random.one_in(15)) return Note{random.bytes(random.spread(0, 6000))};
    if (random.one_in(60)) return Reset{{{model.promise.epoch, random.below(2 * last + 1)}, 1, 2}};
    if (last == base || !random.one_in(6)) return entry_at(last + 1, size);
    const Index index = random.between(base + 1, last);
    if (random.one_in(2)) return entry_at(index, size);
    return Trim{model.recover().entries[index - base - 1]};
  }

  void write_any() {
    std::vector<Record> records;
    for (uint64_t left = random.spread(1, 8); left > 0; --left) {
      model.apply(records.emplace_back(any_record()));
    }
    store.write(std::move(records));
  }

  void expect_readable(size_t count) {
    const Index first = model.base.position.index + 1;
    const std::vector<Entry> entries = store.read(first, first + count - 1);
    ASSERT_EQ(entries.size(), count);
    for (size_t i = 0; i < count; ++i)
      EXPECT_TRUE(std::ranges::equal(entries[i].payload, model.entries[i].payload));
  }

  void expect_intact(const Recovered& found) {
    EXPECT_EQ(found.damage, "");
    EXPECT_EQ(found.promise, model.promise);
    EXPECT_EQ(found.note, model.note);
    EXPECT_EQ(found.base, model.base);
    ASSERT_EQ(found.entries, model.recover().entries);
    expect_readable(found.entries.size());
  }

  void expect_salvaged(const Recovered& found, size_t entries) {
    EXPECT_THAT(found.damage, HasSubstr("damaged"));
    model.promise.incomplete = true;
    model.entries.resize(entries);
    EXPECT_EQ(found.entries, model.recover().entries);
    expect_intact(store.reopen());
  }

  std::pair<Path, size_t> find_payload(Index index) {
    return store.find(model.entries[index - model.base.position.index - 1].payload);
  }

  void damage_entry(Index index) {
    const auto [path, offset] = find_payload(index);
    write_at(open_file(path, O_WRONLY).get(), bytes_of("damage"), offset);
  }

  Bytes blank(const Path& path, uint64_t offset, uint64_t size) const {
    return copy_of(
        ByteView(blank_sectors(size, {salt, segment_number(path).value(), offset})).first(size));
  }

  // Only where the file was blank before.
  void tear_entry(Index index) {
    const auto [path, offset] = find_payload(index);
    const uint64_t sector = offset / kSectorSize * kSectorSize;
    write_at(open_file(path, O_WRONLY).get(), blank(path, sector, kSectorSize), sector);
  }

  std::map<Path, Bytes> snapshot() const {
    std::map<Path, Bytes> files;
    for (const Path& path : store.segments()) files[path] = read_file(path);
    return files;
  }

  // What lay under the bytes that the file has now. A new one was blank before any frame came.
  Bytes underneath(const std::map<Path, Bytes>& before, const Path& path) const {
    const uint64_t size = std::filesystem::file_size(path);
    Bytes old = before.contains(path) ? before.at(path) : blank(path, 0, size);
    old.resize(size);
    return old;
  }

  // Power fails with only some sectors of this write on the disk, in any order. Returns whether the
  // write was lost.
  bool write_torn(const Record& record, uint64_t lose_one_in) {
    store.close();
    const std::map<Path, Bytes> before = snapshot();
    const simulation::DiskImage earlier = model;
    // It is written only once a frame is durable, which this one never becomes.
    const Path newest = store.folder() / "current/newest";
    const Bytes newest_before = read_file(newest);
    store.reopen();
    write({record});
    store.close();
    replace_file(newest, newest_before);
    for (auto& [path, content] : snapshot()) {
      const Bytes old = underneath(before, path);
      for (size_t at = 0; at < content.size(); at += kSectorSize) {
        if (random.one_in(lose_one_in)) std::copy_n(&old[at], kSectorSize, &content[at]);
      }
      write_at(open_file(path, O_WRONLY).get(), content, 0);
    }
    for (const auto& [path, content] : before) {
      if (!std::filesystem::exists(path)) replace_file(path, content);
    }
    const Recovered found = store.reopen();
    const bool is_lost = found.entries != model.recover().entries ||
                         found.promise != model.promise || found.base != model.base ||
                         found.note != model.note;
    if (is_lost) model = earlier;
    expect_intact(found);
    return is_lost;
  }

  // Of the frame that holds just this entry.
  std::pair<Path, FrameHeader> find_frame(Index index) {
    const auto [path, offset] = find_payload(index);
    return {path, header_starting(ByteView(read_file(path)).subspan(offset - sizeof(FrameHeader)))};
  }

  // Appends an entry, in files that were used before, and has `harm` change its frame.
  void harm_a_last_frame(const std::function<bool(const FrameHeader&, MutableBytes)>& harm) {
    model.promise.incomplete = false;
    write({model.promise});
    for (const uint64_t entries : {12, 0}) {
      for (uint64_t left = entries + random.below(5); left > 0; --left) append(6000);
      if (entries > 0) write({Trim{model.recover().entries.back()}});
    }
    append(random.spread(20, 80'000));
    store.close();
    const auto [path, header] = find_frame(model.last().index);
    Bytes content = read_file(path);
    if (!harm(header, MutableBytes(content).subspan(header.offset, header.size()))) {
      return expect_intact(store.reopen());
    }
    write_at(open_file(path, O_WRONLY).get(), content, 0);
    expect_salvaged(store.reopen(), model.entries.size() - 1);
  }

  // A sector, a block, or all of it.
  MutableBytes any_part(MutableBytes frame) {
    const uint64_t size =
        std::array<uint64_t, 3>{kSectorSize, kBlockSize, frame.size()}.at(random.below(3));
    return frame.subspan(random.one_in(2) ? 0 : random.below(frame.size() / size) * size, size);
  }

  // The second is begun before the first is known to be durable.
  void append_two_at_once() {
    for (int i = 0; i < 2; ++i) {
      const Entry entry = entry_at(model.last().index + 1, 1000);
      model.apply(entry);
      const uint64_t serial = store.submit({entry});
      if (i == 1) store.await(serial);
    }
    const auto [path, offset] = find_payload(model.last().index);
    ASSERT_NE(header_starting(ByteView(read_file(path)).subspan(offset / kBlockSize * kBlockSize))
                  .overlap,
              0);
  }

  Flaws scrub() {
    while (store->scrub() > 0) {
    }
    return store->flaws();
  }

  uint64_t size_on_disk() {
    uint64_t size = 0;
    std::error_code deleted;
    for (const Path& path : store.segments()) {
      const uint64_t file_size = std::filesystem::file_size(path, deleted);
      if (!deleted) size += file_size;
    }
    return size;
  }

  simulation::Random random{GetParam()};
  simulation::DiskImage model;
  ScratchStore store;
  uint64_t salt = 0;  // Of the first log.
};

INSTANTIATE_TEST_SUITE_P(Seeds, StoreTest, ::testing::Values(1, 2));

TEST_P(StoreTest, KeepsAnyRunOfRecords) {
  for (int round = 0; round < 20; ++round) {
    for (uint64_t left = random.spread(0, 30); left > 0; --left) write_any();
    expect_readable(model.entries.size());
    expect_intact(store.reopen());
  }
}

TEST_P(StoreTest, CutsATornTail) {
  int torn = 0;
  for (int round = 0; round < 40; ++round) {
    write_any();
    torn += write_torn(any_record(), 3) ? 1 : 0;
  }
  EXPECT_GT(torn, 10);
}

// Each attempt finds what the last ones left, and must not complete one of those.
TEST_P(StoreTest, TearUponTearIsNotDamage) {
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    write_torn(entry_at(model.last().index + 1, random.spread(0, 40'000)), random.spread(2, 40));
    if (model.entries.size() > 10) write({Trim{model.recover().entries.back()}});
  }
}

// Each of two unfinished writes is whole, torn or lost.
TEST_P(StoreTest, KeepsTheUnfinishedWritesUpToTheFirstThatIsNotWhole) {
  int holes = 0;
  // Whether two writes overlap depends on when spare segments are ready, so it may take longer.
  for (int round = 0; round < 54 || (holes <= 3 && round < 540); ++round) {
    append(random.between(0, 9000));
    store.close();
    const std::map<Path, Bytes> before = snapshot();
    store.reopen();
    std::vector<simulation::DiskImage> models{model};
    uint64_t serial = 0;
    for (int i = 0; i < 2; ++i) {
      Record record = any_record();
      while (FrameBuilder::bound_of(record) > kMiB) record = any_record();
      model.apply(record);
      models.push_back(model);
      serial = store.submit({record});
    }
    store.await(serial);
    store.close();
    std::array<bool, 2> whole{true, true};
    for (const Path& path : store.segments()) {
      Bytes content = read_file(path);
      const Bytes old = underneath(before, path);
      const auto header_at = [&](size_t at) {
        return header_starting(ByteView(content).subspan(at));
      };
      size_t at =
          (std::ranges::mismatch(content, old).in1 - content.begin()) / kBlockSize * kBlockSize;
      if (content == old) continue;
      const FrameHeader first = header_at(at);
      const FrameHeader second = header_at(at + first.size());
      if (second.previous != first.checksum || second.overlap == 0) continue;
      for (const int which : {0, 1}) {
        const int fate = which == 0 ? round % 3 : round / 3 % 3;
        const size_t end = at + header_at(at).size();
        const Bytes written(&content[at], content.data() + end);
        for (size_t sector = at; sector < end; sector += kSectorSize) {
          if (fate == 2 || (fate == 1 && random.one_in(2)))
            std::copy_n(&old[sector], kSectorSize, &content[sector]);
        }
        whole.at(which) = std::equal(written.begin(), written.end(), &content[at]);
        at = end;
      }
      write_at(open_file(path, O_WRONLY).get(), content, 0);
    }
    holes += !whole[0] && whole[1] ? 1 : 0;
    model = models[std::ranges::find(whole, false) - whole.begin()];
    expect_intact(store.reopen());
  }
  EXPECT_GT(holes, 3);
}

TEST_P(StoreTest, AFrameThatFollowedATornOneNeverComesBack) {
  append_two_at_once();
  store.close();
  const Entry first = model.entries[0];
  tear_entry(1);
  model.entries.clear();
  expect_intact(store.reopen());
  write({first});
  expect_intact(store.reopen());
}

TEST_P(StoreTest, ALastFrameInOneSectorCannotBeTorn) {
  append(1000);
  append(100);
  store.close();
  damage_entry(2);
  expect_salvaged(store.reopen(), 1);
}

TEST_P(StoreTest, AFlippedBitInTheLastFrameIsDamage) {
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    harm_a_last_frame([&](const FrameHeader&, MutableBytes frame) {
      frame[random.spread(0, frame.size() - 1)] ^= 1U << random.below(8);
      return true;
    });
  }
}

TEST_P(StoreTest, OtherBytesInTheLastFrameAreDamage) {
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    harm_a_last_frame([&](const FrameHeader&, MutableBytes frame) {
      const MutableBytes part = any_part(frame);
      if (random.one_in(3)) {
        std::ranges::copy(frame.first(kSectorSize), frame.last(kSectorSize).begin());
      } else {
        std::ranges::copy(random.bytes(part.size()), part.begin());
      }
      return true;
    });
  }
}

TEST_P(StoreTest, ZerosInTheLastFrameAreDamageWhereTheFileWasWrittenBefore) {
  int zeroed = 0;
  for (int round = 0; zeroed < 20 && round < 400 && !HasFailure(); ++round) {
    harm_a_last_frame([&](const FrameHeader& header, MutableBytes frame) {
      if (header.sealed < header.offset + header.size()) return false;
      std::ranges::fill(any_part(frame), 0);
      ++zeroed;
      return true;
    });
  }
  EXPECT_EQ(zeroed, 20);
}

TEST_P(StoreTest, AFileThatHasLostItsEndIsDamage) {
  append(1000);
  append(1000);
  store.close();
  const auto [path, header] = find_frame(2);
  std::filesystem::resize_file(path, header.offset);
  expect_salvaged(store.reopen(), 1);
}

TEST_P(StoreTest, DamageToTheFirstOfTwoOverlappingFramesIsNoticed) {
  append_two_at_once();
  store.close();
  damage_entry(1);
  expect_salvaged(store.reopen(), 0);
}

// Its neighbours show that no frame was finished there.
TEST_P(StoreTest, IgnoresABrokenSectorWhereTheNextFrameWouldGo) {
  for (int i = 0; i < 30; ++i) append(1000);
  write({Trim{model.recover().entries.back()}});
  append(1000);
  store.close();
  const auto [newest, header] = find_frame(31);
  for (const Path& path : store.segments()) {
    const uint64_t next = path == newest ? header.offset + header.size() : 0;
    if (next == std::filesystem::file_size(path) || next >= header.sealed) continue;
    write_at(open_file(path, O_WRONLY).get(), bytes_of("damage"), next);
  }
  expect_intact(store.reopen());
}

TEST_P(StoreTest, AFileThatACrashLeftHalfMadeIsDeleted) {
  store.close();
  const Path draft = store.folder() / "current/draft";
  replace_file(draft, Bytes(kBlockSize));
  expect_intact(store.reopen());
  store.close();
  EXPECT_FALSE(exists(draft));
}

TEST_P(StoreTest, ALargeWriteNeedNotWaitOutAnotherAndGoesIfThatIsTorn) {
  ScratchStore roomy({4 * kMiB, 4 * kMiB});
  roomy.reopen();
  roomy.write({Promise{.group = 9, .epoch = 1}, entry_at(1, 1000)});
  const Entry first = entry_at(2, kMiB);
  const Entry second = entry_at(3, kMiB);
  roomy.submit({first});
  roomy.await(roomy.submit({second}));
  roomy.close();
  const auto [path, offset] = roomy.find(first.payload);
  const Bytes content = read_file(path);
  const FrameHeader header =
      header_starting(ByteView(content).subspan(offset / kBlockSize * kBlockSize));
  EXPECT_EQ(header_starting(ByteView(content).subspan(header.offset + header.size())).overlap,
            header.size());
  salt = header.salt;
  const uint64_t sector = header.offset + 8 * kBlockSize;
  write_at(open_file(path, O_WRONLY).get(), blank(path, sector, kSectorSize), sector);
  const Recovered recovered = roomy.reopen();
  EXPECT_EQ(recovered.entries.size(), 1);
  EXPECT_TRUE(recovered.promise.is_whole());
}

TEST_P(StoreTest, ALostSectorShowsOnceALaterFrameVouchesForIt) {
  append_two_at_once();
  append(1000);
  store.close();
  tear_entry(1);
  expect_salvaged(store.reopen(), 0);
}

TEST_P(StoreTest, DamageToAnOverlappedFrameShowsOnceALaterOneVouchesForIt) {
  append_two_at_once();
  append(1000);
  store.close();
  damage_entry(1);
  expect_salvaged(store.reopen(), 0);
}

TEST_P(StoreTest, ReportsDamageAndKeepsWhatCameBefore) {
  write({Note{random.bytes(40)}});
  for (const Index damaged : {3, 20, 39}) {
    while (model.last().index < 40) append(1000);
    store.close();
    damage_entry(damaged);
    expect_salvaged(store.reopen(), damaged - 1);
  }
}

// Only a checksum can show that the last frame was torn. This one was acknowledged.
TEST_P(StoreTest, AnUnreadableSectorIsDamageEvenInTheLastFrame) {
  for (const auto& [lost, code] : {std::pair<Index, int>{3, EIO}, {20, ENODATA}, {40, EIO}}) {
    while (model.last().index < 40) append(1000);
    store.close();
    const auto [path, offset] = find_payload(lost);
    const UnreadableSector sector(path, offset, code);
    const Recovered found = store.reopen();
    EXPECT_THAT(found.damage, HasSubstr(path.string() + " cannot be read"));
    EXPECT_TRUE(found.promise.incomplete);
    expect_salvaged(found, lost - 1);
    model.promise.incomplete = false;
    write({model.promise});
  }
}

// Output may have left on the digests in it.
TEST_P(StoreTest, AnUnreadableFrameThatHoldsOnlyANoteIsDamage) {
  for (const int entries_after : {3, 0}) {
    write({Note{random.bytes(40)}});
    append(1000);
    const simulation::DiskImage before = model;
    write({Note{random.bytes(40)}});
    const auto [path, offset] = store.find(model.note);
    for (int i = 0; i < entries_after; ++i) append(1000);
    store.close();
    const Bytes lost = std::exchange(model, before).note;
    const UnreadableSector sector(path, offset);
    const Recovered found = store.reopen();
    EXPECT_THAT(found.damage, HasSubstr(path.string() + " cannot be read"));
    EXPECT_TRUE(found.promise.incomplete);
    // A later segment opens with a copy.
    if (found.note == lost && entries_after > 0) model.note = lost;
    expect_salvaged(found, before.entries.size());
    model.promise.incomplete = false;
    write({model.promise});
  }
}

TEST_P(StoreTest, NoUnreadableSectorLetsAShorterLogPassForWhole) {
  while (model.last().index < 12) append(1000);
  store.close();
  const Path current = store.folder() / "current";
  const Path original = store.folder() / "original";
  std::filesystem::rename(current, original);
  for (const auto& file : std::filesystem::directory_iterator(original)) {
    for (uint64_t offset = 0; offset < file.file_size(); offset += kBlockSize) {
      std::filesystem::remove_all(current);
      std::filesystem::copy(original, current);
      const UnreadableSector sector(current / file.path().filename(), offset);
      const Recovered found = store.reopen();
      store.close();
      EXPECT_THAT(found.damage, HasSubstr("cannot be read"));
      EXPECT_TRUE(found.promise.group == 0 || found.promise.incomplete);
      EXPECT_TRUE(std::ranges::mismatch(found.entries, model.recover().entries).in1 ==
                  found.entries.end());
    }
  }
}

TEST_P(StoreTest, ReportsAMissingSegment) {
  while (model.last().index < 200) append(1000);
  store.close();
  const Path lost = find_payload(100).first;
  ASSERT_NE(lost, find_payload(200).first);
  Index first_lost = 1;
  while (find_payload(first_lost).first != lost) ++first_lost;
  std::filesystem::remove(lost);
  expect_salvaged(store.reopen(), first_lost - 1);
}

TEST_P(StoreTest, IgnoresDamageToWhatWasTrimmed) {
  while (model.last().index < 60) append(1000);
  const auto [path, offset] = find_payload(2);
  write({Trim{model.recover().entries[58]}});
  store.close();
  write_at(open_file(path, O_WRONLY | O_CREAT).get(), bytes_of("damage"), offset);
  expect_intact(store.reopen());
}

TEST_P(StoreTest, ADamagedLabelCostsNoEntry) {
  append(100);
  store.close();
  replace_file(store.folder() / "current/label", bytes_of("nonsense"));
  const Recovered found = store.reopen();
  EXPECT_THAT(found.damage, HasSubstr("label"));
  EXPECT_TRUE(found.promise.incomplete);
  EXPECT_EQ(store.read(1, 1).size(), 1);
}

TEST_P(StoreTest, RefusesAnotherFormatVersion) {
  struct {
    std::string name = "understudy log";
    uint32_t version = kFormatVersion + 1;
    uint64_t salt = 1;
    uint64_t checksum = 0;
  } label;
  label.checksum = hash_of(encode(label));
  store.close();
  replace_file(store.folder() / "current/label", encode(label));
  EXPECT_THAT([&] { store.reopen(); }, ThrowsMessage<Error>(HasSubstr("format version 4")));
}

TEST_P(StoreTest, DamageFoundByAReadIsAFailure) {
  append(1000);
  damage_entry(1);
  EXPECT_THAT([&] { store.read(1, 1); }, ThrowsMessage<Error>(HasSubstr("fails its checksum")));
}

TEST_P(StoreTest, ALongReadKeepsItsOrderAndNamesTheFirstDamage) {
  for (int i = 0; i < 8; ++i) append(1100 * kKiB);
  for (Index last = 8; last > 4; --last) {
    const std::vector<Entry> entries = store.read(1, last);
    ASSERT_EQ(entries.size(), last);
    for (Index index = 1; index <= last; ++index)
      EXPECT_EQ(entries[index - 1].position.index, index);
    damage_entry(last);
  }
  EXPECT_THAT([&] { store.read(1, 8); }, ThrowsMessage<Error>(HasSubstr("entry 5 ")));
}

TEST_P(StoreTest, DamageFoundByAReadThatMayFailIsOnlyReported) {
  append(1000);
  damage_entry(1);
  store->submit(Read{.serial = 1, .first = 1, .last = 1, .may_fail = true});
  EXPECT_TRUE(std::get<ReadBack>(store->await_results().at(0)).is_damaged);
  append(1000);
  EXPECT_EQ(store.read(2, 2).size(), 1);
}

TEST_P(StoreTest, TheScrubFindsNothingWhileFilesAreWrittenAndReused) {
  const std::jthread scrubbing([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Flaws flaws = scrub();
      ASSERT_EQ(flaws.left + flaws.mended, 0);
    }
  });
  for (int i = 0; i < 200; ++i) write_any();
}

TEST_P(StoreTest, DamageThatTheScrubFindsGoesWithTheNextTrim) {
  uint64_t mended = 0;
  for (const size_t size : {1000, 1'000'000}) {
    for (const Index from_the_end : {0, 1, 9}) {
      for (int i = 0; i < 10; ++i) append(size);
      const Base last = model.recover().entries.back();
      damage_entry(last.position.index - from_the_end);
      ASSERT_EQ(scrub().left, 1);
      // A spare file is made in the background.
      for (write({Trim{last}}); scrub().left > 0;) write({model.promise});
      EXPECT_EQ(scrub().mended, ++mended);
    }
  }
  append(1000);
  expect_intact(store.reopen());
}

TEST_P(StoreTest, TheScrubMendsTheLabel) {
  append(100);
  replace_file(store.folder() / "current/label", bytes_of("nonsense"));
  EXPECT_EQ(scrub().mended, 1);
  expect_intact(store.reopen());
}

TEST_P(StoreTest, AReadOfTrimmedEntriesIsEmpty) {
  append(1000);
  append(1000);
  write({Trim{model.recover().entries[0]}});
  EXPECT_THAT(store.read(1, 2), ::testing::IsEmpty());
}

TEST_P(StoreTest, AWriteThatFailsIsNeverAcknowledged) {
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{kMiB, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &small);
  EXPECT_THAT([&] { store.write({entry_at(1, 2 * kMiB)}); },
              ThrowsMessage<Error>(HasSubstr("File too large")));
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  expect_intact(store.reopen());
}

TEST_P(StoreTest, AWriteThatLengthensItsFileIsAcknowledgedOnlyWithTheNewSize) {
  FaultyRing ring;
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    write_any();
    if (round % 2 == 0) append(100 * kKiB);
    store.close();
    ring.drop_unsynced_sizes();
    expect_intact(store.reopen());
  }
}

TEST_P(StoreTest, AWriteWithinItsFileNeedsNoFurtherSync) {
  const FaultyRing ring;
  append(1000);
  EXPECT_EQ(ring.syncs, 0);
  append(100 * kKiB);
  EXPECT_EQ(ring.syncs, 1);
}

TEST_P(StoreTest, ASizeThatCannotBeSyncedIsNeverAcknowledged) {
  FaultyRing ring;
  ring.failures = {0, EIO};
  EXPECT_THAT([&] { append(100 * kKiB); }, ThrowsMessage<Error>(HasSubstr("Input/output error")));
}

TEST_P(StoreTest, TriesAgainWhenTheKernelIsShortOfSomething) {
  FaultyRing ring;
  for (const int error : {EAGAIN, EINTR, EBUSY, ENOMEM}) {
    ring.refusals = {error, error, 0, error};
    append(200 * kKiB);
    append(1000);
    EXPECT_THAT(ring.refusals, ::testing::IsEmpty());
  }
  // A request is cancelled if no thread can be made for it.
  for (const int error : {EAGAIN, EINTR, ECANCELED}) {
    ring.failures = {error, error, 0, error};
    append(400 * kKiB);
    append(1000);
    EXPECT_THAT(ring.failures, ::testing::IsEmpty());
  }
  store.close();
  ring.drop_unsynced_sizes();
  expect_intact(store.reopen());
}

TEST_P(StoreTest, ASecondWriteThatWasRefusedFollowsTheFirst) {
  FaultyRing ring;
  ring.refusals = {0, EAGAIN};
  append_two_at_once();
  expect_intact(store.reopen());
}

TEST_P(StoreTest, ADamagedLogIsCopiedThoughTheKernelRefusesAWrite) {
  append(1000);
  append(1000);
  store.close();
  damage_entry(2);
  FaultyRing ring;
  ring.refusals = {EAGAIN, 0, EAGAIN};
  expect_salvaged(store.reopen(), 1);
}

TEST_P(StoreTest, ReusesItsFiles) {
  write({Note{random.bytes(40)}});
  for (int cycle = 0; cycle < 20; ++cycle) {
    for (int left = 30; left > 0; --left) append(6000);
    write({Trim{model.recover().entries.back()}});
  }
  EXPECT_GT(store->written_bytes(), 4 * kMiB);
  EXPECT_LT(size_on_disk(), kMiB);
  expect_intact(store.reopen());
}

TEST_P(StoreTest, TakesNoNewFilesForAPeakThatItHasHadBefore) {
  const auto cycle = [&](uint64_t entries) {
    for (; entries > 0; --entries) append(6000);
    write({Trim{model.recover().entries.back()}});
  };
  cycle(200);
  expect_intact(store.reopen());
  const std::vector<Path> files = store.segments();
  const uint64_t size = size_on_disk();
  for (int i = 0; i < 8; ++i) cycle(i % 3 == 2 ? 150 : random.between(1, 20));
  store.close();
  EXPECT_EQ(store.segments(), files);
  EXPECT_EQ(size_on_disk(), size);
}

TEST_P(StoreTest, DeletesOnlySpareFilesToFitItsRoom) {
  for (int i = 0; i < 200; ++i) append(6000);
  write({Trim{model.recover().entries[179]}});
  ASSERT_GT(size_on_disk(), 3 * kMiB / 2);
  store->set_room(0);
  store->await_files();
  EXPECT_LE(size_on_disk(), kMiB);
  append(6000);
  expect_intact(store.reopen());
}

// Each frame is larger than the file that it goes into, and nothing is trimmed meanwhile.
TEST_P(StoreTest, SpareFilesGiveWayToFramesThatLengthenOthers) {
  constexpr uint64_t kRoom = 2 * kMiB;
  constexpr uint64_t kPayload = 100 * kKiB;
  store->set_room(kRoom);
  while (size_on_disk() < kRoom) append(6000);
  write({Trim{model.recover().entries.back()}});
  store->await_files();
  ASSERT_LE(size_on_disk(), kRoom - kPayload);
  for (int i = 0; i < 12; ++i) {
    append(kPayload);
    // Files are deleted in the background, so there must be room for a frame before it comes.
    ASSERT_LE(size_on_disk(), kRoom - kPayload);
  }
  expect_intact(store.reopen());
}

TEST_P(StoreTest, ALargePayloadIsReadBackAligned) {
  write({entry_at(1, 100), entry_at(2, 64 * kKiB + 1), entry_at(3, 64 * kKiB + 1)});
  for (const Entry& entry : store.read(2, 3)) {
    EXPECT_TRUE(process_pool().offset_of(entry.payload).value_or(1) % kBlockSize == 0);
  }
}

// The kernel keeps the file open, and so locked, for as long as the write is under way.
TEST_P(StoreTest, RecoveryWaitsForTheWriteOfAKilledProcess) {
  append(1000);
  const auto [path, offset] = find_payload(1);
  Fd unfinished = open_file(path, O_WRONLY);
  EXPECT_NE(::flock(unfinished.get(), LOCK_EX | LOCK_NB), 0);
  store.close();
  ASSERT_EQ(::flock(unfinished.get(), LOCK_SH), 0);
  const Bytes content = read_file(path);
  tear_entry(1);
  auto recovery = std::async(std::launch::async, [&] {
    EventLoop loop;
    return Store(store.folder(), loop).take_recovered();
  });
  EXPECT_EQ(recovery.wait_for(50ms), std::future_status::timeout);
  write_at(unfinished.get(), content, 0);
  unfinished.reset();
  EXPECT_EQ(recovery.get().entries, model.recover().entries);
}

// A frame that one recovery missed would break the chain at the next.
TEST_P(StoreTest, RecoverySeesAWriteThatLengthensItsFileMeanwhile) {
  append(1000);
  store.close();
  const auto [path, offset] = find_payload(1);
  const Bytes content = read_file(path);
  std::filesystem::resize_file(path, offset / kBlockSize * kBlockSize);
  Fd unfinished = open_file(path, O_WRONLY);
  ASSERT_EQ(::flock(unfinished.get(), LOCK_SH), 0);
  auto recovery = std::async(std::launch::async, [&] {
    EventLoop loop;
    return Store(store.folder(), loop).take_recovered();
  });
  EXPECT_EQ(recovery.wait_for(50ms), std::future_status::timeout);
  write_at(unfinished.get(), content, 0);
  unfinished.reset();
  EXPECT_EQ(recovery.get().entries, model.recover().entries);
}

TEST_P(StoreTest, WritesThatQueueShareBlocks) {
  uint64_t serial = store.submit({entry_at(1, 8 * kMiB)});
  for (Index index = 2; index <= 2000; ++index) serial = store.submit({entry_at(index, 10)});
  store.await(serial);
  EXPECT_LT(store->written_bytes(), 8 * kMiB + 1000 * kBlockSize);
  EXPECT_EQ(store.reopen().entries.size(), 2000);
}

TEST(FrameBuilder, WritesNothingThatLayInMemoryBefore) {
  constexpr uint8_t kStale = 0xee;
  std::ranges::fill(Buffer(2 * kBlockSize).room(), kStale);
  const Bytes payload(kBlockSize, 1);
  FrameBuilder builder;
  EXPECT_EQ(builder.add_payload(payload), sizeof(FrameHeader));
  FrameHeader header;
  const SharedBytes sectors = std::move(builder).finish(header, 0);
  ASSERT_EQ(sectors.size(), 2 * kBlockSize);
  Bytes padding(content_before(sectors.size()) - header.content_size());
  copy_content(sectors, header.content_size(), padding);
  EXPECT_EQ(padding, Bytes(padding.size()));
}

TEST(Store, ARefusalThatLastsIsAFailure) {
  ScratchStore store;
  store.reopen();
  FaultyRing ring;
  ring.refusals.assign(1'000'000, EAGAIN);
  EXPECT_THAT([&] { store.write({Promise{.group = 9}}); },
              ThrowsMessage<Error>(HasSubstr("temporarily unavailable")));
  EXPECT_LT(ring.refusals.size(), 999'999);
}

// After a failed write, Linux's cache may hold what the disk does not.
TEST(Store, RecoveryDropsWhatTheKernelHasCached) {
  ScratchStore store;
  store.reopen();
  store.write({Promise{.group = 9, .epoch = 1}});
  store.close();
  const Path path = store.segments().front();
  const Fd file = open_file(path, O_RDONLY);
  const auto is_cached = [&] {
    void* page = mmap(nullptr, kBlockSize, PROT_READ, MAP_SHARED, file.get(), 0);
    unsigned char resident = 0;
    mincore(page, kBlockSize, &resident);
    munmap(page, kBlockSize);
    return resident != 0;
  };
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  store.reopen();
  store.close();
  if (is_cached()) GTEST_SKIP() << "this file system reads through the cache";
  read_file(path);
  ASSERT_TRUE(is_cached());
  store.reopen();
  EXPECT_FALSE(is_cached());
}

}  // namespace
}  // namespace understudy::log::testing
