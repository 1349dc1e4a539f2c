// Transfers reproduce a checkpoint, move little, and repair damage.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "tests/volume/support.h"
#include "volume/transfer_protocol.h"

namespace understudy::volume {
namespace {

std::shared_ptr<SimulatedDisk> empty_disk() {
  return std::make_shared<SimulatedDisk>();
}

TEST(Transfer, FillsAnEmptyDisk) {
  const Replica source(1, 1000);
  const auto disk = empty_disk();
  EXPECT_FALSE(read_committed(disk));
  const TransferProgress progress = transfer(source.disk, disk);
  EXPECT_EQ(progress.fetched, progress.whole);
  expect_stored(disk, source.model);
}

TEST(Transfer, ReachesAnyCheckpointFromAnyOther) {
  for (uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Replica source(seed, 200);
    const auto old_disk = source.disk->clone();
    const Model old_model = source.model;
    const auto disk = old_disk->clone();
    source.advance(200);
    transfer(source.disk, disk);
    expect_stored(disk, source.model);
    transfer(old_disk, disk);
    expect_stored(disk, old_model);
    const Replica stranger(seed + 100, 100);
    transfer(stranger.disk, disk);
    expect_stored(disk, stranger.model);
  }
}

TEST(Transfer, KeepsItsCheckpointIfTheSourceHasGoneBack) {
  Replica source(1, 200);
  const auto old_disk = source.disk->clone();
  source.advance(200);
  const auto disk = source.disk->clone();
  {
    Sink sink(disk);
    sink.insist_on(source.model.index());
    EXPECT_THROW(transfer(old_disk, sink, [] {}), DecodeError);
  }
  expect_stored(disk, source.model);
}

// The source has written a draft, for which a sink with its last checkpoint waits.
class Preview : public testing::Test {
 protected:
  Preview() {
    replica.volume->hurry_while(hurries);
    draft = rewrite(awaited);
    sink->await(awaited);
  }

  std::shared_ptr<Draft> rewrite(Index index) {
    Bytes content(24 * kMiB);
    std::generate(content.begin(), content.end(), std::mt19937(index));
    replica.volume->files().write(file, 0, content, {});
    auto written = replica.volume->cut(index, {});
    written->write();
    return written;
  }

  void exchange(int most = 1000) {
    do {
      sink->receive(source.answer(sink->next_request().value()));
    } while (!sink->is_early() && !sink->done() && --most > 0);
  }

