// One checkpoint's files are read from other machines, whole or not at all.
#include "volume/fetched_files.h"

#include <gtest/gtest.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

struct Group : Sources {
  void send(ReplicaSlot replica, ByteView request) override {
    if (!sources.at(replica)) throw Error("it is down");
    owed.at(replica).push_back(copy_of(request));
    has_sent = true;
  }
  Bytes receive(ReplicaSlot replica) override {
    if (!sources.at(replica)) throw Error("it is down");
    round_trips += std::exchange(has_sent, false) && owed.at(replica).size() == 1 ? 1 : 0;
    Bytes answer = sources.at(replica)->answer(owed.at(replica).front());
    owed.at(replica).pop_front();
    if (garbling == replica && answer.size() > kBlockSize) answer[answer.size() - 100] ^= 1;
    return answer;
  }
  void hang_up(ReplicaSlot replica) override { owed.at(replica).clear(); }

  std::array<std::optional<Source>, kReplicas> sources;
  std::array<std::deque<Bytes>, kReplicas> owed;
  std::optional<ReplicaSlot> garbling;
  bool has_sent = false;
  int round_trips = 0;
  Fetcher fetcher{*this};
};

Bytes content_of(FileSystem& files, Inode file) {
  Bytes bytes(files.attributes(file).size);
  for (size_t at = 0; at < bytes.size(); at += 128 * kKiB) {
    files.read(file, at,
               MutableBytes(bytes).subspan(at).first(std::min(128 * kKiB, bytes.size() - at)));
  }
  return bytes;
}

void expect_same(FileSystem& read, FileSystem& real, Inode inode) {
  const Attributes attributes = real.attributes(inode);
  ASSERT_EQ(read.attributes(inode), attributes);
  EXPECT_EQ(read.xattrs(inode), real.xattrs(inode));
  EXPECT_EQ(read.read_link(inode), real.read_link(inode));
  for (int64_t at = 0; S_ISREG(attributes.mode) && (at = real.seek_data(inode, at)) >= 0;) {
    EXPECT_EQ(read.seek_data(inode, at), at);
    Bytes wanted(real.seek_hole(inode, at) - at);
    Bytes found(read.seek_hole(inode, at) - at);
    read.read(inode, at, found);
    at += real.read(inode, at, wanted);
    EXPECT_TRUE(found == wanted);
  }
  if (!S_ISDIR(attributes.mode)) return;
  real.list(inode, 2, [&](const Listed& entry) {
    EXPECT_EQ(read.lookup(inode, entry.name), entry.inode);
    expect_same(read, real, entry.inode);
    return true;
  });
}

// Overwrites the file with that number, and commits it as the checkpoint at that index.
void rewrite(Replica& replica, Inode file, Index index, const std::vector<Index>& read) {
  replica.volume->files().write(file, 0, Bytes(4 * kMiB, index), {});
  const auto draft = replica.volume->cut(index, {});
  draft->write();
  draft->commit_keeping({}, read);
  for (int i = 0; i < 120; ++i) replica.volume->write_back();
}

TEST(FetchedFiles, HasTheFilesWhicheverReplicaGivesTheirBlocks) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Replica first(seed, 300);
    first.advance(1200);
    const auto second = std::make_shared<SimulatedDisk>();
    transfer(first.disk, second);
    Group group;
    group.sources[0].emplace(first.disk);
    group.sources[2].emplace(second);
    FetchedFiles fetched(group.fetcher, group.fetcher.hold_latest(0, {}));
    if (seed == 2) group.garbling = 0;
    fetched.files().list(kRootInode, 0, [](const Listed&) { return true; });
    if (seed > 2) group.sources[0].reset();
    expect_same(fetched.files(), first.volume->files(), kRootInode);
  }
}

