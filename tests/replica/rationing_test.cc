#include "replica/policy/rationing.h"

#include <gmock/gmock.h>

#include <random>

#include "base/temporary_folder.h"
#include "runtime/channel/memory_steps.h"

namespace understudy::replica {
namespace {

using runtime::HostLimits;

constexpr HostResources kMachine{.memory = 16 * kGiB,
                                 .free_memory = 16 * kGiB,
                                 .tasks = 100'000,
                                 .free_tasks = 100'000,
                                 .mappings = 1'048'576,
                                 .descriptors = 1'048'576};

HostRoom with_free_memory(uint64_t bytes, const runtime::ServerUse& use = {}) {
  HostResources host = kMachine;
  host.free_memory = bytes;
  return HostRoom::of(host, use);
}

const HostRoom kRoomy = HostRoom::of(kMachine, {});

std::optional<HostLimits> logged(Rationing& rationing, const HostRooms& rooms) {
  std::vector<runtime::Control> controls;
  rationing.add_controls(rooms, {}, 1, controls);
  return controls.empty() ? std::nullopt : std::optional(std::get<HostLimits>(controls.front()));
}

TEST(Rationing, OneMachinesSettingsBindTheServer) {
  HostResources small = kMachine;
  small.memory = 2 * kGiB;
  small.tasks = 1156;
  small.mappings = 65530;
  small.descriptors = 8192;
  small.may_swap = true;
  const HostRoom room = HostRoom::of(small, {});
  Rationing rationing;
  EXPECT_EQ(logged(rationing, {kRoomy, room, kRoomy}),
            (HostLimits{57338, 300, 4096, kGiB, kGiB, true}));
  EXPECT_EQ(room.shortfalls({kRoomy}).size(), 3U);
  EXPECT_THAT(kRoomy.shortfalls({room, kRoomy}), testing::IsEmpty());
  EXPECT_EQ(logged(rationing, {kRoomy, kRoomy, kRoomy}), kRoomy.most);
}

TEST(Rationing, OtherProgramsCountOnlyOnTwoMachinesAndNoiseNotAtAll) {
  Rationing rationing;
  const HostRoom crowded = with_free_memory(kGiB);
  EXPECT_EQ(logged(rationing, {crowded, kRoomy, kRoomy})->memory, 8 * kGiB);
  EXPECT_EQ(logged(rationing, {crowded, crowded, kRoomy})->memory, kGiB / 2);
  EXPECT_FALSE(logged(rationing, {crowded, with_free_memory(kGiB + kMiB), kRoomy}));
}

runtime::ServerUse after(Index entry, uint64_t used, const HostLimits& limits = kRoomy.most) {
  return {.entry = entry, .memory = {.used = used}, .largest_process = 7, .limits = limits};
}

// What the next entry gets of that kind.
template <class Kind>
std::optional<Kind> next(Rationing& rationing, const HostRooms& rooms,
                         const runtime::ServerUse& use) {
  runtime::Entry entry;
  rationing.add_controls(rooms, use, use.entry + 1, entry.controls);
  return entry.find<Kind>() ? std::optional(*entry.find<Kind>()) : std::nullopt;
}

TEST(Rationing, TheLimitsInForceStandForAMachineThatHasNotBeenHeard) {
  const HostLimits small{20000, 300, 4096, kGiB / 4, kGiB, true};
  const HostRooms two{kRoomy, kRoomy, std::nullopt};
  Rationing rationing;
  std::vector<runtime::Control> controls;
  rationing.add_controls(two, after(3, kMiB), 10, controls);  // It is still replaying.
  EXPECT_THAT(controls, testing::IsEmpty());
  EXPECT_EQ(next<HostLimits>(rationing, two, after(10, kMiB, small)),
            (HostLimits{20000, 300, 4096, kGiB, kGiB, true}));
  EXPECT_EQ(next<HostLimits>(rationing, {kRoomy, kRoomy, kRoomy}, after(11, kMiB, small)),
            kRoomy.most);
}

TEST(Rationing, TheLargestCopyIsLoggedButNotWhatHasSinceBeenFreed) {
  Rationing rationing;
  const auto logged_beside = [&](const runtime::ServerUse& own, const runtime::ServerUse& peer) {
    const HostRooms rooms{HostRoom::of(kMachine, own), HostRoom::of(kMachine, peer), kRoomy};
    return next<runtime::MeasuredMemory>(rationing, rooms, own).value().used / kGiB;
  };
  EXPECT_EQ(logged_beside(after(10, 2 * kGiB), after(9, 7 * kGiB)), 2U);
  EXPECT_EQ(logged_beside(after(20, 3 * kGiB), after(20, 8 * kGiB)), 8U);
  EXPECT_EQ(logged_beside(after(30, 1 * kGiB), after(20, 8 * kGiB)), 6U);
  EXPECT_EQ(logged_beside(after(40, 1 * kGiB), after(40, 1 * kGiB)), 1U);
}

TEST(Rationing, ANewPrimaryKillsOnlyForGrowthThatItHasSeen) {
  Rationing rationing;
  const auto kills = [&](const runtime::ServerUse& use) {
    const HostRoom full = with_free_memory(kGiB / 2, use);
    next<HostLimits>(rationing, {full, full, full}, use);
    return rationing.choose_victim({full, full, full}, use).has_value();
  };
  EXPECT_FALSE(kills(after(10, 14 * kGiB)));
  EXPECT_FALSE(kills(after(20, 14 * kGiB + kMiB)));
  EXPECT_TRUE(kills(after(30, 14 * kGiB + 200 * kMiB)));
}

// A server grows in small steps until it is refused, while neighbours come and go, and
// primaries change.
TEST(Rationing, UnderRandomLimitsAndNeighboursAServerThatHeedsRefusalsIsNeverKilled) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::array<HostResources, kReplicas> hosts{kMachine, kMachine, kMachine};
    const uint64_t size = 256 * kMiB << random() % 9;
    for (HostResources& host : hosts) host.memory = size + random() % size;
    const uint64_t memory_limit = random() % 2 == 0 ? 0 : random() % (3 * size);
    std::array<uint64_t, kReplicas> neighbours{};
    Rationing rationing;
    runtime::ServerUse use = after(1, 0, {});
    uint64_t measured = 0;
    for (; use.entry < 400; ++use.entry) {
      HostRooms rooms;
      for (Slot slot = 0; slot < kReplicas; ++slot) {
        const uint64_t spare = hosts[slot].memory - use.memory.used;
        if (random() % 50 == 0) neighbours[slot] = random() % 2 == 0 ? 0 : random() % spare;
        hosts[slot].free_memory = spare - std::min(spare, neighbours[slot]);
        rooms[slot] = HostRoom::of(hosts[slot], use);
      }
      if (random() % 100 == 0) rationing = {};
      runtime::Entry entry;
      rationing.add_controls(rooms, use, use.entry + 1, entry.controls);
      if (const auto* limits = entry.find<HostLimits>()) use.limits = *limits;
      if (const auto* memory = entry.find<runtime::MeasuredMemory>()) measured = memory->used;
      use.granted = runtime::granted_memory(use.limits, memory_limit, use.granted, measured);
      ASSERT_FALSE(runtime::is_beyond_grant(use.memory.used, use.granted) &&
                   rationing.choose_victim(rooms, use))
          << "seed " << seed << ", entry " << use.entry;
      if (measured < runtime::refused_memory(use.limits, memory_limit))
        use.memory.used += use.limits.memory / 100;
    }
  }
}