  const std::atomic<bool> hurries = true;
  Replica replica{1};
  const Inode file = add_random_file(replica, kMiB);
  const Index awaited = replica.model.index() + 1;
  const std::shared_ptr<SimulatedDisk> disk = replica.disk->clone();
  std::shared_ptr<Draft> draft;
  Source source{replica.disk};
  std::optional<Sink> sink{std::in_place, disk};
};

TEST_F(Preview, IsFetchedAtOnceAndCommittedOnlyAfterItsSource) {
  exchange();
  const uint64_t fetched = sink->progress().fetched;
  EXPECT_GE(fetched, 24 * kMiB);
  exchange();
  EXPECT_EQ(read_committed(disk).value().index, awaited - 1);
  draft->commit();
  exchange();
  ASSERT_TRUE(sink->done());
  EXPECT_EQ(sink->committed().index, awaited);
  EXPECT_EQ(sink->progress().fetched, fetched);
  verify(disk);
}

TEST_F(Preview, IsStillTakenAfterTheSourceHasCommittedAnother) {
  exchange(8);
  draft->commit();
  exchange(20);
  rewrite(awaited + 1)->commit_keeping({source.offered().value()}, {});
  exchange();
  ASSERT_TRUE(sink->done());
  EXPECT_EQ(sink->committed().index, awaited);
  verify(disk);
}

TEST_F(Preview, ThatIsNeverCommittedLeavesNoTraceInTheCopy) {
  for (const int answers : {8, 1000}) {
    sink->restart();
    exchange(answers);
    draft.reset();
    replica.volume.emplace(replica.disk);
    replica.volume->hurry_while(hurries);
    replica.volume->files().write(file, 24 * kMiB, Bytes(24 * kMiB, answers), {});
    exchange();
    EXPECT_TRUE(sink->is_early());
    EXPECT_EQ(read_committed(disk).value().index, awaited - 1);
    draft = rewrite(awaited);
  }
  draft->commit();
  exchange();
  ASSERT_TRUE(sink->done());
  EXPECT_EQ(require_manifest(disk).checkpoint.files_hash(),
            require_manifest(replica.disk).checkpoint.files_hash());
  verify(disk);
}

TEST(Transfer, MovesAndReadsOnlyWhatChanged) {
  Replica source(2, 2000);
  const auto disk = empty_disk();
  const uint64_t whole = transfer(source.disk, disk).whole;
  EXPECT_EQ(transfer(source.disk, disk).fetched, 0);
  source.advance(3);
  const uint64_t read_before = disk->bytes_read();
  EXPECT_LT(transfer(source.disk, disk).fetched, whole / 25);
  EXPECT_LT(disk->bytes_read() - read_before, whole / 25);
  expect_stored(disk, source.model);
}

TEST(Transfer, FollowsCommitsThatOvertakeIt) {
  Replica source(3, 4000);
  const auto disk = empty_disk();
  std::map<Index, Model> models;
  int answers = 0;
  TransferProgress progress;
  {
    Sink sink(disk);
    progress = transfer(source.disk, sink, [&] {
      if (++answers > 60 || answers % 20 != 0) return;
      for (int i = 0; i < 30; ++i) source.advance(5);
      models.emplace(source.model.index(), source.model);
    });
  }
  EXPECT_GT(progress.overtaken, 0);
  expect_stored(disk, models.at(progress.index));
  EXPECT_NO_THROW(read_committed(source.disk));
}

TEST(Transfer, FetchesNoContentTwiceWhenOvertaken) {
  Replica source(1);
  const Inode file = add_random_file(source, 32 * kMiB);
  Sink sink(empty_disk());
  const TransferProgress progress = transfer(source.disk, sink, [&] {
    if (sink.progress().fetched < 12 * kMiB || source.model.index() > 1) return;
    for (uint8_t value = 0; value < 30; ++value) {
      source.volume->files().write(file, 31 * kMiB, Bytes(kMiB, value), {});
      source.advance(0);
    }
  });
  EXPECT_EQ(progress.overtaken, 1);
  EXPECT_LT(progress.fetched, progress.whole + kMiB);
}

TEST(Transfer, FinishesBesideAnEarlierCopyThatNeverEnds) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 8 * kMiB);
  const Index earlier = replica.model.index();
  auto rewrite = [&, index = earlier]() mutable {
    replica.volume->files().write(file, 0, Bytes(8 * kMiB, ++index), {});
    const auto draft = replica.volume->cut(index, {});
    draft->write();
    draft->commit_keeping({earlier, earlier + 1}, {});
  };
  rewrite();
  Source source(replica.disk);
  Sink sink(empty_disk());
  while (!sink.done() && sink.progress().overtaken == 0) {
    sink.receive(source.answer(sink.next_request().value()));
    rewrite();
  }
  ASSERT_EQ(sink.progress().overtaken, 0);
  EXPECT_EQ(sink.committed().index, earlier + 1);
}

TEST(Transfer, FinishesAKeptCheckpointHoweverMuchIsWritten) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 8 * kMiB);
  const Index offered = replica.model.index();
  auto rewrite = [&, index = offered](const std::vector<Index>& kept) mutable {
    replica.volume->files().write(file, 0, Bytes(8 * kMiB, ++index), {});
    const auto draft = replica.volume->cut(index, {});
    draft->write();
    draft->commit_keeping(kept, {});
    for (int i = 0; i < 120; ++i) replica.volume->write_back();
  };
  const auto disk = empty_disk();
  Source source(replica.disk);
  Sink sink(disk);
  for (int answers = 0; !sink.done() && sink.progress().overtaken == 0; ++answers) {
    sink.receive(source.answer(sink.next_request().value()));
    if (answers % 5 == 0) rewrite({source.offered().value()});
  }
  ASSERT_EQ(sink.progress().overtaken, 0);
  EXPECT_EQ(sink.committed().index, offered);
  EXPECT_NO_THROW(verify(disk));
  rewrite({});
  EXPECT_LT(replica.disk->open("files", Access::kRead)->allocated(), 25 * kMiB);
}

