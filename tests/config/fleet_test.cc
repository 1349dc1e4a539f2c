#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/error.h"
#include "config/placement.h"

namespace understudy::config {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Each string is a further line for one gateway or group.
Config fleet(const std::vector<std::string>& gateways, const std::vector<std::string>& groups) {
  std::string text = "key_file = 'key'\n[defaults]\ncommand = ['true']\n";
  for (size_t i = 0; i < gateways.size(); ++i) {
    text +=
        fmt::format("[[gateway]]\nname = 'g{0}'\naddress = '10.0.{0}.9:1'\n{1}\n", i, gateways[i]);
  }
  for (size_t i = 0; i < groups.size(); ++i) {
    text +=
        fmt::format("[[group]]\nname = 's{0}'\nvirtual_address = '198.18.{0}.1'\n{1}\nreplicas = [",
                    i, groups[i]);
    for (int host = 1; host <= kReplicas; ++host) {
      text += fmt::format("{{name = 'r{0}-{1}', address = '10.1.{0}.{1}:1'}},", i, host);
    }
    text += "]\n";
  }
  return parse_config(text, "/u.toml");
}

TEST(Pools, ANodeKnowsOnlyItsOwn) {
  const Config config = fleet({"pool = 'east'", "pool = 'west'", "", "pool = 'spare'"},
                              {"pool = 'east'", "pool = ['east', 'west']", ""});
  const auto gateway = [](const char* name) { return Field(&Gateway::name, name); };
  const auto group = [](const char* name) { return Field(&Group::name, name); };
  EXPECT_THAT(part_for(config, config.groups[0]).gateways, ElementsAre(gateway("g0")));
  EXPECT_THAT(part_for(config, config.groups[1]).gateways,
              ElementsAre(gateway("g0"), gateway("g1")));
  EXPECT_THAT(part_for(config, config.groups[2]).gateways, ElementsAre(gateway("g2")));
  EXPECT_THAT(part_for(config, config.gateways[0]).gateways, ElementsAre(gateway("g0")));
  EXPECT_THAT(part_for(config, config.gateways[0]).groups, ElementsAre(group("s0"), group("s1")));
  EXPECT_THAT(part_for(config, config.gateways[3]).groups, ElementsAre());
}

TEST(Pools, AGroupWithoutAGatewayIsRefused) {
  const auto with = [](const char* line) { return [line] { fleet({"pool = 'east'"}, {line}); }; };
  EXPECT_THAT(with("pool = 'eats'"), ThrowsMessage<Error>(HasSubstr("no gateway is in the pool")));
  EXPECT_THAT(with(""), ThrowsMessage<Error>(HasSubstr("pool = \"east\"")));
  EXPECT_THAT(with("pool = []"), ThrowsMessage<Error>(HasSubstr("names no pool")));
  EXPECT_THAT(with("pool = 7"), ThrowsMessage<Error>(HasSubstr("pool")));
}

int unevenness(const Config& config, const std::vector<Slot>& slots) {
  std::map<Ipv4, int> primaries;
  int sum = 0;
  for (size_t i = 0; i < slots.size(); ++i) {
    sum += primaries[config.groups[i].replicas.at(slots[i]).address.address]++;
  }
  return sum;
}

TEST(Placement, NoOtherChoiceIsMoreEven) {
  constexpr int kChoices = 3 * 3 * 3 * 3 * 3 * 3 * 3;
  std::mt19937 random(1);
  std::array<Ipv4, 7> machines{1, 2, 3, 4, 5, 6, 7};
  for (int round = 0; round < 50; ++round) {
    Config config;
    config.groups.resize(machines.size());
    for (Group& group : config.groups) {
      std::shuffle(machines.begin(), machines.end(), random);
      for (Slot slot = 0; slot < kReplicas; ++slot)
        group.replicas.at(slot).address.address = machines.at(slot);
    }
    const int chosen = unevenness(config, spread_primaries(config));
    for (int choice = 0; choice < kChoices; ++choice) {
      std::vector<Slot> slots;
      for (int rest = choice; slots.size() < machines.size(); rest /= 3) slots.push_back(rest % 3);
      ASSERT_LE(chosen, unevenness(config, slots));
    }
  }
}

}  // namespace
}  // namespace understudy::config
