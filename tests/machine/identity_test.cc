// Old machines and disks may return at any time. Names and counters must then decide nothing.
#include <gmock/gmock.h>

#include <random>

#include "fleet/directory.h"
#include "fleet/draft.h"
#include "tests/machine/layout.h"

namespace understudy::machine {
namespace {

using fleet::Applied;
using fleet::Json;
using fleet::Whereabouts;

const std::string kText = R"(key_file = "key"
[[gateway]]
name = "g"
address = "10.0.0.9:7399"
[[machine]]
name = "m1"
address = "10.0.0.1:7400"
[[machine]]
name = "m2"
address = "10.0.0.2:7400"
[[machine]]
name = "m3"
address = "10.0.0.3:7400"
)";

Applied in_new_history(Applied file, uint64_t id) {
  Lineage fleet = file.fleet();
  fleet.begin({fleet.age() + 1, id});
  file.set_fleet(fleet);
  return file;
}

TEST(Edition, NumbersCompareOnlyWithinOneHistory) {
  const Applied older_release{9, kText};
  const Applied old = in_new_history({7, kText}, 11);
  const Applied unrelated = in_new_history({2, kText}, 22);
  const Applied successor = in_new_history(in_new_history({2, kText}, 11), 33);
  EXPECT_FALSE(old.edition().supersedes(unrelated.edition()));
  EXPECT_FALSE(unrelated.edition().supersedes(old.edition()));
  EXPECT_FALSE(older_release.edition().supersedes(unrelated.edition()));
  EXPECT_TRUE(successor.edition().supersedes(old.edition()));
  EXPECT_FALSE(old.edition().supersedes(successor.edition()));
  EXPECT_TRUE(in_new_history({8, kText}, 11).edition().supersedes(old.edition()));
}

TEST(Edition, TheIdsOutlastAnEarlierReleaseButNotItsFounding) {
  Applied file = in_new_history({5, kText}, 11);
  file.found("share", {5, 77});
  const Json said = file;
  ASSERT_EQ(said.size(), 3);  // It passes on `number`, `text` and `foundings`.
  EXPECT_EQ(said.get<Applied>().edition(), file.edition());
  EXPECT_EQ(said.get<Applied>().founding_of("share").group, 77);
  file.foundings["share"] = 6;
  EXPECT_EQ(file.founding_of("share"), (fleet::Founding{6, 0}));
}

// A fleet that restores one name again and again. Some restores fail and are taken back, some are
// on machines that are all new, and some are followed by `trust`. Every disk of it is kept.
class Restores : public testing::TestWithParam<int> {
 protected:
  struct Disk {
    fleet::Assignment record;
    Whereabouts account;
  };

  void apply() {
    ++file.number;
    files.push_back(file);
  }
  void leave_disks() {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      Disk& disk =
          disks.emplace_back(Disk{{.group = "share", .slot = slot, .seats = group}, group});
      disk.account.is_led = random() % 2 == 0;
    }
  }
  void move_seats() {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      group.moves.at(slot) += 1 + random() % 3;
      group.addresses.at(slot) = address_of(++machines);
    }
    leave_disks();
  }
  void restore(bool succeeds) {
    const auto [earlier, earlier_group] = std::pair(file.founding_of("share"), group);
    ++file.number;
    file.found("share", {file.number, random()});
    files.push_back(file);
    group = {.founding = file.number, .history = Lineage()};
    move_seats();
    if (succeeds) {
      group.group = file.founding_of("share").group;
      return leave_disks();
    }
    file.found("share", earlier);
    group = earlier_group;
    apply();
  }
  void begin_on_new_machines(bool a_gateway_remembers) {
    Applied first{0, kText};
    if (a_gateway_remembers) first.set_fleet(file.fleet());
    file = in_new_history(first, random());
    restore(true);
  }
  void trust() {
    group.history->begin({group.history->age() + 1, random()});
    group.moves = {};
    move_seats();
  }
  void step() {
    const uint64_t choice = random() % 7;
    if (choice < 2) restore(choice == 0);
    if (choice == 2) begin_on_new_machines(random() % 2 == 0);
    if (choice == 3) trust();
    if (choice == 4) move_seats();
    if (choice > 4) apply();
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  Applied file{0, kText};
  Whereabouts group;
  size_t machines = 0;
  std::vector<Applied> files;
  std::vector<Disk> disks;
};

TEST_P(Restores, OneGroupHasTheNameAndNoOnlyCopyIsDeletedWhateverReturns) {
  begin_on_new_machines(false);
  for (int count = 0; count < 25; ++count) {
    step();
    fleet::Directory directory("/own.toml", file);
    std::ranges::shuffle(disks, random);
    for (const Disk& disk : disks) directory.learn("share", Json(disk.account));
    for (const Applied& old : files) ASSERT_FALSE(directory.adopt(old));
    const Whereabouts found = directory.whereabouts_of("share");
    ASSERT_EQ(found.group, group.group);
    ASSERT_EQ(found.addresses, group.addresses);

    for (const Disk& disk : disks) {
      const bool is_of_group = disk.account.group == group.group;
      ASSERT_EQ(is_contained_in({.whereabouts = disk.account}, {.whereabouts = group}),
                is_of_group && disk.account.history == group.history);
      // An empty replica may run, but can join no other.
      const bool runs = !disk.record.is_superseded_in(file);
      if (runs) {
        ASSERT_EQ(disk.record.group_id(file), group.group);
      }
      ASSERT_TRUE(runs || !is_of_group);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Restores, testing::Range(0, 100));

TEST(Draft, NamesTheTextFromWhichItBeganAndLosesThatLine) {
  for (const std::string& applied : {kText, "# First.\n" + kText}) {
    const fleet::Draft draft(fleet::Draft::of(applied));
    EXPECT_EQ(draft.text, applied);
    EXPECT_FALSE(draft.began_from_another_than(applied));
    EXPECT_TRUE(draft.began_from_another_than(applied + "\n"));
  }
  EXPECT_EQ(fleet::Draft("a = 1\n" + fleet::Draft::of("b = 2")).text, "a = 1\nb = 2");
  EXPECT_EQ(fleet::Draft("a = 1\n# understudy edition x").text, "a = 1\n");
  EXPECT_FALSE(fleet::Draft(kText).began_from_another_than("anything"));
  EXPECT_EQ(fleet::Draft("nonsense").text, "nonsense");
}

}  // namespace
}  // namespace understudy::machine