TEST(Transfer, GoesOnWithAnotherPeerWhoseAddressesDiffer) {
  Replica first(4, 500);
  first.advance(2500);
  const auto second = empty_disk();
  transfer(first.disk, second);
  const auto disk = empty_disk();
  {
    Sink sink(disk);
    const auto drop_link = [&] {
      if (sink.progress().fetched > sink.progress().whole / 2) throw Error("the link dropped");
    };
    EXPECT_THROW(transfer(first.disk, sink, drop_link), Error);
    sink.restart();
    const TransferProgress progress = transfer(second, sink);
    EXPECT_LT(progress.fetched, progress.whole * 5 / 4);
  }
  expect_stored(disk, first.model);
}

TEST(Transfer, SurvivesPowerLossAtEveryStep) {
  std::mt19937_64 random(1);
  Replica source(5, 60);
  const auto old_disk = source.disk->clone();
  const Model old_model = source.model;
  source.advance(80);
  uint64_t steps = 0;
  for (bool finished = false; !finished && !HasFailure(); ++steps) {
    SCOPED_TRACE(steps);
    const auto disk = old_disk->clone();
    disk->fail_after(steps);
    try {
      transfer(source.disk, disk);
      finished = true;
    } catch (const SystemError&) {
    }
    disk->lose_power(random);
    const bool is_new = finished || read_committed(disk)->index == source.model.index();
    expect_stored(disk, is_new ? source.model : old_model);
    transfer(source.disk, disk);
    expect_stored(disk, source.model);
  }
  EXPECT_GT(steps, 20);
}

TEST(Transfer, RefusesAChangedAnswerAndRecovers) {
  const Replica replica(6, 100);
  const auto disk = empty_disk();
  {
    Source source(replica.disk);
    Sink sink(disk);
    sink.receive(source.answer(*sink.next_request()));
    Bytes answer = source.answer(*sink.next_request());
    answer[16] ^= 1;
    EXPECT_THROW(sink.receive(answer), DecodeError);
    sink.restart();
    transfer(replica.disk, sink);
  }
  expect_stored(disk, replica.model);
}

TEST(Transfer, RefusesAnotherVersion) {
  const Replica replica(1);
  const Bytes answer = Source(replica.disk).answer(encode(Request(Ask{kFormatVersion + 1})));
  Sink sink(empty_disk());
  sink.next_request();
  EXPECT_THROW(sink.receive(answer), DecodeError);
}

// The first bytes of a block count even in the smallest index block.
TEST(Damage, AFlippedBitInAnyBlockIsFoundAndOnlyThatIsFetched) {
  std::mt19937_64 random(1);
  const Replica source(7, 80);
  const Manifest manifest = require_manifest(source.disk);
  for (const Part part : kParts) {
    const Bitmap used(manifest.used[part]);
    for (Address address = 0; address < used.words() * 64 && !HasFailure(); ++address) {
      if (!used.test(address)) continue;
      SCOPED_TRACE(testing::Message() << "part " << int{part} << ", block " << address);
      const auto disk = source.disk->clone();
      Bytes& file = disk->content(part == kFiles ? "files" : "attachments");
      file[address * kBlockSize + random() % 23] ^= 1 << random() % 8;
      {
        Volume volume(disk);
        EXPECT_THROW(source.model.expect_checkpoint(volume), Damaged);
      }
      EXPECT_THROW(read_committed(disk), Damaged);
      const TransferProgress progress = transfer(source.disk, disk);
      // A lost index block costs those below it too, but no content.
      EXPECT_LT(progress.fetched, progress.whole / 2);
      expect_stored(disk, source.model);
    }
  }
}

