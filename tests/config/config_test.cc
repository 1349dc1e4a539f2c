#include "config/config.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/error.h"

namespace understudy::config {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kExample = R"(key_file = "cluster.key"

[[gateway]]
name = "g1"
address = "10.1.0.10:7400"

[[group]]
name = "share1"
virtual_address = "198.18.0.1"
command = ["/bin/sh", "-c", "true"]
directory = "/srv/share"
data = ["/srv/share/"]
replicas = [
  { name = "a", address = "10.1.0.1:7400" },
  { name = "b", address = "10.1.0.2:7400", metrics = 9740 },
  { name = "c", address = "10.1.0.3:7400" },
]
)";

Config parse(const std::string& text) {
  return parse_config(text, "/etc/understudy/u.toml");
}

std::string edited(const std::string& from, const std::string& to) {
  return boost::replace_first_copy(kExample, from, to);
}

std::string error_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

TEST(Config, AUsersNumberNeedsNoQuotes) {
  EXPECT_EQ(parse(kExample + "user = 1000").groups[0].server.user, "1000");
  EXPECT_THAT(error_of([] { parse(kExample + "user = -1"); }), HasSubstr("whole number from 0"));
}

TEST(Config, ATimeIsNeverShortened) {
  EXPECT_EQ(parse(kExample).groups[0].hold_clock, std::nullopt);
  EXPECT_EQ(parse(kExample + "hold_clock = false").groups[0].hold_clock, false);
  EXPECT_EQ(parse(kExample + "restart_after_outage = '5m'").groups[0].restart_after_outage, 5min);
  EXPECT_EQ(parse(kExample + "restart_after_outage = 'never'").groups[0].restart_after_outage,
            Duration::max());
  EXPECT_THAT(error_of([] { parse(kExample + "restart_after_outage = 270"); }),
              HasSubstr("must be \"never\", or a time"));
  EXPECT_EQ(parse(kExample + "computation_limit = '1.5s'").groups[0].computation_limit, 2s);
  EXPECT_THAT(error_of([] { parse(kExample + "stop_timeout = '0.5s'"); }), HasSubstr("from \"1s"));
}

TEST(Config, AMonthIsNotTakenForAMinute) {
  EXPECT_EQ(parse(kExample + "scrub_interval = '1m'").groups[0].scrub_interval, 1min);
  for (const char* month : {"'1M'", "'1 M '", "'0.5M'"}) {
    EXPECT_THAT(error_of([&] { parse(kExample + "scrub_interval = " + month); }),
                HasSubstr("must be a time"));
  }
}

TEST(Config, ReadsHowTheServerIsStopped) {
  const auto server_with = [](const std::string& lines) {
    return parse(edited("[[group]]", "[[group]]\n" + lines)).groups[0].server;
  };
  EXPECT_EQ(server_with("").stop_signal, SIGTERM);
  EXPECT_EQ(server_with("").stop_timeout, 90s);
  EXPECT_EQ(server_with("stop_signal = 'SIGINT'").stop_signal, SIGINT);
  EXPECT_EQ(server_with("stop_timeout = '5m'").stop_timeout, 5min);
  EXPECT_EQ(server_with("stop_timeout = '5min'").stop_timeout, 5min);
  EXPECT_THAT(error_of([&] { server_with("stop_signal = 'HALT'"); }),
              testing::HasSubstr("\"HALT\" is not a signal"));
  EXPECT_THAT(error_of([&] { server_with("ignore_sigpipe = 'no'"); }),
              testing::HasSubstr("true or false"));
}

TEST(Config, ReadsTheExample) {
  const Config config = parse(kExample);
  EXPECT_EQ(config.key_file, "/etc/understudy/cluster.key");
  EXPECT_EQ(config.gateway("g1").address, parse_endpoint("10.1.0.10:7400"));
  const Member member = config.replica("b");
  EXPECT_EQ(member.slot, 1);
  EXPECT_EQ(member.node().metrics, parse_endpoint("127.0.0.1:9740"));
  EXPECT_EQ(member.group.log_size, kGiB);
  EXPECT_TRUE(member.group.log_may_grow);
  EXPECT_EQ(member.group.server.host_name, "share1");
  EXPECT_THAT(member.group.server.data, ElementsAre("/srv/share"));
}

TEST(Config, ReadsWhatWindowsSaves) {
  const std::string text = "\xef\xbb\xbf" + boost::replace_all_copy(kExample, "\n", "\r\n");
  EXPECT_EQ(parse(text).groups, parse(kExample).groups);
}

TEST(Config, ReadsNumbersInQuotes) {
  EXPECT_EQ(parse(edited("9740", "\"9740\"")).groups, parse(kExample).groups);
}

