// A year of 1,024 groups on 1,000 machines, healed by the real Repair and policy. Replicas, copies
// and the network are modelled.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "machine/repair.h"
#include "machine/spread.h"
#include "tests/machine/layout.h"

namespace understudy::machine {
namespace {

constexpr size_t kMachines = 1000;
constexpr size_t kGroups = 1024;
constexpr size_t kZones = 3;
constexpr size_t kRack = 20;
constexpr Duration kStep = 30s;
constexpr Duration kDay = 24h;
constexpr Duration kReplaceAfter = 10min;
constexpr uint64_t kBytes = 2'000'000'000'000;
constexpr uint64_t kCopyRate = 600'000'000;
constexpr size_t kSeatsOnADisk = 8;

struct Host {
  bool is_up = true;
  bool is_dead = false;
  Instant up_since;
  Instant busy_until;
  std::set<size_t> groups;
};

struct Share {
  config::Group group;
  fleet::Whereabouts seats;
  std::array<Duration, kReplicas> missing{};
  std::optional<Slot> primary;
  Repair repair;
};

class World final : private Surroundings {
 public:
  explicit World(unsigned seed) : random_(seed), hosts_(kMachines), shares_(kGroups) {
    Spread spread(config_);
    for (const config::Machine& machine : config_.machines) spread.add(machine, 0, 0);
    for (size_t number = 0; number < kGroups; ++number) {
      Need need{.group = fmt::format("share{}", number), .seats = {.group = 1}};
      std::array<const config::Machine*, kReplicas> chosen{};
      for (need.slot = 0; need.slot < kReplicas; ++need.slot) {
        chosen.at(need.slot) = spread.choices_for(need).front();
        need.seats.addresses.at(need.slot) = chosen.at(need.slot)->address;
        host_at(chosen.at(need.slot)->address).groups.insert(number);
      }
      spread.count_group(chosen);
      shares_[number] = {{.name = need.group, .replace_after = kReplaceAfter}, need.seats};
    }
  }

  // Each day one machine dies for good and five reboot. A rack dies once, and a zone is away once.
  void live(int days) {
    for (int day = 1; day <= days; ++day) {
      const auto sometime = [&] {
        return Instant() + day * kDay + random_() % (kDay / kStep) * kStep;
      };
      events_.emplace(sometime(), [this] { kill(any_running()); });
      for (int i = 0; i < 5; ++i)
        events_.emplace(sometime(),
                        [this] { interrupt(any_running(), 1min + random_() % 8 * 1min); });
      if (day == 100) events_.emplace(sometime(), [this] { lose_rack(); });
      if (day == 200) events_.emplace(Instant() + day * kDay, [this] { lose_zone(); });
    }
    while (!events_.empty() || !troubled_.empty()) {
      now_ = troubled_.empty() ? events_.begin()->first : now_ + kStep;
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      std::erase_if(troubled_, [this](size_t share) { return turn(share); });
      ASSERT_LT(now_, Instant() + (days + 10) * kDay) << "a repair never ends";
    }
  }

  size_t most_on_a_machine() const {
    size_t most = 0;
    for (const Host& host : hosts_) most = std::max(most, host.groups.size());
    return most;
  }

  size_t lost_seats = 0;
  size_t moves = 0;
  size_t offers_asked = 0;
  Duration longest_wait{};

 private:
  Host& host_at(Endpoint address) { return hosts_.at(number_at(address)); }

  size_t any_running() {
    while (true) {
      if (const size_t number = random_() % hosts_.size(); hosts_[number].is_up) return number;
    }
  }

  void interrupt(size_t number, Duration time) {
    hosts_[number].is_up = false;
    troubled_.insert(hosts_[number].groups.begin(), hosts_[number].groups.end());
    events_.emplace(now_ + time, [this, number] {
      hosts_[number].is_up = !hosts_[number].is_dead;
      hosts_[number].up_since = now_;
    });
  }

  // Three days later the operator takes it out of the file, and adds an empty one to its zone.
  void kill(size_t number) {
    hosts_[number].is_dead = true;
    lost_seats += hosts_[number].groups.size();
    interrupt(number, kDay);
    events_.emplace(now_ + 3 * kDay, [this, number] {
      config::Machine& entry =
          *std::ranges::find(config_.machines, address_of(number), &config::Node::address);
      entry = {machine_number(hosts_.size(), kZones), entry.zone};
      hosts_.push_back({.up_since = now_});
    });
  }

  void lose_rack() {
    const std::string zone = config_.machine_at(address_of(any_running()).address)->zone;
    size_t count = 0;
    for (const config::Machine& machine : config_.machines) {
      if (machine.zone == zone && host_at(machine.address).is_up && count++ < kRack)
        kill(number_at(machine.address));
    }
  }