TEST(Damage, OneBadBlockOfALargeFileCostsItsPathAlone) {
  Replica source(1);
  add_random_file(source, 8 * kMiB);
  const Address root = require_manifest(source.disk).checkpoint.roots[kFiles].address;
  for (const Address address : {Address{1000}, root}) {
    const auto disk = source.disk->clone();
    disk->content("files")[address * kBlockSize + 12] ^= 1;
    EXPECT_THROW(verify(disk), Damaged);
    EXPECT_LE(transfer(source.disk, disk).fetched, (address == root ? 15 : 9) * kBlockSize);
    EXPECT_NO_THROW(verify(disk));
  }
}

TEST(Damage, ARepairGoesByTheDeviceAndNotByTheCache) {
  const Replica source(8, 300);
  const auto disk = source.disk->clone();
  const Address root = require_manifest(disk).checkpoint.roots[kFiles].address;
  disk->rot_behind_cache("files", root * kBlockSize);
  mark_damage(disk, "the scrub found it");
  transfer(source.disk, disk);
  disk->open("files", Access::kRead)->drop_cache();
  EXPECT_NO_THROW(verify(disk));
}

TEST(Damage, ASinkThatMeetsUnknownDamageRepairsIt) {
  Replica source(8, 300);
  const auto disk = source.disk->clone();
  disk->content("files")[require_manifest(disk).checkpoint.roots[kFiles].address * kBlockSize] ^= 1;
  source.advance(20);
  transfer(source.disk, disk);
  expect_stored(disk, source.model);
}

TEST(Damage, ASourceNeverSendsABadBlock) {
  const Replica source(9, 100);
  const auto disk = source.disk->clone();
  disk->content("files").resize(20 * kBlockSize);
  EXPECT_THROW(transfer(disk, empty_disk()), Damaged);
  EXPECT_NO_THROW(read_committed(disk)) << "its replica stays in service, and mends itself";
  EXPECT_THROW(verify(disk), Damaged);
  transfer(source.disk, disk);
  expect_stored(disk, source.model);
}

TEST(Damage, TheManifestSurvivesAnyOneFlippedBit) {
  const Replica source(10, 50);
  const uint64_t identity = require_manifest(source.disk).checkpoint.identity();
  Bytes& manifest = source.disk->content("manifest");
  for (size_t bit = 0; bit < manifest.size() * 8; ++bit) {
    manifest[bit / 8] ^= 1 << bit % 8;
    ASSERT_EQ(require_manifest(source.disk).checkpoint.identity(), identity);
    manifest[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(Damage, TheManifestSurvivesAnyOneLostBlock) {
  const auto disk = blank_disk();
  Manifest manifest = require_manifest(disk);
  for (size_t size = 0; size < 5 * kBlockSize; size += 7) {
    manifest.checkpoint.note.resize(size, 1);
    save_manifest(disk, manifest);
    const Bytes sound = disk->content("manifest");
    for (size_t at = 0; at < sound.size(); at += kBlockSize) {
      Bytes& file = disk->content("manifest") = sound;
      std::fill_n(&file[at], std::min(kBlockSize, file.size() - at), 0);
      ASSERT_EQ(require_manifest(disk).checkpoint.note.size(), size);
    }
  }
}

TEST(Damage, AnUnreadableHeaderIsWrittenAgain) {
  Replica replica(10, 50);
  for (const char* file : {"files", "attachments"}) replica.disk->spoil_sector(file, 0);
  verify(replica.disk);
  replica.advance(5);
  for (const char* file : {"files", "attachments"}) {
    Bytes header(kBlockSize);
    replica.disk->open(file, Access::kRead)->read(header, 0);
    EXPECT_NE(text_of(header).find(file), std::string_view::npos);
  }
}

TEST(Damage, ALostManifestMeansAWholeTransfer) {
  const Replica source(11, 100);
  const auto disk = source.disk->clone();
  disk->content("manifest").resize(10);
  EXPECT_THROW(read_committed(disk), Damaged);
  transfer(source.disk, disk);
  expect_stored(disk, source.model);
}

}  // namespace
}  // namespace understudy::volume