TEST(Config, GroupsInheritAndOverrideDefaults) {
  const Group group = parse(kExample + R"(environment = ["B=own"]
[defaults]
directory = "/elsewhere"
logs = ["logs/{group}"]
log_size = "1.5 GiB"
scrub_interval = "1.5h"
environment = { A = "{group}", B = "shared" }
)")
                          .groups[0];
  EXPECT_EQ(group.server.directory, "/srv/share");
  EXPECT_THAT(group.server.logs, ElementsAre("/etc/understudy/logs/share1"));
  EXPECT_EQ(group.log_size, 1536 * kMiB);
  EXPECT_EQ(group.scrub_interval, 90min);
  EXPECT_FALSE(group.log_may_grow);
  EXPECT_THAT(group.server.environment, ElementsAre("A=share1", "B=own"));
}

TEST(Config, ReadsPorts) {
  const auto ports = [](const std::string& value) {
    return parse(kExample + "ports = " + value).groups[0].ports;
  };
  EXPECT_EQ(ports("[445, \"40000-40100\"]"), (PortSet{{{445, 445}, {40'000, 40'100}}}));
  EXPECT_EQ(ports("[\"445\", \" 1 - 2 \"]"), (PortSet{{{445, 445}, {1, 2}}}));
  EXPECT_EQ(ports("445"), ports("[445]"));
  EXPECT_EQ(ports("\"all\""), PortSet::all());
  for (const char* bad : {"[]", "[0]", "[65536]", "[-1]", "[\"9-8\"]", "[\"1-\"]", "[\"1-65536\"]",
                          "\"smb\"", "\"139,445\"", "true", "[4.5]", "[[1]]"}) {
    EXPECT_THAT(error_of([&] { ports(bad); }), HasSubstr("u.toml:18:")) << bad;
  }
}

Group group_at(const std::string& addresses, const std::string& more = "") {
  return parse(boost::replace_first_copy(kExample, "\"198.18.0.1\"", addresses) + more).groups[0];
}

TEST(Config, ReadsAnAddressOfEitherFamilyOrBoth) {
  using testing::ElementsAre;
  EXPECT_THAT(group_at("'2001:DB8:0::1'").virtual_address.texts(), ElementsAre("2001:db8::1"));
  EXPECT_THAT(group_at("['fd00::1', '198.18.0.1']").virtual_address.texts(),
              ElementsAre("198.18.0.1", "fd00::1"));
  for (const char* bad :
       {"[]", "['fd00::1', 'fd00::2']", "['198.18.0.1', '::ffff:198.18.0.2']", "'::'", "'::1'",
        "'ff02::1'", "'fe80::1'", "'fd00::1/64'", "'[fd00::1]'", "[1]"}) {
    EXPECT_THAT(error_of([&] { group_at(bad); }), HasSubstr("u.toml:9:")) << bad;
  }
}

TEST(Config, OutboundKeepsTheFamiliesApart) {
  const auto outbound = [](const std::string& value) {
    return group_at("['198.18.0.1', 'fd00::1']", "outbound = " + value).outbound;
  };
  const Destinations listed =
      outbound("['[2001:db8::5]:389', '[2001:db8:1::]/48:88', '[fd00::/112]:1']");
  for (const char* peer : {"[2001:db8::5]:389", "[2001:db8:1:ffff:ffff::1]:88", "[fd00::ffff]:1"}) {
    EXPECT_TRUE(listed.contains(IpEndpoint::parse(peer))) << peer;
  }
  for (const char* peer : {"[2001:db8::6]:389", "[2001:db8:2::]:88", "[fd00::1:0]:1"}) {
    EXPECT_FALSE(listed.contains(IpEndpoint::parse(peer))) << peer;
  }
  EXPECT_TRUE(outbound("'[::]/0:all'").contains(IpEndpoint::parse("[fd00::2]:1")));
  EXPECT_FALSE(outbound("'[::]/0:all'").contains(parse_endpoint("192.0.2.1:1")));
  EXPECT_FALSE(outbound("'0.0.0.0/0:all'").contains(IpEndpoint::parse("[fd00::2]:1")));
  for (const char* bad :
       {"'fd00::5:389'", "'[::1]:1'", "'[ff02::1]:1'", "'[fd00::1]/64:1'", "'[fd00::]/129:1'"}) {
    EXPECT_THAT(error_of([&] { outbound(bad); }), HasSubstr("u.toml:18:")) << bad;
  }
  EXPECT_THAT(error_of([] { group_at("'fd00::1'", "outbound = '10.0.0.5:1'"); }),
              HasSubstr("out of reach"));
}

TEST(Config, ReadsOutbound) {
  const auto outbound = [](const std::string& value) {
    return parse(kExample + "outbound = " + value).groups[0].outbound;
  };
  const Destinations listed = outbound("['10.0.0.5:389', '10.0.1.0/24:49152-65535']");
  for (const char* peer : {"10.0.0.5:389", "10.0.1.0:49152", "10.0.1.255:65535"}) {
    EXPECT_TRUE(listed.contains(parse_endpoint(peer))) << peer;
  }
  for (const char* peer : {"10.0.0.5:390", "10.0.0.6:389", "10.0.1.1:49151", "10.0.2.0:50000"}) {
    EXPECT_FALSE(listed.contains(parse_endpoint(peer))) << peer;
  }
  EXPECT_TRUE(outbound("'0.0.0.0/0:all'").contains(parse_endpoint("192.0.2.1:1")));
  EXPECT_EQ(outbound("[]"), parse(kExample).groups[0].outbound);
  for (const char* bad : {"'10.0.0.5'", "'10.0.0.5:0'", "'10.0.0.5:9-8'", "'ldap:389'", "[389]",
                          "'10.0.0.5/24:1'", "'10.0.0.0/33:1'", "'10.0.0.0/:1'", "'127.0.0.1:1'",
                          "'0.0.0.0:1'", "'224.0.0.1:1'", "'[2001:db8::1]:1'", "true"}) {
    EXPECT_THAT(error_of([&] { outbound(bad); }), HasSubstr("u.toml:18:")) << bad;
  }
}

