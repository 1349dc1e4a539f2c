// A far copy's rounds stay whole through later rounds, promotions and power losses.
#include "volume/rounds.h"

#include <gmock/gmock.h>

#include "tests/volume/support.h"
#include "volume/far_copy.h"
#include "volume/handle_key.h"
#include "volume/program.h"
#include "volume/scrub.h"
#include "volume/transfer_protocol.h"

namespace understudy::volume {
namespace {

using testing::ElementsAre;

// What the source held at each round, by that round's time.
using Moments = std::map<Duration, Model>;

Lender lender_of(const Folder& disk) {
  return [disk](ByteView request) {
    Source source(disk);
    source.give_only_files();
    return source.answer(request);
  };
}

Round take_round(FarCopy& copy, const Folder& from, Duration time,
                 OnDamage on_loss = OnDamage::kThrow) {
  Source source(from);
  source.give_only_files();
  Sink& sink = copy.begin_transfer(lender_of(from), on_loss, 1h);
  sink.risk_at_most(16 * kBlockSize);
  while (!sink.done()) sink.receive(source.answer(sink.next_request().value()));
  return copy.add_round(time, 7);
}

void take_round(const Folder& folder, const Replica& replica, Duration time) {
  FarCopy copy(folder);
  take_round(copy, replica.disk, time);
}

void check_all(FarCopy& copy, const Folder& peer) {
  while (!copy.check(40, lender_of(peer), 2h)) {
  }
}

void go_back_to(const Folder& folder, const Round& round, ByteView program) {
  Rounds rounds(folder);
  rounds.start_from(round);
  rounds.found(program, 1, {'n'});
}

void expect_whole(const Folder& copy, const Moments& moments) {
  const Rounds rounds(copy);
  for (const Round& round : rounds.all()) {
    SCOPED_TRACE(round.number);
    verify(rounds.view_of(round));
    moments.at(round.time).expect_equal(CommittedFiles(rounds.view_of(round)).files());
  }
}

struct Mirrored {
  explicit Mirrored(uint64_t seed, int rounds) : source(seed) {
    while (std::ssize(moments) < rounds) take_round(copy, source, advance());
  }

  Duration advance() {
    source.advance(60);
    return moments.emplace(moments.size() * 1min, source.model).first->first;
  }