  // Its machines come back over several minutes.
  void lose_zone() {
    for (const config::Machine& machine : config_.machines) {
      if (machine.zone != "z0" || !host_at(machine.address).is_up) continue;
      interrupt(number_at(machine.address), 15min + random_() % 16 * kStep);
    }
  }

  // Returns whether all three holders are there.
  bool turn(size_t number) {
    current_ = number;
    Share& share = shares_[number];
    const auto is_up = [this](Endpoint address) { return host_at(address).is_up; };
    const auto up = std::ranges::count_if(share.seats.addresses, is_up);
    const std::optional<Slot> before = share.primary;
    if (up < 2) share.primary.reset();
    while (up >= 2 && (!share.primary || !is_up(share.seats.addresses.at(*share.primary))))
      share.primary = random_() % kReplicas;
    if (share.primary != before) share.repair = {};
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      Duration& missing = share.missing.at(slot);
      missing = is_up(share.seats.addresses.at(slot)) ? 0s : missing + (share.primary ? kStep : 0s);
    }
    if (share.primary)
      share.repair.turn(config_, share.group, 0, sight_of(*share.primary), *this, now_);
    return up == kReplicas;
  }

  Sight sight_of(Slot slot) const {
    const Share& share = shares_[current_];
    Sight sight{.slot = slot,
                .is_serving = slot == share.primary,
                .reaches_a_gateway = true,
                .bytes = kBytes,
                .whereabouts = share.seats};
    for (Slot each = 0; each < kReplicas; ++each)
      sight.seats.at(each).missing = share.missing.at(each);
    return sight;
  }

  Offer offer_of(const config::Machine& machine, const Need& need) {
    const Host& host = host_at(machine.address);
    const Capacity capacity{.receives_a_copy = now_ < host.busy_until,
                            .steady_for = now_ - host.up_since,
                            .room = (kSeatsOnADisk - host.groups.size()) * kBytes};
    return {why_not_taken(capacity, need, kReplaceAfter), machine.address, host.groups.size()};
  }

  std::optional<Sight> look(Slot slot, Endpoint address) override {
    return host_at(address).is_up ? std::optional(sight_of(slot)) : std::nullopt;
  }

  std::vector<std::optional<Offer>> ask_for_offers(const Machines& machines,
                                                   const Need& need) override {
    offers_asked += machines.size();
    std::vector<std::optional<Offer>> offers;
    for (const config::Machine* machine : machines) {
      offers.push_back(host_at(machine->address).is_up ? std::optional(offer_of(*machine, need))
                                                       : std::nullopt);
    }
    return offers;
  }

  std::string take(const config::Machine& machine, const Need&, Endpoint) override {
    Host& host = host_at(machine.address);
    EXPECT_GE(now_, host.busy_until) << "two copies would share its rate";
    EXPECT_LT(host.groups.size(), kSeatsOnADisk);
    EXPECT_TRUE(host.groups.insert(current_).second);
    host.busy_until = now_ + kBytes / kCopyRate * 1s;
    return "";
  }

  void release(const config::Machine& machine, const Need&) override {
    ADD_FAILURE() << machine.name << " was asked for nothing";
  }

  std::string replace(const Need& need, Slot, Endpoint address) override {
    Share& share = shares_[current_];
    Endpoint& seat = share.seats.addresses.at(need.slot);
    EXPECT_TRUE(host_at(seat).is_dead) << "a holder that would have returned was replaced";
    EXPECT_EQ(config_.machine_at(address.address)->zone, config_.machine_at(seat.address)->zone);
    host_at(std::exchange(seat, address)).groups.erase(current_);
    ++share.seats.moves.at(need.slot);
    ++moves;
    longest_wait = std::max(longest_wait, std::exchange(share.missing.at(need.slot), 0s));
    return "";
  }

  std::mt19937 random_;
  config::Config config_ = fleet_of(kMachines, kZones);
  std::vector<Host> hosts_;
  std::vector<Share> shares_;
  std::multimap<Instant, std::function<void()>> events_;
  std::set<size_t> troubled_;
  size_t current_ = 0;
  Instant now_;
};

TEST(Year, EachLostSeatMovesOnceWithinItsZoneAndNoOtherDoes) {
  World world(1);
  world.live(365);
  fmt::print(
      "{} seats lost, {} moves, {} offers asked; longest wait {} min; at most {} on a machine\n",
      world.lost_seats, world.moves, world.offers_asked, world.longest_wait / 1min,
      world.most_on_a_machine());
  EXPECT_GT(world.lost_seats, 1000);
  EXPECT_EQ(world.moves, world.lost_seats);
  // The longest is that of a machine which dies while its zone is away.
  EXPECT_LE(world.longest_wait, 45min);
  EXPECT_LE(world.most_on_a_machine(), 5);
}

}  // namespace
}  // namespace understudy::machine
