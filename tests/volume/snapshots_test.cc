// Clones and snapshots against a model that copies everything, on two replicas that cache and cut
// differently.
#include <gtest/gtest.h>

#include "base/hash.h"
#include "tests/volume/support.h"
#include "volume/pool.h"
#include "volume/scrub.h"

namespace understudy::volume {
namespace {

using Names = std::map<std::string, Inode>;

Names names_in(FileSystem& files, Inode directory) {
  Names names;
  files.list(directory, 2,
             [&](const Listed& entry) { return names.emplace(entry.name, entry.inode).second; });
  return names;
}

// As a copy would, which skips the holes.
Bytes content_of(FileSystem& files, Inode file) {
  Bytes content(files.attributes(file).size);
  for (int64_t at = 0; (at = files.seek_data(file, at)) >= 0;) {
    at += files.read(file, at, MutableBytes(content).first(files.seek_hole(file, at)).subspan(at));
  }
  return content;
}

struct Seen {
  Attributes attributes;
  FileSystem::Xattrs xattrs;
  uint64_t content = 0;

  bool operator==(const Seen&) const = default;
};
using Sight = std::map<std::string, Seen>;

void look(FileSystem& files, Inode inode, const std::string& path, Sight& into) try {
  Seen seen{files.attributes(inode), files.xattrs(inode)};
  seen.attributes.parent = 0;
  const bool is_file = S_ISREG(seen.attributes.mode);
  seen.content =
      hash_of(is_file ? content_of(files, inode) : copy_of(bytes_of(files.read_link(inode))));
  into[path] = seen;
  for (const auto& [name, child] : names_in(files, inode)) {
    EXPECT_EQ(files.lookup(inode, name), child);
    look(files, child, fmt::format("{}/{}", path, name), into);
  }
} catch (const Lost&) {
  EXPECT_FALSE(files.lost().empty());
}

Sight look(FileSystem& files, Inode top) {
  Sight sight;
  look(files, top, "", sight);
  return sight;
}

struct Machine {
  Machine(uint64_t seed, size_t cache) : disk(blank_disk(seed)), cache_bytes(cache) { open(); }

  FileSystem& files() { return volume->files(); }
  void open() {
    volume.emplace(disk, Helper(), kMiB);
    volume->store_of_files().set_cache_limit(cache_bytes);
  }
  uint64_t commit() {
    const auto draft = volume->cut(++index, {});
    draft->write();
    draft->commit();
    return hash_of(files().save(), require_manifest(disk).checkpoint.roots[kFiles].hash);
  }

  std::shared_ptr<SimulatedDisk> disk;
  size_t cache_bytes;
  std::optional<Volume> volume;
  Index index = 0;
};

class Trial {
 public:
  explicit Trial(uint64_t seed) : one(seed, 64 * kMiB), other(seed, 32 * kKiB), random(seed) {
    on_both([&](FileSystem& files) {
      files.set_limit(seed % 3 == 0 ? 1200 * kKiB : kGiB);
      files.limit_folder(kRootInode, {seed % 4 == 0 ? 40 : UINT64_MAX, UINT64_MAX}, "");
      return 0;
    });
  }

  struct Model {
    std::map<Inode, Bytes> contents;
    std::map<SnapshotNumber, Sight> snapshots;
    std::set<Inode> doomed;  // Held, and freed a part at a time.
  };

  struct Name {
    Inode directory = 0;
    std::string name;
    Inode inode = kRootInode;
  };

  int64_t on_both(const std::function<int64_t(FileSystem&)>& change) {
    const auto on = [&](Machine& machine) {
      try {
        return change(machine.files());
      } catch (const Lost&) {
        return int64_t{-EIO};
      }
    };
    const int64_t result = on(one);
    EXPECT_EQ(on(other), result);
    EXPECT_EQ(other.files().usage().bytes, one.files().usage().bytes);
    ++results[std::min<int64_t>(result, 0)];
    return result;
  }