TEST(Config, PortsAreRequiredOnlyWhereAsked) {
  EXPECT_THAT(error_of([] { parse(kExample).require_ports(); }), HasSubstr("ports = [445"));
  EXPECT_NO_THROW(parse(kExample + "[defaults]\nports = [22]").require_ports());
}

TEST(Config, MistakesNameTheLineAndTheFix) {
  const std::vector<std::array<std::string, 4>> mistakes = {
      {"virtual_address", "virtual_adress", ":9:", "did you mean \"virtual_address\"?"},
      {"{ name = \"c\"", "{ nmae = \"c\"", ":16:", "did you mean \"name\"?"},
      {"[[group]]", "[[groups]]", ":7:", "did you mean \"group\"?"},
      {"[[group]]", "[group]", ":7:", "two brackets"},
      {"\"c\"", "\"a\"", ":16:", "already used on line 14"},
      {"\"c\"", "\"g1\"", ":", "the name \"g1\" is already used"},
      {"10.1.0.3:7400", "10.1.0.2:9740", ":16:", "already used on line 15"},
      {"10.1.0.3:7400", "10.1.0.3", ":16:", "such as 10.1.0.1:7400"},
      {"10.1.0.3:7400", "0.0.0.0:7400", ":16:", "others reach it by"},
      {"198.18.0.1", "10.1.0.2", ":9:", "the host of \"b\""},
      {"  { name = \"a\", address = \"10.1.0.1:7400\" },\n", "", ":13:", "exactly three"},
      {"[\"/bin/sh\", \"-c\", \"true\"]", "\"/bin/sh\"", ":10:", "must be a list"},
      {"directory = \"/srv/share\"", "daemons = ['rpcbind']", ":11:", "each daemon is a list"},
      {"command =", "#", ":7:", "has no \"command\""},
      {"\"/srv/share/\"", "\"/etc\"", ":12:", "move the key"},
      {"\"/srv/share/\"", "\"/srv/a\", \"/srv\"", ":12:", "overlap"},
      {"\"share1\"", "\"share 1\"", ":8:", "not a usable name"},
      {"\"share1\"", "share1", ":8:", "not valid TOML"},
      {"\"share1\"", "“share1”", ":8:", "straight quotes"},
      {"directory = \"/srv/share\"", "log_size = \"1G\"", ":11:", "such as \"512MiB\""},
      {"directory = \"/srv/share\"", "log_size = 512", ":11:", "at least"},
      {"directory = \"/srv/share\"", "scrub_interval = 24", ":11:", "such as \"30m\""},
      {"directory", "key_file", ":11:", "before the first table"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(error_of([&] { parse(edited(mistake[0], mistake[1])); }),
                AllOf(HasSubstr("u.toml" + mistake[2]), HasSubstr(mistake[3])));
  }
}

TEST(Config, UnknownNamesGetASuggestion) {
  const Config config = parse(kExample);
  EXPECT_THAT(error_of([&] { config.group("share"); }), HasSubstr("did you mean \"share1\"?"));
  EXPECT_THAT(error_of([&] { config.replica("d"); }), HasSubstr("the choices are a, b, c"));
}

TEST(Config, ResolvesTheProgramAndTheUser) {
  const ServerSpec spec =
      resolve_server(parse(edited("/bin/sh", "sh") + "user = \"root\"").groups[0]);
  EXPECT_THAT(spec.command[0], testing::EndsWith("/bin/sh"));
  EXPECT_EQ(spec.uid, 0);
  EXPECT_THAT(spec.environment, Contains("HOME=/root"));
}

TEST(Config, HidesSnapshotsUnlessAsked) {
  EXPECT_TRUE(resolve_server(parse(kExample).groups[0]).hides_snapshots.value);
  EXPECT_FALSE(
      resolve_server(parse(kExample + "show_snapshots = true").groups[0]).hides_snapshots.value);
}

TEST(Config, OnlyResolvingNeedsTheProgramAndTheUser) {
  const Group no_program = parse(edited("/bin/sh", "/bin/absent")).groups[0];
  EXPECT_THAT(error_of([&] { resolve_server(no_program); }), HasSubstr("install it"));
  const Group no_user = parse(kExample + "user = \"absent\"").groups[0];
  EXPECT_THAT(error_of([&] { resolve_server(no_user); }), HasSubstr("no user \"absent\""));
}

}  // namespace
}  // namespace understudy::config