  Replica source;
  std::shared_ptr<SimulatedDisk> copy = std::make_shared<SimulatedDisk>();
  Moments moments;
};

TEST(Rounds, EachKeptOneStaysWholeWhileOthersComeAndGo) {
  for (uint64_t seed = 1; seed <= 5 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    Mirrored site(seed, 4);
    for (int round = 0; round < 12; ++round) {
      Rounds rounds(site.copy);
      rounds.drop(rounds.all().at(random() % 3));
      take_round(site.copy, site.source, site.advance());
    }
    EXPECT_EQ(Rounds(site.copy).all().size(), 4);
    expect_whole(site.copy, site.moments);
  }
}

TEST(Rounds, TheBlocksOfThoseThatAreDroppedAreUsedAgain) {
  Replica source(1);
  const Inode file = add_random_file(source, 2 * kMiB);
  const Folder copy = std::make_shared<SimulatedDisk>();
  for (uint8_t round = 1; round < 20; ++round) {
    source.volume->files().write(file, 0, Bytes(2 * kMiB, round), {});
    source.advance(0);
    take_round(copy, source, round * 1min);
    Rounds rounds(copy);
    for (const Round& surplus : surplus_among(rounds.all(), {{{1min, 2}}})) rounds.drop(surplus);
  }
  EXPECT_LT(copy->open("files", Access::kRead)->size(), 9 * kMiB);
}

TEST(Rounds, OneCommitsWholeOrNotAtAllWhereverPowerIsLost) {
  std::mt19937_64 random(1);
  Mirrored site(2, 3);
  const Duration time = site.advance();
  uint64_t steps = 0;
  for (bool finished = false; !finished && !HasFailure(); ++steps) {
    SCOPED_TRACE(steps);
    const auto disk = site.copy->clone();
    disk->fail_after(steps);
    try {
      Rounds rounds(disk);
      rounds.drop(rounds.all().front());
      take_round(disk, site.source, time);
      finished = true;
    } catch (const SystemError&) {
    }
    disk->lose_power(random);
    EXPECT_GE(Rounds(disk).all().back().number, finished ? 4 : 3);
    expect_whole(disk, site.moments);
    take_round(disk, site.source, time);
    expect_whole(disk, site.moments);
  }
  EXPECT_GE(steps, 20);
}

TEST(Rounds, GoingBackToOneHarmsNoneWhereverPowerIsLost) {
  std::mt19937_64 random(1);
  Mirrored site(3, 3);
  const Round chosen = Rounds(site.copy).all().front();
  const Duration later = site.advance();
  const Bytes program(100 * kKiB, 'p');
  uint64_t steps = 0;
  for (bool finished = false; !finished && !HasFailure(); ++steps) {
    SCOPED_TRACE(steps);
    const auto disk = site.copy->clone();
    disk->fail_after(steps);
    try {
      go_back_to(disk, chosen, program);
      finished = true;
    } catch (const SystemError&) {
    }
    disk->lose_power(random);
    ASSERT_EQ(Rounds(disk).all().size(), 3);
    expect_whole(disk, site.moments);

    const auto mirrored_on = disk->clone();
    take_round(mirrored_on, site.source, later);
    expect_whole(mirrored_on, site.moments);

    if (!finished) go_back_to(disk, chosen, program);
    verify(disk);
    EXPECT_EQ(read_committed(disk)->note, Bytes{'n'});
    EXPECT_EQ(read_program(disk), program);
    EXPECT_GT(CommittedFiles(disk).files().usage().inodes, 1);
  }
  EXPECT_GT(steps, 5);
}

TEST(Rounds, GoingBackToOneEndsAllFileHandles) {
  Replica source(1);
  const HandleKey old{1, 2, 3};
  ASSERT_EQ(record_handle_key(source.volume->files(), old), 0);
  source.advance(0);
  const Folder copy = std::make_shared<SimulatedDisk>();
  take_round(copy, source, 1min);
  go_back_to(copy, Rounds(copy).all().front(), Bytes(1));
  EXPECT_NE(recorded_handle_key(CommittedFiles(copy).files()).value_or(old), old);
}

TEST(Rounds, GoingBackToOneNeedsNoHandleKey) {
  Replica source(1);
  ASSERT_EQ(record_handle_key(source.volume->files(), {1}), 0);
  source.advance(0);
  const auto copy = std::make_shared<SimulatedDisk>();
  take_round(copy, source, 1min);
  copy->content("files").at(text_of(copy->content("files")).find("understudy.handles")) ^= 1;
  go_back_to(copy, Rounds(copy).all().front(), Bytes(1));
  EXPECT_EQ(read_committed(copy)->note, Bytes{'n'});
  EXPECT_FALSE(recorded_handle_key(CommittedFiles(copy).files()));
}

TEST(Rounds, OneWhoseManifestIsDamagedCostsNoOther) {
  Mirrored site(4, 3);
  site.copy->replace("round.1", Bytes(8 * kKiB));
  take_round(site.copy, site.source, site.advance());
  EXPECT_EQ(Rounds(site.copy).all().size(), 3);
  expect_whole(site.copy, site.moments);
}

TEST(Rounds, AScrubOfAnEarlierOneReadsOnlyWhatItAloneHas) {
  Replica source(1);
  const Inode file = add_random_file(source, 4 * kMiB);
  const Folder copy = std::make_shared<SimulatedDisk>();
  take_round(copy, source, 1min);
  source.volume->files().write(file, 0, Bytes(50 * kBlockSize, 1), {});
  source.advance(0);
  take_round(copy, source, 2min);
  const Rounds rounds(copy);
  Scrub scrub(rounds.view_of(rounds.all().front()));
  scrub.pass_over(rounds.blocks_of(rounds.all().back()));
  EXPECT_TRUE(scrub.advance(10'000, 1h));
  EXPECT_THAT(scrub.blocks_read(), testing::AllOf(testing::Gt(50), testing::Lt(80)));
}

TEST(Rounds, ASourceOfFilesGivesNothingOfTheMemory) {
  const Replica replica(5, 100);
  const Pointer memory = require_manifest(replica.disk).checkpoint.roots[kAttachments];
  ASSERT_NE(memory.address, 0);
  const std::vector<Located> root{{kAttachments, {.height = kRootHeight}, memory}};
  Source source(replica.disk);
  source.give_only_files();
  const Bytes answer = source.answer(encode(Request(Ask{})));
  const auto offer = std::get<Offer>(decode_transfer<Answer>(answer));
  EXPECT_EQ(offer.checkpoint.roots[kAttachments].hash, 0);
  EXPECT_THROW(source.answer(encode(Request(Fetch{offer.identity, root}))), DecodeError);
  EXPECT_THROW(source.answer(encode(Request(Borrow{root}))), DecodeError);
  EXPECT_FALSE(source.offered());
  EXPECT_THAT(source.held(), ElementsAre(replica.model.index()));
}

// Fails one read, or from that read on all that are of the same file or block.
class FailingReads : public Disk {
 public:
  FailingReads(Folder sound, uint64_t nth, bool lasts)
      : sound_(std::move(sound)), left_(nth), lasts_(lasts) {}

  bool has_failed() const { return bad_.has_value(); }

  std::string name() const override { return sound_->name(); }
  std::unique_ptr<DiskFile> open(const std::string& file, Access access) override {
    return std::make_unique<File>(*this, file, sound_->open(file, access));
  }
  std::optional<Bytes> load(const std::string& file) override {
    std::optional<Bytes> content = sound_->load(file);
    if (content && fails(file, 0, 1)) std::ranges::fill(*content, 0);
    return content;
  }
  void replace(const std::string& file, ByteView content) override {
    sound_->replace(file, content);
    note_write(file, 0, 1);
  }
  void remove(const std::string& file) override { sound_->remove(file); }
  uint64_t reserve(uint64_t bytes) override { return bytes; }
  void sync_names() override {}
  void exclusively(const std::function<void()>& work) override { work(); }

 private:
  struct File : DiskFile {
    File(FailingReads& disk, std::string name, std::unique_ptr<DiskFile> sound)
        : disk(disk), name(std::move(name)), sound(std::move(sound)) {}

    size_t read(MutableBytes into, uint64_t offset) override {
      if (disk.fails(name, offset, into.size())) throw SystemError(EIO, "cannot read " + name);
      return sound->read(into, offset);
    }
    void write(ByteView bytes, uint64_t offset) override {
      sound->write(bytes, offset);
      disk.note_write(name, offset, bytes.size());
    }
    Cached read_cached(MutableBytes, uint64_t) override { return Cached::kUnknown; }
    void start_reading(uint64_t, uint64_t) override {}
    void write_back(uint64_t, uint64_t) override {}
    void sync() override {}
    void sync(uint64_t, uint64_t) override {}
    void drop_cache() override {}
    uint64_t size() override { return sound->size(); }
    uint64_t allocated() override { return sound->allocated(); }
    bool is_hole(uint64_t, uint64_t) override { return false; }
    bool punch_hole(uint64_t at, uint64_t length) override { return sound->punch_hole(at, length); }

    FailingReads& disk;
    std::string name;
    std::unique_ptr<DiskFile> sound;
  };

  bool is_bad(const std::string& file, uint64_t offset, uint64_t length) const {
    return bad_ && lasts_ && bad_->first == file && bad_->second - offset < length;
  }
  bool fails(const std::string& file, uint64_t offset, uint64_t length) {
    if (bad_ || left_-- > 0) return is_bad(file, offset, length);
    bad_.emplace(file, offset);
    return true;
  }
  void note_write(const std::string& file, uint64_t offset, uint64_t length) {
    if (is_bad(file, offset, length)) lasts_ = false;
  }

  Folder sound_;
  uint64_t left_;
  bool lasts_;
  std::optional<std::pair<std::string, uint64_t>> bad_;
};

// As the mirror does after an error.
void retrying(const std::function<void()>& work) {
  for (int attempt = 0;; ++attempt) {
    try {
      return work();
    } catch (const Error&) {
      if (attempt == 2) throw;
    }
  }
}

// Each round has a file of its own, and one that all share.
struct SmallSite {
  SmallSite() {
    write("shared", 0);
    for (uint8_t round = 1; round <= 3; ++round) {
      write("own", round);
      take_round(copy, source, round * 1min);
    }
    write("own", 4);
  }

  static Bytes content(uint8_t seed) {
    Bytes bytes(3 * kBlockSize);
    std::generate(bytes.begin(), bytes.end(), std::mt19937(seed));
    return bytes;
  }

  void write(const char* name, uint8_t seed) {
    FileSystem& files = source.volume->files();
    std::ignore = files.create(kRootInode, name, {.mode = S_IFREG | 0644}, {});
    files.write(files.lookup(kRootInode, name), 0, content(seed), {});
    source.advance(0);
  }

  static bool is_whole(const Rounds& rounds, const Round& round) try {
    verify(rounds.view_of(round));
    CommittedFiles committed(rounds.view_of(round));
    Bytes bytes(3 * kBlockSize);
    committed.files().read(committed.files().lookup(kRootInode, "own"), 0, bytes);
    EXPECT_EQ(bytes, content(round.time / 1min));
    return true;
  } catch (const Damaged&) {
    return false;
  }

  static std::vector<uint64_t> whole_rounds(const Folder& folder) {
    const Rounds rounds(folder);
    std::vector<uint64_t> numbers;
    for (const Round& round : rounds.all()) {
      if (is_whole(rounds, round)) numbers.push_back(round.number);
    }
    return numbers;
  }

  Replica source{1};
  std::shared_ptr<SimulatedDisk> copy = std::make_shared<SimulatedDisk>();
};

class EachRead : public testing::TestWithParam<bool> {};

TEST_P(EachRead, MayFailWithoutCostingARoundAndAllDamageIsNamed) {
  const SmallSite site;
  uint64_t nth = 0;
  for (bool has_failed = true; has_failed && !HasFailure(); ++nth) {
    SCOPED_TRACE(nth);
    const auto disk = site.copy->clone();
    const auto failing = std::make_shared<FailingReads>(disk, nth, GetParam());
    {
      FarCopy copy(failing);
      retrying([&] { take_round(copy, site.source.disk, 4min); });
      retrying([&] { check_all(copy, site.source.disk); });
      has_failed = failing->has_failed();
      retrying([&] { check_all(copy, site.source.disk); });  // It may have begun after the last.
    }
    ASSERT_THAT(SmallSite::whole_rounds(disk), ElementsAre(1, 2, 3, 4));
    if (!has_failed || !GetParam()) continue;
    const Rounds rounds(failing);
    EXPECT_EQ(rounds.all().size() + rounds.unreadable().size(), 4);
    for (const Round& round : rounds.all()) {
      EXPECT_EQ(SmallSite::is_whole(rounds, round),
                Findings::of(disk).damage_in(rounds, round).empty());
    }
  }
  EXPECT_GT(nth, 100);
}

INSTANTIATE_TEST_SUITE_P(OnceOrForGood, EachRead, testing::Bool());

std::vector<Located> blocks_in(const Folder& folder) {
  CheckpointReader reader(folder, Access::kRead);
  std::vector<Located> blocks;
  reader.walk(reader.root(kFiles), [&](const Located& block) {
    if (!is_stored_nowhere(block.pointer.address)) blocks.push_back(block);
    return true;
  });
  return blocks;
}

void flip(SimulatedDisk& disk, const Located& block) {
  disk.content("files").at(block.pointer.address * kBlockSize + 9) ^= 1;
}

TEST(Rounds, AnyBlockThatAReplicaStillHasIsMendedInEveryRound) {
  Mirrored site(6, 2);
  FileSystem& files = site.source.volume->files();
  take_round(site.copy, site.source, 1min);
  for (const Located& block : blocks_in(site.copy)) {
    if (block.place.height == 0 && block.place.block > 1) continue;
    SCOPED_TRACE(block.pointer.address);
    const auto disk = site.copy->clone();
    flip(*disk, block);
    FarCopy copy(disk);
    check_all(copy, site.source.disk);
    EXPECT_THAT(copy.findings().damaged, testing::IsEmpty());
    for (const Round& round : copy.rounds().all()) verify(copy.rounds().view_of(round));
  }
  EXPECT_GT(files.usage().inodes, 5);
}

TEST(Rounds, ABlockThatWasSkippedIsOnRecordUntilItTurnsUp) {
  for (const uint8_t height : {0, 1}) {
    SmallSite site;
    const auto bad = site.source.disk->clone();
    const Object own = site.source.volume->files().lookup(kRootInode, "own");
    for (const Located& block : blocks_in(bad)) {
      if (block.place == Place{own, 0, height}) flip(*bad, block);
    }
    {
      FarCopy copy(site.copy);
      EXPECT_THROW(take_round(copy, bad, 4min), Damaged);
      take_round(copy, bad, 4min, OnDamage::kSkip);
    }
    FarCopy copy(site.copy);
    const Round damaged = copy.rounds().all().back();
    const std::vector<Located> blocks = copy.findings().damage_in(copy.rounds(), damaged);
    EXPECT_THAT(paths_with(copy.rounds().view_of(damaged), blocks), ElementsAre("/own"));
    EXPECT_EQ(copy.surplus({}).size(), 2);  // The last whole one stays.
    take_round(copy, site.source.disk, 4min);
    const std::vector<uint64_t> whole = SmallSite::whole_rounds(site.copy);
    EXPECT_EQ(whole.size(), 5 - height);
    EXPECT_EQ(whole.back(), 5);
    EXPECT_EQ(Findings::of(site.copy).damaged.size(), height);
  }
}

TEST(Rounds, NoneIsHarmedByTheLossOfAnyOtherFile) {
  const SmallSite site;
  for (const char* file : {"manifest", "findings", "spare", "attachments"}) {
    const auto disk = site.copy->clone();
    disk->remove(file);
    take_round(disk, site.source, 4min);
    EXPECT_THAT(SmallSite::whole_rounds(disk), ElementsAre(1, 2, 3, 4)) << file;
  }
  site.copy->remove("files");
  take_round(site.copy, site.source, 4min);
  EXPECT_THAT(SmallSite::whole_rounds(site.copy), ElementsAre(4));
}

TEST(Rounds, ASinkKeepsThemThroughEachOfItsCommits) {
  SmallSite site;
  add_random_file(site.source, kMiB);
  site.copy->remove("manifest");
  {
    Sink sink(site.copy, Rounds(site.copy).blocks());
    sink.risk_at_most(kBlockSize);
    transfer(site.source.disk, sink);
  }
  EXPECT_THAT(SmallSite::whole_rounds(site.copy), ElementsAre(1, 2, 3));
}

TEST(Rounds, AFolderThatIsAdoptedKeepsNoBadBlock) {
  const SmallSite site;
  const auto disk = site.source.disk->clone();
  flip(*disk, blocks_in(disk).back());
  take_round(disk, site.source, 4min);
  EXPECT_THAT(SmallSite::whole_rounds(disk), ElementsAre(1));
}

TEST(Rounds, APromotionReadsWhatAnotherRoundHasInAnotherVersion) {
  const SmallSite site;
  const Rounds rounds(site.copy);
  const Round& latest = rounds.all().back();
  for (const Located& block : blocks_in(site.copy)) {
    if (block.place.height == 0 && block.place.block == 1) flip(*site.copy, block);
  }
  const auto paths = [&](const Findings& findings) {
    return paths_with(rounds.view_of(latest), findings.find_damage_in(rounds, latest));
  };
  EXPECT_THAT(paths(Findings::of(site.copy)), ElementsAre("/own"));
  EXPECT_THAT(paths(Findings()), ElementsAre("/own", "/shared"));
}

TEST(Rounds, NoneHasAHostsFileAndEachCountsItsOwnBlocks) {
  Replica source(1);
  FileSystem& files = source.volume->files();
  const Bytes secret(kBlockSize, 's');
  for (uint64_t number = 0; number < 600; ++number) {
    const Inode file = files.create_unnamed({.mode = S_IFREG}, {});
    files.hold(file);
    files.write(file, number % 3 * kMiB, secret, {});
    if (number % 100 == 0) files.allocate(file, 0, 8 * kBlockSize, false, {});
  }
  add_random_file(source, kMiB);
  const auto copy = std::make_shared<SimulatedDisk>();
  take_round(copy, source, 1min);
  EXPECT_EQ(text_of(copy->content("files")).find(std::string(64, 's')), std::string::npos);
  verify(copy);
  Volume promoted(copy);
  promoted.files().free_orphans();
  Volume restarted(source.disk->clone());
  restarted.files().free_orphans();
  EXPECT_EQ(promoted.files().usage().bytes, restarted.files().usage().bytes);
}

// The times of those that are left, in minutes, if each round is followed by a thinning.
std::vector<int64_t> kept_of(const std::vector<int64_t>& minutes, std::vector<Keeping> rules) {
  std::vector<Round> rounds;
  for (uint64_t number = 0; const int64_t minute : minutes) {
    rounds.push_back({++number, minute * 1min});
    for (const Round& surplus : surplus_among(rounds, rules)) std::erase(rounds, surplus);
  }
  std::vector<int64_t> left;
  left.reserve(rounds.size());
  for (const Round& round : rounds) left.push_back(round.time / 1min);
  return left;
}

TEST(Rounds, TheRulesKeepTheFirstOfEachPeriodAndTheLatest) {
  std::vector<int64_t> minutes(200);
  std::iota(minutes.begin(), minutes.end(), 5);
  EXPECT_THAT(kept_of(minutes, {{1min, 2}, {1h, 3}}), ElementsAre(60, 120, 180, 203, 204));
  EXPECT_THAT(kept_of(minutes, {{24h, 1}}), ElementsAre(5, 204));
}

TEST(Rounds, APauseOrAClockThatLeapsDropsOnlyOneForEachNewOne) {
  EXPECT_THAT(kept_of({0, 60, 120, 999'999, 180}, {{1h, 4}}), ElementsAre(60, 120, 999'999, 180));
}

}  // namespace
}  // namespace understudy::volume