  std::vector<Name> all_from(Inode top) {
    std::vector<Name> all{{.inode = top}};
    for (size_t i = 0; i < all.size(); ++i) {
      try {
        for (const auto& [name, inode] : names_in(one.files(), all[i].inode))
          all.push_back({all[i].inode, name, inode});
      } catch (const Lost&) {
        continue;
      }
    }
    return all;
  }

  auto any_of(const auto& all) { return *std::next(all.begin(), random() % all.size()); }
  // Some lie beyond the first index block.
  uint64_t any_offset() {
    return (random() % 12 == 0 ? kMiB - 20'000 : 0) +
           (random() % 60'000 & (random() % 2 ? -1 : -kBlockSize));
  }

  void change_names() {
    const std::vector<Name> all = all_from(kRootInode);
    const Name old = any_of(all);
    const Inode directory = random() % 2 ? kRootInode : any_of(all).inode;
    // Long, so that buckets split.
    const std::string name = fmt::format("{:250}", random() % 40);
    const uint32_t mode = std::array{S_IFREG, S_IFREG, S_IFDIR, S_IFLNK}[random() % 4];
    const Bytes value(random() % 6000, random());
    const uint64_t kind = random() % (old.directory == 0 ? 4 : 10);
    const unsigned flags = random() % 4 == 0 ? RENAME_EXCHANGE : 0;
    on_both([&](FileSystem& files) -> int64_t {
      if (kind < 3) return files.create(directory, name, {.mode = mode, .target = name}, now);
      if (kind == 3) return files.set_xattr(old.inode, "user.x", value, 0, now);
      if (kind == 4) return files.remove_xattr(old.inode, "user.x", now);
      if (kind == 5) return files.change(old.inode, {.uid = value.size()}, now), 0;
      if (kind == 6) return files.link(old.inode, directory, name, now);
      if (kind == 7) return files.rename(old.directory, old.name, directory, name, flags, now);
      return remove(files, old);
    });
  }

  int remove(FileSystem& files, const Name& old) const {
    return S_ISDIR(files.mode_of(old.inode)) ? files.remove_directory(old.directory, old.name, now)
                                             : files.unlink(old.directory, old.name, now);
  }

  Inode any_file(Inode top) {
    std::vector<Name> all = all_from(top);
    std::erase_if(all, [&](const Name& each) {
      return !one.files().is_intact(each.inode) || !S_ISREG(one.files().mode_of(each.inode));
    });
    // A few get most of the changes.
    all.resize(std::min<size_t>(all.size(), random() % 2 ? 3 : 100));
    return all.empty() ? 0 : any_of(all).inode;
  }

  void put(Inode file, uint64_t offset, ByteView bytes) {
    Bytes& content = model.contents[file];
    content.resize(std::max(content.size(), offset + bytes.size()));
    std::ranges::copy(bytes, content.begin() + offset);
  }

  void change_content() {
    const Inode file = any_file(kRootInode);
    if (file == 0) return;
    const uint64_t offset = any_offset();
    const uint64_t size = model.contents[file].size();
    const uint64_t kind = random() % 12;
    Bytes bytes(1 + any_offset() % 40'000);
    if (kind < 6) std::ranges::generate(bytes, std::minstd_rand(random()));
    const int64_t result = on_both([&](FileSystem& files) -> int64_t {
      if (kind < 7) return files.write(file, offset, bytes, now);
      if (kind == 7) return files.truncate(file, offset, now);
      if (kind == 8) return files.punch_hole(file, offset, bytes.size(), now);
      if (kind == 9) return files.zero_range(file, offset, bytes.size(), true, now);
      if (kind == 10) return files.allocate(file, offset, bytes.size(), true, now);
      const Inode aside = files.set_content_aside(file, now);
      files.hold(aside);
      return aside;
    });
    if (result < 0) return;
    if (kind < 7) return put(file, offset, ByteView(bytes).first(result));
    if (kind == 8 || kind == 9) put(file, offset, bytes);
    if (kind == 11) model.doomed.insert(result);
    model.contents[file].resize(kind == 7 ? offset : kind == 11 ? 0 : size);
  }

  void share() {
    const bool from_past = !model.snapshots.empty() && random() % 3 == 0;
    const Inode source =
        any_file(kRootInode | (from_past ? tag_for(any_of(model.snapshots).first) : 0));
    const Inode target = any_file(kRootInode);
    if (source == 0 || target == 0 || !one.files().lost().empty()) return;
    const Place from{source, any_offset() / kBlockSize};
    const Place to{target, any_offset() / kBlockSize};
    const uint64_t count = 1 + random() % 8;
    if (source == target && from.block < to.block + count && to.block < from.block + count) return;
    Bytes bytes(count * kBlockSize);
    one.files().read(source, from.block * kBlockSize, bytes);
    const auto call = [&](FileSystem& files) {
      return files.share(from, to, count, (to.block + count) * kBlockSize, now);
    };
    if (on_both(call) == 0) put(target, to.block * kBlockSize, bytes);
  }

  void take() {
    const Sight sight = look(one.files(), kRootInode);
    model.snapshots[on_both([&](FileSystem& files) {
      return files.take_snapshot({kRootInode}, {kByCommand}, now);
    })] = sight;
  }

  void drop() {
    const SnapshotNumber number = any_of(model.snapshots).first;
    on_both([&](FileSystem& files) { return files.set_keepers(number, {}, now), 0; });
    model.snapshots.erase(number);
  }

  // Returns whether there was anything to do.
  bool tidy() {
    if (!one.files().history().unsorted.empty() && (model.doomed.empty() || random() % 2)) {
      const int64_t unseen = on_both([](FileSystem& files) {
        const Inode version = files.sort_version().value_or(0);
        if (version != 0) files.hold(version);
        return version;
      });
      if (unseen > 0) model.doomed.insert(unseen);
    } else if (!model.doomed.empty()) {
      const Inode doomed = any_of(model.doomed);
      const uint64_t part = random() % 2 * (1 + random() % 12) * kBlockSize;
      on_both([&](FileSystem& files) {
        return part == 0 ? files.release(doomed), 0 : files.punch_hole(doomed, 0, part, {});
      });
      if (part == 0) model.doomed.erase(doomed);
    } else {
      return false;
    }
    return true;
  }

  void change(int steps) {
    for (; steps > 0; --steps) {
      now = Duration(random() >> 4);
      const uint64_t kind = random() % 100;
      if (kind < 30)
        change_names();
      else if (kind < 60)
        change_content();
      else if (kind < 70)
        share();
      else if (kind < 95)
        tidy();
      else if (random() % 8 >= model.snapshots.size())
        take();
      else
        drop();
      if (random() % 50 == 0) other.commit();
    }
  }

  void check(FileSystem& files) {
    std::map<Inode, uint64_t> blocks;
    for (const Name& each : all_from(kRootInode)) {
      const FileSystem::Xattrs xattrs = files.xattrs(each.inode);
      blocks[each.inode] = files.attributes(each.inode).blocks + overhead_of(files, each.inode) +
                           (xattrs.empty() ? 0 : blocks_for(encode(xattrs).size()));
      if (!S_ISREG(files.mode_of(each.inode))) continue;
      EXPECT_TRUE(content_of(files, each.inode) == model.contents[each.inode]);
    }
    Amount used{.files = blocks.size()};
    for (const auto& [inode, count] : blocks) used.blocks += count;
    EXPECT_EQ(files.quotas().folders.at(kRootInode).quota.used, used);
    for (const auto& [number, sight] : model.snapshots) {
      Sight found = look(files, kRootInode | tag_for(number));
      EXPECT_EQ(found.size(), sight.size()) << number;
      for (const auto& [path, seen] : sight) {
        EXPECT_EQ(found[path].attributes, seen.attributes) << number << path;
        EXPECT_EQ(found[path].xattrs, seen.xattrs) << number << path;
        EXPECT_EQ(found[path].content, seen.content) << number << path;
      }
    }
  }

  void lose_power_after(int steps) {
    EXPECT_EQ(one.commit(), other.commit());
    const Model committed = model;
    const auto others = other.disk->clone();
    change(steps);
    model = committed;
    for (Machine* machine : {&one, &other}) machine->volume.reset();
    one.disk->lose_power(random);
    other.disk = others;
    for (Machine* machine : {&one, &other}) {
      machine->open();
      for (const Inode doomed : model.doomed) machine->files().hold(doomed);
    }
  }

  void remove_everything() {
    const std::vector<Name> all = all_from(kRootInode);
    for (size_t i = all.size(); --i > 0;)
      on_both([&](FileSystem& files) { return remove(files, all[i]); });
    while (!model.snapshots.empty()) {
      check(one.files());
      drop();
      while (tidy()) {
      }
    }
    while (tidy()) {
    }
  }

  Machine one;
  Machine other;
  std::mt19937_64 random;
  Model model;
  FileTime now;
  std::map<int64_t, int> results;
};

// UNDERSTUDY_SEEDS asks for more.
uint64_t seeds(uint64_t usual) {
  const char* wanted = std::getenv("UNDERSTUDY_SEEDS");
  return wanted != nullptr ? std::stoull(wanted) : usual;
}

TEST(Snapshots, StayAsTakenThroughPowerLossesTransfersAndAFullVolumeAndLeaveNothingBehind) {
  std::map<int64_t, int> results;
  for (uint64_t seed = 1; seed <= seeds(8) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    const Usage empty = trial.one.files().usage();
    const auto copy = std::make_shared<SimulatedDisk>();
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      trial.change(150);
      trial.check(trial.one.files());
      trial.lose_power_after(30);
      transfer(trial.one.disk, copy);
      verify(copy);
      Volume copied(copy);
      EXPECT_EQ(copied.files().usage().bytes, trial.one.files().usage().bytes);
      trial.check(copied.files());
    }
    trial.on_both([](FileSystem& files) { return files.store_xattrs(kRootInode, {}, {}); });
    trial.remove_everything();
    EXPECT_EQ(trial.one.files().usage().bytes, empty.bytes);
    EXPECT_EQ(trial.one.files().usage().inodes, empty.inodes);
    EXPECT_EQ(trial.one.files().history().blocks, 0);
    for (const auto& [result, count] : trial.results) results[result] += count;
  }
  EXPECT_GT(results[-ENOSPC], 50);
  EXPECT_GT(results[-EDQUOT], 20);
}

TEST(Snapshots, StayAsTakenWhileAFolderGrowsAndShrinks) {
  for (uint64_t seed = 1; seed <= seeds(4) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(12 * seed + 1);
    for (int round = 0; round < 40; ++round) {
      const bool grows = trial.random() % 2;
      for (uint64_t number = trial.random() % (seed % 2 ? 200 : 900); number > 0; --number) {
        const std::string name = fmt::format("{:<250}", number);
        trial.on_both([&](FileSystem& files) -> int64_t {
          return grows ? files.create(kRootInode, name, {.mode = S_IFIFO}, {})
                       : files.unlink(kRootInode, name, {});
        });
      }
      trial.change(10);
      if (round % 4 == 3) trial.check(trial.one.files());
    }
    trial.remove_everything();
    EXPECT_EQ(trial.one.files().history().blocks, 0);
  }
}

TEST(Snapshots, FilesThatAreHeldStayAsTakenWhateverIsDropped) {
  for (uint64_t seed = 1; seed <= seeds(4) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    std::map<Inode, Sight> held;
    const auto release = [&](Inode file) {
      EXPECT_TRUE(look(trial.one.files(), file) == held.extract(file).mapped());
      trial.on_both([&](FileSystem& files) { return files.release(file), 0; });
    };
    for (int round = 0; round < 40; ++round) {
      trial.change(25);
      if (held.size() > 12) release(trial.any_of(held).first);
      if (trial.model.snapshots.empty()) continue;
      const Inode file =
          trial.any_file(kRootInode | tag_for(trial.any_of(trial.model.snapshots).first));
      if (file != 0 && held.emplace(file, look(trial.one.files(), file)).second)
        trial.on_both([&](FileSystem& files) { return files.hold(file), 0; });
    }
    trial.remove_everything();
    while (!held.empty()) {
      release(trial.any_of(held).first);
      while (trial.tidy()) {
      }
    }
    EXPECT_EQ(trial.one.files().history().blocks, 0);
    EXPECT_TRUE(trial.one.files().history().snapshots.empty());
  }
}

TEST(Snapshots, LostBlocksGiveTheSameErrorsOnEachReplicaAndNeverOtherBytes) {
  int errors = 0;
  for (uint64_t seed = 1; seed <= seeds(16) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.change(400);
    trial.one.commit();
    std::vector<BlockName> lost;
    const uint64_t blocks = trial.one.files().usage().bytes / kBlockSize;
    for (int i = 0; i < 8; ++i) {
      const auto name =
          trial.one.volume->store_of_files().tree().name_of(1 + trial.random() % blocks);
      if (name) lost.push_back(*name);
    }
    trial.other.commit();
    trial.on_both([&](FileSystem& files) { return files.set_lost(lost), 0; });
    const auto before = trial.model.snapshots;
    for (int round = 0; round < 4; ++round) {
      trial.change(50);
      for (const auto& [number, sight] : before) {
        if (!trial.model.snapshots.contains(number)) continue;
        for (const auto& [path, seen] : look(trial.other.files(), kRootInode | tag_for(number))) {
          EXPECT_TRUE(seen == sight.at(path));
        }
      }
    }
    for (const Trial::Name& each : trial.all_from(kRootInode)) {
      FileSystem& files = trial.one.files();
      if (!files.is_intact(each.inode, 0, 2 * kMiB) || !S_ISREG(files.mode_of(each.inode)))
        continue;
      EXPECT_TRUE(content_of(files, each.inode) == trial.model.contents[each.inode]);
    }
    EXPECT_EQ(trial.one.commit(), trial.other.commit());
    errors += trial.results[-EIO];
  }
  EXPECT_GT(errors, 0);
}

class Shared : public testing::Test {
 protected:
  Shared() {
    std::ranges::generate(content, std::minstd_rand());
    files().write(original, 0, content, {});
  }

  FileSystem& files() { return machine.files(); }
  Inode make(const std::string& name) {
    return files().create(kRootInode, name, {.mode = S_IFREG}, {});
  }
  Inode take() { return tag_for(files().take_snapshot({kRootInode}, {kByCommand}, {})); }
  Inode clone() {
    const Inode copy = make("copy");
    EXPECT_EQ(files().share({original}, {copy}, content.size() / kBlockSize, content.size(), {}),
              0);
    return copy;
  }

  Machine machine{1, 64 * kMiB};
  Bytes content = Bytes(8 * kMiB);
  Inode original = make("original");
};

TEST_F(Shared, TakesRoomOnlyForWhatChanges) {
  const uint64_t before = files().usage().bytes;
  const Inode copy = clone();
  for (uint64_t day = 0; day < 16; ++day) {
    take();
    files().write(day % 2 ? copy : original, day * 512 * kKiB, Bytes(256 * kKiB, day + 1), {});
  }
  EXPECT_NEAR(files().usage().bytes - before, 4 * kMiB, 0.4 * kMiB);
}

TEST_F(Shared, SnapshotsAreSaidToHoldOnlyWhatNoFileDoes) {
  clone();
  const Inode past = original | take();
  files().unlink(kRootInode, "copy", {});
  EXPECT_EQ(files().history().blocks, 1);  // The folder's names.
  files().unlink(kRootInode, "original", {});
  EXPECT_EQ(files().history().blocks * kBlockSize, kBlockSize + content.size());
  files().share({past}, {make("restored")}, kMiB / kBlockSize, kMiB, {});
  EXPECT_EQ(files().history().blocks * kBlockSize, kBlockSize + content.size() - kMiB);
}

// Otherwise an export settles for a checkpoint that lacks the snapshot.
TEST_F(Shared, TakingAndDroppingCountAsChanges) {
  const uint64_t before = files().changes();
  take();
  const uint64_t between = files().changes();
  files().set_keepers(0, {}, {});
  EXPECT_LT(before, between);
  EXPECT_LT(between, files().changes());
}

TEST_F(Shared, QuotasAndSchedulesCountAsChanges) {
  const auto counts = [&](const std::function<void()>& change) {
    const uint64_t before = files().changes();
    change();
    return files().changes() != before;
  };
  files().limit_folder(kRootInode, kUnlimited, "/");
  EXPECT_TRUE(counts([&] { files().limit_folder(kRootInode, {9000, 9000}, "/"); }));
  EXPECT_TRUE(counts([&] { files().limit_user(7, Amount{1, 1}); }));
  EXPECT_TRUE(counts([&] { files().limit_user(7, std::nullopt); }));
  EXPECT_TRUE(counts([&] { files().limit_each_user({1, 1}); }));
  EXPECT_TRUE(counts([&] { files().schedules_to_change()[60].keep = 2; }));
  EXPECT_FALSE(counts([&] { files().add_earmark(original, 1, 1, 0); }));
}

TEST_F(Shared, ADamagedBlockIsMendedOnceForAllItsUsers) {
  const Inode copy = clone();
  const Inode past = copy | take();
  files().unlink(kRootInode, "copy", {});
  const Inode second = clone();
  machine.commit();
  const auto peer = std::make_shared<SimulatedDisk>();
  transfer(machine.disk, peer);
  const Address address =
      machine.volume->store_of_files().tree().find({Pool::kBlocks, 7})->pointer.address;
  machine.volume.reset();
  machine.disk->content("files")[address * kBlockSize] ^= 1;
  Scrub scrub(machine.disk);
  while (!scrub.advance(1000, 1s)) {
  }
  const Lender lender = [&](ByteView request) { return Source(peer).answer(request); };
  EXPECT_EQ(scrub.mend({&lender, 1}).mended, 1);
  machine.open();
  for (const Inode user : {original, past, second})
    EXPECT_TRUE(content_of(files(), user) == content);
}

TEST_F(Shared, AFullVolumeRefusesAnOverwriteButNotAWriteToWhatWasAllocated) {
  files().allocate(original, content.size(), kMiB, false, {});
  std::ignore = files().set_xattr(original, "user.x", Bytes(1), 0, {});
  const Inode past = original | take();
  files().set_limit(files().usage().bytes);
  EXPECT_EQ(files().write(original, 0, Bytes(1), {}), -ENOSPC);
  EXPECT_EQ(files().punch_hole(original, 1, 1, {}), -ENOSPC);
  EXPECT_EQ(files().truncate(original, 1, {}), -ENOSPC);
  EXPECT_EQ(files().set_xattr(original, "user.x", Bytes(1, 1), 0, {}), -ENOSPC);
  EXPECT_EQ(files().write(original, content.size(), Bytes(kMiB, 1), {}), kMiB);
  EXPECT_EQ(files().unlink(kRootInode, "original", {}), 0);
  content.resize(content.size() + kMiB);
  EXPECT_TRUE(content_of(files(), past) == content);
}

TEST_F(Shared, AFrozenFileStaysAsItWasAndKeepsNothingElse) {
  const Inode other = make("other");
  files().write(other, 0, content, {});
  const Inode past = original | take();
  files().write(other, 0, content, {});
  const Inode frozen = files().freeze(original, {});
  files().hold(frozen);
  files().set_limit(files().usage().bytes);
  EXPECT_EQ(files().write(other, 0, content, {}), content.size());
  files().truncate(original, 0, {});
  EXPECT_TRUE(content_of(files(), frozen) == content);
  files().release(frozen);
  EXPECT_EQ(files().sort_version(), std::nullopt);
  EXPECT_TRUE(content_of(files(), past) == content);
}

TEST_F(Shared, ADroppedSnapshotLastsWhileItIsHeldAndKeepsItsTagFromLaterOnes) {
  const Inode past = original | take();
  files().hold(past);
  files().set_keepers(0, {}, {});
  files().unlink(kRootInode, "original", {});
  for (int i = 0; i < 33'000; ++i) {
    ASSERT_NE(take(), tag_of(past));
    files().set_keepers(files().history().next - 1, {}, {});
  }
  EXPECT_TRUE(names_in(files(), kRootInode | kListTag).empty());
  EXPECT_TRUE(content_of(files(), past) == content);
  files().release(past);
  EXPECT_FALSE(files().exists(past));
}

}  // namespace
}  // namespace understudy::volume