TEST(Rationing, KillsOnceForEachMeasurementAndOnlyIfTwoMachinesRunOut) {
  Rationing rationing;
  next<HostLimits>(rationing, {kRoomy, kRoomy, kRoomy}, after(1, kGiB));
  runtime::ServerUse use{.entry = 5, .memory = {.used = 12 * kGiB}, .largest_process = 7};
  const HostRoom full = with_free_memory(kGiB / 2, use);
  const HostRoom tight = with_free_memory(2 * kGiB, use);
  EXPECT_FALSE(rationing.choose_victim({full, tight, tight}, use));
  const HostRooms rooms{full, full, tight};
  EXPECT_EQ(rationing.choose_victim(rooms, use).value().process, 7);
  EXPECT_FALSE(rationing.choose_victim(rooms, use));
  std::vector<runtime::Control> controls;
  rationing.add_controls(rooms, use, 9, controls);
  EXPECT_FALSE(rationing.choose_victim(rooms, use));
  use.entry = 9;
  EXPECT_TRUE(rationing.choose_victim(rooms, use));
}

class Machine {
 public:
  Machine() {
    write("proc/meminfo",
          "MemTotal: 8388608 kB\nMemAvailable: 4194304 kB\nSwapTotal: 8 kB\nSwapFree: 4 kB\n");
    write("proc/loadavg", "0.00 0.00 0.00 1/200 77\n");
    write("proc/sys/kernel/pid_max", "1000\n");
    write("proc/sys/vm/max_map_count", "65530\n");
  }

  void write(const Path& name, std::string_view text) {
    create_directories((root_ / name).parent_path());
    replace_file(root_ / name, bytes_of(text));
  }

  HostResources measure() const { return HostResources::measure(root_.path()); }

 private:
  const TemporaryFolder root_;
};

TEST(HostResources, AreTheLeastOfTheMachineAndEachCgroupAbove) {
  Machine machine;
  HostResources host = machine.measure();
  EXPECT_EQ(std::tie(host.memory, host.free_memory, host.may_swap, host.free_tasks, host.mappings),
            std::tuple(8 * kGiB, 4 * kGiB, true, 800, 65530));

  machine.write("proc/self/cgroup", "0::/slice/unit\n");
  machine.write("sys/fs/cgroup/slice/memory.max", "9000\n");
  machine.write("sys/fs/cgroup/slice/memory.current", "8000\n");
  machine.write("sys/fs/cgroup/slice/memory.stat", "anon 5\ninactive_file 300\nactive_file 20\n");
  machine.write("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  machine.write("sys/fs/cgroup/slice/unit/memory.swap.max", "0\n");
  machine.write("sys/fs/cgroup/slice/unit/pids.max", "500\n");
  machine.write("sys/fs/cgroup/slice/unit/pids.current", "30\n");
  host = machine.measure();
  EXPECT_EQ(std::tie(host.memory, host.free_memory, host.may_swap, host.tasks, host.free_tasks),
            std::tuple(9000, 1320, false, 500, 470));

  machine.write("proc/self/cgroup", "4:memory:/old\n0::/\n");
  machine.write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "7000\n");
  machine.write("sys/fs/cgroup/memory/old/memory.usage_in_bytes", "1000\n");
  host = machine.measure();
  EXPECT_EQ(std::tie(host.memory, host.free_memory), std::tuple(7000, 6000));
}

}  // namespace
}  // namespace understudy::replica
