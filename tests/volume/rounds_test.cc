// A far copy's rounds stay whole through later rounds, promotions and power losses.
#include "volume/rounds.h"

#include <gmock/gmock.h>

#include "tests/volume/support.h"
#include "volume/program.h"
#include "volume/scrub.h"
#include "volume/transfer_protocol.h"

namespace understudy::volume {
namespace {

using testing::ElementsAre;

// What the source held at each round, by that round's time.
using Moments = std::map<Duration, Model>;

void take_round(const Folder& copy, const Replica& replica, Duration time) {
  Rounds rounds(copy);
  {
    Source source(replica.disk);
    source.give_only_files();
    Sink sink(copy);
    sink.leave_alone(rounds.blocks());
    while (!sink.done()) sink.receive(source.answer(sink.next_request().value()));
  }
  rounds.add(time, 7);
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
      Rounds(disk).go_back_to(chosen, program, 1, {'n'});
      finished = true;
    } catch (const SystemError&) {
    }
    disk->lose_power(random);
    ASSERT_EQ(Rounds(disk).all().size(), 3);
    expect_whole(disk, site.moments);

    const auto mirrored_on = disk->clone();
    take_round(mirrored_on, site.source, later);
    expect_whole(mirrored_on, site.moments);

    if (!finished) Rounds(disk).go_back_to(chosen, program, 1, {'n'});
    verify(disk);
    EXPECT_EQ(read_committed(disk)->note, Bytes{'n'});
    EXPECT_EQ(read_program(disk), program);
    EXPECT_GT(CommittedFiles(disk).files().usage().inodes, 1);
  }
  EXPECT_GT(steps, 5);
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