TEST(FetchedFiles, FetchesLittleMoreThanIsReadAndSeldomWaits) {
  Replica replica(1);
  const Inode large = add_random_file(replica, 32 * kMiB);
  FileSystem& files = replica.volume->files();
  std::vector<Inode> small;
  for (int i = 0; i < 64; ++i) {
    small.push_back(files.create(kRootInode, std::to_string(i), {.mode = S_IFREG}, {}));
    files.write(small.back(), 0, Bytes(10'000, i), {});
  }
  replica.advance(0);
  Group group;
  group.sources[0].emplace(replica.disk);
  FetchedFiles fetched(group.fetcher, group.fetcher.hold_latest(0, {}));
  EXPECT_EQ(content_of(fetched.files(), small[5]), Bytes(10'000, 5));
  EXPECT_LT(group.fetcher.bytes_fetched(), 100 * kKiB);
  group.round_trips = 0;
  fetched.expect_contents(small);
  for (const Inode file : small) content_of(fetched.files(), file);
  EXPECT_LE(std::exchange(group.round_trips, 0), 4);
  EXPECT_TRUE(content_of(fetched.files(), large) == content_of(files, large));
  EXPECT_LE(group.round_trips, 12);
  EXPECT_LT(group.fetcher.bytes_fetched(), 34 * kMiB);
}

TEST(FetchedFiles, AWalkOfSmallFoldersSeldomWaits) {
  constexpr int kFolders = 1000;
  Replica replica(1);
  FileSystem& files = replica.volume->files();
  Inode folder = kRootInode;
  for (int i = 0; i < kFolders; ++i) {
    folder = files.create(i % 5 == 0 ? kRootInode : folder, std::to_string(i), {S_IFDIR}, {});
    files.write(files.create(folder, "file", {S_IFREG}, {}), 0, Bytes(5000, i), {});
  }
  replica.advance(0);
  Group group;
  group.sources[0].emplace(replica.disk);
  FetchedFiles fetched(group.fetcher, group.fetcher.hold_latest(0, {}));
  clone(fetched.files(), {"/"}, std::make_shared<SimulatedDisk>(), 1, {}, OnDamage::kThrow,
        {.expect = std::bind_front(&FetchedFiles::expect_in_walk, &fetched)});
  EXPECT_LT(group.round_trips, kFolders / 5);
  EXPECT_LE(group.fetcher.bytes_fetched(), files.usage().bytes);
}

TEST(FetchedFiles, ReadsAheadAgainAfterLosingItsSource) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 16 * kMiB);
  Group group;
  group.sources[0].emplace(replica.disk);
  group.sources[1].emplace(replica.disk);
  FetchedFiles fetched(group.fetcher, group.fetcher.hold_latest(0, {}));
  Bytes half(8 * kMiB);
  fetched.files().read(file, 0, half);
  group.sources[0].reset();
  group.round_trips = 0;
  fetched.files().read(file, half.size(), half);
  EXPECT_LE(group.round_trips, 12);
}

TEST(FetchedFiles, OutlastsCommitsWhileItIsHeldAndThenFails) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 4 * kMiB);
  Group group;
  group.sources[0].emplace(replica.disk);
  std::deque<FetchedFiles> fetched;
  std::vector<Index> held;
  for (Index index = 101; index <= 103; ++index) {
    rewrite(replica, file, index, held);
    fetched.emplace_back(group.fetcher, group.fetcher.hold_latest(0, held));
    held = group.sources[0]->held();
  }
  EXPECT_EQ(held, (std::vector<Index>{103, 102, 101}));
  for (Index index = 104; index < 110; ++index) rewrite(replica, file, index, {101, 103});
  EXPECT_TRUE(content_of(fetched[0].files(), file) == Bytes(4 * kMiB, 101));
  EXPECT_THROW(content_of(fetched[1].files(), file), Overtaken);
  EXPECT_TRUE(content_of(fetched[2].files(), file) == Bytes(4 * kMiB, 103));
  EXPECT_NE(fetched[0].fingerprint(file), fetched[2].fingerprint(file));
  EXPECT_EQ(fetched[0].fingerprint(kRootInode), fetched[2].fingerprint(kRootInode));
  group.sources[0].reset();
  EXPECT_THROW(content_of(fetched[1].files(), file), Unreachable);
}

}  // namespace
}  // namespace understudy::volume
