#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "config/config.h"

namespace understudy::config {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kGroup = "[[group]]\nname = 's'\nvirtual_address = '198.18.0.1'\n";
const std::string kReplicasLine =
    "replicas = [{name = 'a', address = '10.0.0.1:2'}, {name = 'b', address = '10.0.0.2:2'}, "
    "{name = 'c', address = '10.0.0.3:2'}]\n";

// Each string is a further line for one machine.
Config with_machines(const std::vector<std::string>& machines, const std::string& rest = kGroup,
                     const std::string& defaults = "") {
  std::string text = fmt::format(
      "key_file = 'key'\n[defaults]\ncommand = ['true']\n{}\n[[gateway]]\nname = 'g'\naddress = "
      "'10.0.0.1:1'\n",
      defaults);
  for (size_t i = 1; i <= machines.size(); ++i) {
    text += fmt::format("[[machine]]\nname = 'm{0}'\naddress = '10.0.0.{0}:7400'\n{1}\n", i,
                        machines[i - 1]);
  }
  return parse_config(text + rest, "/u.toml");
}

auto refuses(const char* words) {
  return ThrowsMessage<Error>(HasSubstr(words));
}

TEST(Machines, AGroupWithoutReplicasIsPlacedAndHeals) {
  const Config config = with_machines({"copy_rate = '200 MB/s'", "metrics = 9740", ""});
  EXPECT_TRUE(config.groups[0].is_placed);
  EXPECT_EQ(config.groups[0].replace_after, 10min);
  EXPECT_EQ(config.replica("s-c").slot, 2);
  EXPECT_EQ(config.machine("m1").copy_rate, 200'000'000);
  EXPECT_EQ(config.machine("m2").metrics_of(parse_endpoint("10.0.0.2:7403")),
            parse_endpoint("127.0.0.1:9743"));
  EXPECT_TRUE(with_machines({""}, "").groups.empty());
}

TEST(Machines, AGroupThatListsReplicasStaysPinned) {
  const Group group = with_machines({""}, kGroup + kReplicasLine, "replace_after = '1m'").groups[0];
  EXPECT_FALSE(group.is_placed);
  EXPECT_EQ(group.replace_after, Duration::max());
  EXPECT_THAT([] { with_machines({""}, kGroup + kReplicasLine + "replace_after = '1m'"); },
              refuses("stays on them"));
}

TEST(Machines, APlacedGroupMustBeAbleToLoseAnyOneZone) {
  EXPECT_THAT([] { with_machines({}); }, refuses("has no \"replicas\""));
  EXPECT_THAT([] { with_machines({"", ""}); }, refuses("needs three machines"));
  EXPECT_THAT(
      [] {
        with_machines({"zone = 'x'", "zone = 'y'", "zone = 'x'"});
      },
      refuses("needs three zones"));
  EXPECT_THAT(
      [] {
        with_machines({"zone = 'x'", "zone = 'y'", "zone = 'z'", ""});
      },
      refuses("give each one"));
  EXPECT_THAT(
      [] {
        with_machines({"", "", ""}, "[[machine]]\nname = 'm'\naddress = '10.0.0.1:7500'");
      },
      refuses("the machine 10.0.0.1 is already used"));
}

TEST(Machines, ARateIsInBytesASecond) {
  for (const char* rate : {"200", "'200MB'", "'200Mb/s'", "'1Gbit/s'", "'0MB/s'", "'200B/s'"}) {
    EXPECT_THAT([&] { with_machines({fmt::format("copy_rate = {}", rate)}, ""); },
                refuses("such as \"200MB/s\""))
        << rate;
  }
}

}  // namespace
}  // namespace understudy::config
