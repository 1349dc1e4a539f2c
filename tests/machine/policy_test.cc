#include <gmock/gmock.h>

#include "machine/repair.h"
#include "machine/spread.h"
#include "tests/machine/layout.h"

namespace understudy::machine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::vector<size_t> numbers_of(const Machines& machines) {
  std::vector<size_t> numbers;
  for (const config::Machine* machine : machines) numbers.push_back(number_at(machine->address));
  return numbers;
}

TEST(Candidates, AreOfTheSeatsOwnZone) {
  const config::Config config = fleet_of(12, 4);
  EXPECT_THAT(numbers_of(candidates_for(config, need_on({0, 1, 2}, 1))),
              UnorderedElementsAre(1, 5, 9));
}

TEST(Candidates, AreOfAnyFreeZoneIfTheSeatsOwnIsUnknownOrTaken) {
  const config::Config config = fleet_of(8, 4);
  for (const size_t old : {99, 4}) {
    EXPECT_THAT(numbers_of(candidates_for(config, need_on({0, old, 2}, 1))),
                UnorderedElementsAre(1, 3, 5, 7));
  }
}

TEST(Candidates, AreAllButTheStayersWithoutZones) {
  const config::Config config = fleet_of(5, 0);
  EXPECT_THAT(numbers_of(candidates_for(config, need_on({0, 1, 2}, 1))),
              UnorderedElementsAre(1, 3, 4));
}

TEST(Capacity, AnOrderWaitsOnlyForRoom) {
  Need need{.bytes = 100, .memory = 100, .memory_limit = 50};
  const Capacity busy{.receives_a_copy = true, .room = 100, .free_memory = 100};
  EXPECT_EQ(why_not_taken(busy, need, 1min), "");
  EXPECT_THAT(why_not_taken({.room = 99, .free_memory = 100}, need, 1min), HasSubstr("room"));
  EXPECT_THAT(why_not_taken({.room = 100, .free_memory = 99}, need, 1min), HasSubstr("memory"));
  EXPECT_THAT(why_not_taken({.room = 100, .free_memory = 100, .spare_disk = 199}, need, 1min),
              HasSubstr("can spare"));
  EXPECT_THAT(why_not_taken({.is_drained = true}, need, 1min), HasSubstr("drained"));
  const Capacity crowded{.room = 100, .free_memory = 100, .leeway = {99, "other"}};
  EXPECT_THAT(why_not_taken(crowded, need, 1min), HasSubstr("other no room"));
  need.is_repair = true;
  EXPECT_EQ(why_not_taken(crowded, need, 0s), "");
  EXPECT_THAT(why_not_taken(busy, need, 1min), HasSubstr("lately"));
  EXPECT_THAT(why_not_taken(busy, need, 0s), HasSubstr("another copy"));
}

TEST(Capacity, AMachineMayNotLowerTheLimitToNearWhatTheServerUses) {
  const auto takes = [](uint64_t free, uint64_t used, uint64_t limit) {
    const Need need{.memory = used * kMiB, .memory_limit = limit * kMiB};
    return why_not_taken({.free_memory = free * kMiB}, need, 1min).empty();
  };
  EXPECT_FALSE(takes(512, 350, 1024));
  EXPECT_FALSE(takes(800, 350, 1024));
  EXPECT_TRUE(takes(900, 350, 1024));
  EXPECT_TRUE(takes(2040, 1000, 1024));  // One like the others, however full they are.
}

TEST(Displaced, AFolderStaysUntilItsOwnGroupHasThreeOthers) {
  const fleet::Assignment own{.slot = 2, .seats = need_on({0, 1, 2}, 2).seats};
  Sight whole{.is_serving = true, .whereabouts = need_on({0, 1, 5}, 2).seats};
  whole.whereabouts.moves = {0, 0, 1};
  whole.seats.fill({.has_files = true});
  const auto is_displaced_if = [&](const auto& change) {
    Sight sight = whole;
    change(sight);
    return is_displaced(own, sight, 1min);
  };
  EXPECT_TRUE(is_displaced(own, whole, 1min));
  EXPECT_FALSE(is_displaced_if([](Sight& sight) { sight.is_serving = false; }));
  EXPECT_FALSE(is_displaced_if([](Sight& sight) { sight.whereabouts.group = 2; }));
  EXPECT_FALSE(
      is_displaced_if([](Sight& sight) { sight.whereabouts.addresses[2] = address_of(2); }));
  EXPECT_FALSE(is_displaced_if([](Sight& sight) { sight.seats[2].has_files = false; }));
  EXPECT_FALSE(is_displaced_if([](Sight& sight) { sight.seats[1] = {.missing = 1h}; }));
  EXPECT_TRUE(is_displaced_if([](Sight& sight) { sight.seats[2] = {.missing = 1h}; }));
  EXPECT_FALSE(
      is_displaced_if([](Sight& sight) { sight.seats[2] = {.missing = 1h, .settled = false}; }));

  // Unless another is lost, whose place this machine could take.
  Sight short_of_one = whole;
  short_of_one.seats[1] = {.missing = 1h};
  EXPECT_TRUE(is_displaced(own, short_of_one, 1min, true));
  EXPECT_FALSE(is_displaced(own, short_of_one, 2h, true));

  fleet::Assignment waiting = own;
  waiting.seats.moves = {0, 0, 2};
  EXPECT_FALSE(is_displaced(waiting, whole, 1min));
}

// The seat of m2 is lost. m5 is the emptier of the two machines that could take it.
class RepairTest : public testing::Test, public Surroundings {
 protected:
  RepairTest() { primary.seats[2].missing = backup.seats[2].missing = 1min; }

  void turn() { repair.turn(config, group, 0, primary, *this, now); }

  std::optional<Sight> look(Slot slot, Endpoint address) override {
    return slot == 1 || !silent.contains(number_at(address)) ? std::optional(backup) : std::nullopt;
  }
  std::vector<std::optional<Offer>> ask_for_offers(const Machines& machines, const Need&) override {
    std::vector<std::optional<Offer>> offers;
    for (const size_t number : numbers_of(machines)) {
      offers.push_back(number == 2 ? std::nullopt
                                   : std::optional(Offer{"", address_of(number), number}));
    }
    return offers;
  }
  std::string take(const config::Machine& machine, const Need&, Endpoint) override {
    acts.push_back("take " + machine.name);
    return busy.contains(machine.name) ? "it is busy" : "";
  }
  void release(const config::Machine& machine, const Need&) override {
    acts.push_back("release " + machine.name);
  }
  std::string replace(const Need&, Slot, Endpoint address) override {
    acts.push_back(fmt::format("seat m{}", number_at(address)));
    return "";
  }

  const config::Config config = fleet_of(9, 3);
  const config::Group group{.name = "share", .replace_after = 1min};
  Sight primary{
      .is_serving = true, .reaches_a_gateway = true, .whereabouts = need_on({0, 1, 2}, 2).seats};
  Sight backup{.slot = 1};
  std::set<size_t> silent;
  std::set<std::string> busy;
  std::vector<std::string> acts;
  Instant now;
  Repair repair;
};

TEST_F(RepairTest, TheEmptiestThatIsFreeGetsTheSeat) {
  busy = {"m5"};
  turn();
  EXPECT_THAT(acts, ElementsAre("take m5", "take m8", "seat m8"));
}

TEST_F(RepairTest, NothingMovesOnOneReplicasWordOrWithoutAPrimaryOrAGateway) {
  const auto is_idle_with = [&](auto& value, auto other) {
    const auto before = std::exchange(value, other);
    turn();
    value = before;
    return acts.empty();
  };
  EXPECT_TRUE(is_idle_with(backup.seats[2].missing, 59s));
  EXPECT_TRUE(is_idle_with(primary.seats[2].missing, 59s));
  EXPECT_TRUE(is_idle_with(backup.seats[2].drained, true));
  EXPECT_TRUE(is_idle_with(primary.is_serving, false));
  EXPECT_TRUE(is_idle_with(primary.reaches_a_gateway, false));
  EXPECT_THAT(repair.obstacle(), HasSubstr("gateway"));
  EXPECT_FALSE(is_idle_with(now, now));
}

TEST_F(RepairTest, AHolderThatReturnsWhileItsSuccessorStartsIsKept) {
  silent = {5};
  turn();
  silent.clear();
  primary.seats[2].missing = 0s;
  turn();
  EXPECT_THAT(acts, ElementsAre("take m5", "release m5"));
  EXPECT_THAT(repair.obstacle(), IsEmpty());
}

TEST_F(RepairTest, AMachineWhoseReplicaNeverStartsIsPassedOver) {
  silent = {5};
  turn();
  now += kNewcomerPatience + 1s;
  turn();
  EXPECT_THAT(acts, ElementsAre("take m5", "release m5", "take m8", "seat m8"));
}

TEST_F(RepairTest, OnlyItsOwnMachineFillsADrainedSeatAgain) {
  primary.whereabouts.addresses[2] = address_of(5);
  primary.seats[2].drained = backup.seats[2].drained = true;
  turn();
  EXPECT_THAT(acts, ElementsAre("take m5"));
}

TEST(Balance, EvensEachZoneOutInTheFewestMoves) {
  const config::Config config = fleet_of(12, 3);
  std::vector<Need> groups;
  groups.reserve(9);
  for (int i = 0; i < 9; ++i) groups.push_back(need_on({0, 1, 2}, 0, fmt::format("share{}", i)));
  Spread spread(config);
  // m11 is retired, and m10 has no room.
  for (size_t i = 0; i < 11; ++i) spread.add(config.machines[i], i < 3 ? groups.size() : 0, 0);
  size_t moves = 0;
  for (; const auto move =
             spread.next_move(groups, [](const auto& each) { return each.to->name != "m10"; });
       ++moves) {
    Endpoint& seat = groups[move->group].seats.addresses.at(move->slot);
    spread.count_move(config.machine_at(std::exchange(seat, move->to->address).address), *move->to);
  }
  std::vector<int> counts(config.machines.size());
  for (const Need& group : groups) {
    for (const Endpoint seat : group.seats.addresses) ++counts[number_at(seat)];
  }
  EXPECT_THAT(counts, ElementsAre(3, 3, 3, 2, 3, 3, 2, 3, 3, 2, 0, 0));
  EXPECT_EQ(moves, 18);
}

}  // namespace
}  // namespace understudy::machine
