#include "config/config.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/paths.h"
#include "config/ports.h"
#include "config/setting.h"
#include "config/suggest.h"

namespace understudy::config {
namespace {

constexpr Ipv4 kLoopback = 0x7f00'0001;
constexpr unsigned kMostThreads = 64;
constexpr uint64_t kLargestFile = 16 * kMiB;
constexpr size_t kMostFolderBytes = 63 * kKiB;  // The volume records their names.
// Longer than a reboot, and short beside the hour that a large copy takes.
constexpr Duration kReplaceAfter = 10min;

// What a group may inherit from [defaults].
const std::vector<std::string_view> kSharedKeys = {
    "command",        "directory",    "data",           "logs",
    "user",           "environment",  "host_name",      "open_files",
    "memory_limit",   "volume_limit", "log_size",       "scrub_interval",
    "stop_signal",    "stop_timeout", "ignore_sigpipe", "ports",
    "pool",           "outbound",     "daemons",        "computation_limit",
    "show_snapshots", "poll",         "hold_clock",     "restart_after_outage",
    "replace_after"};

std::vector<std::string> read_command(const Setting& setting) {
  std::vector<std::string> command;
  for (const Setting& word : setting.list()) {
    const bool is_path = command.empty() && word.text().find('/') != std::string::npos;
    command.push_back(is_path ? word.path() : word.text());
  }
  if (command.empty() || command[0].empty()) setting.fail("\"{}\" names no program", setting.key());
  return command;
}

std::vector<std::vector<std::string>> read_daemons(const Setting& setting) {
  std::vector<std::vector<std::string>> daemons;
  for (const Setting& item : setting.list()) {
    if (!item.is_list()) item.fail(R"(each daemon is a list: write daemons = [["rpcbind", "-f"]])");
    daemons.push_back(read_command(item));
  }
  return daemons;
}

// Takes a table, or a list of "NAME=value". Later values replace earlier ones.
void read_environment(const Setting& setting, std::vector<std::string>& environment) {
  const bool is_table = setting.is_table();
  for (const Setting& item : is_table ? setting.members() : setting.list()) {
    const std::string variable = is_table ? item.key() + "=" + item.text() : item.text();
    const size_t equals = variable.find('=');
    if (equals == 0 || equals == std::string::npos) {
      item.fail("\"{}\" is not of the form NAME=value", variable);
    }
    std::erase_if(environment, [&](const std::string& earlier) {
      return earlier.starts_with(variable.substr(0, equals + 1));
    });
    environment.push_back(variable);
  }
}

class Parser {
 public:
  explicit Parser(const Path& file) { config_.file = file; }

  Config parse(const Setting& root) {
    root.allow_only({"key_file", "defaults", "gateway", "group", "machine"});
    const auto gateways = root.require("gateway", "a [[gateway]] with a name and an address");
    for (const Setting& table : gateways.list()) config_.gateways.push_back(read_gateway(table));
    if (config_.gateways.empty()) gateways.fail("there must be at least one [[gateway]]");

    defaults_ = root.find("defaults");
    if (defaults_) defaults_->allow_only(kSharedKeys);
    if (const auto machines = root.find("machine")) read_machines(*machines);
    // A fleet may begin with none, and get them from `create`.
    const std::optional<Setting> listed = root.find("group");
    const std::vector<Setting> groups = listed ? listed->list() : std::vector<Setting>();
    if (groups.empty() && config_.machines.empty()) {
      root.require("group", "a [[group]] that describes the server")
          .fail("there must be at least one [[group]]");
    }
    for (const Setting& table : groups) table.allow_only(group_keys());
    config_.key_file = root.require("key_file", "key_file = \"cluster.key\" at the top").path();
    for (const Setting& table : groups) config_.groups.push_back(read_group(table));
    check_virtual_addresses(groups);
    return std::move(config_);
  }

 private:
  static std::vector<std::string_view> group_keys() {
    std::vector<std::string_view> keys = {"name", "virtual_address", "replicas"};
    keys.insert(keys.end(), kSharedKeys.begin(), kSharedKeys.end());
    return keys;
  }

  void claim(const Setting& setting, const std::string& what) {
    const auto [first, is_new] = claims_.emplace(what, setting.line());
    if (!is_new) setting.fail("{} is already used on line {}: choose another", what, first->second);
  }

  Node read_node(const Setting& table) {
    const Setting name = table.require("name", "name = \"...\"");
    const Setting address = table.require("address", "address = \"10.1.0.1:7400\"");
    Node node{name.name(), address.endpoint(), std::nullopt};
    claim(name, fmt::format("the name \"{}\"", node.name));
    claim(address, "the address " + format_endpoint(node.address));
    hosts_.emplace(node.address.address, node.name);
    if (const auto metrics = table.find("metrics")) {
      node.metrics = metrics->is_integer()
                         ? Endpoint{kLoopback, static_cast<uint16_t>(metrics->number(1, 65535))}
                         : metrics->endpoint();
      claim(*metrics, "the address " + format_endpoint({node.address.address, node.metrics->port}));
    }
    return node;
  }

  Gateway read_gateway(const Setting& table) {
    table.allow_only({"name", "address", "metrics", "threads", "pool"});
    const std::optional<Setting> pool = table.find("pool");
    const std::optional<Setting> threads = table.find("threads");
    return {read_node(table), threads ? static_cast<unsigned>(threads->number(1, kMostThreads)) : 0,
            pool ? pool->name() : ""};
  }

  Machine read_machine(const Setting& table) {
    table.allow_only({"name", "address", "metrics", "zone", "copy_rate"});
    const std::optional<Setting> zone = table.find("zone");
    const std::optional<Setting> rate = table.find("copy_rate");
    Machine machine{read_node(table), zone ? zone->name() : "", rate ? rate->rate() : 0};
    claim(table.require("address", ""), "the machine " + format_address(machine.address.address));
    return machine;
  }

  void read_machines(const Setting& tables) {
    std::set<std::string> zones;
    for (const Setting& table : tables.list()) {
      zones.insert(config_.machines.emplace_back(read_machine(table)).zone);
      if (zones.size() > 1 && zones.contains("")) {
        table.fail("some machines have a \"zone\" and some have none: give each one");
      }
    }
    failure_domains_ = zones.contains("") ? config_.machines.size() : zones.size();
  }

  void read_replicas(const Setting& table, Group& group) {
    const Setting replicas = table.require(
        "replicas", "three, each with a name and an address; or each [[machine]] to place them on");
    const std::vector<Setting> members = replicas.list();
    if (members.size() != kReplicas) {
      replicas.fail("a group has exactly three replicas, and this one lists {}", members.size());
    }
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      members[slot].allow_only({"name", "address", "metrics"});
      group.replicas.at(slot) = read_node(members[slot]);
    }
    if (const auto value = table.find("replace_after");
        value && group.replace_after != Duration::max()) {
      value->fail("a group that lists its \"replicas\" stays on them: take out one of the two");
    }
    group.replace_after = Duration::max();
  }

  void name_replicas(const Setting& name, Group& group) {
    if (failure_domains_ < kReplicas) {
      const bool has_zones = !config_.machines.front().zone.empty();
      name.fail("group \"{}\" needs three {}, and the file has {}: add more{}", group.name,
                has_zones ? "zones" : "machines", failure_domains_,
                has_zones ? ", or take every \"zone\" out" : "");
    }
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const std::string& own = group.replicas.at(slot).name = name_of_placed(group.name, slot);
      claim(name, fmt::format("the name \"{}\"", own));
    }
  }

  Group read_group(const Setting& table) {
    Group group{.is_placed = !config_.machines.empty() && !table.find("replicas"),
                .replace_after = kReplaceAfter};
    const Setting name = table.require("name", "name = \"...\"");
    group.name = group.server.host_name = name.name();
    claim(name, fmt::format("the group name \"{}\"", group.name));
    group.virtual_address =
        read_virtual_address(table.require("virtual_address", "virtual_address = \"198.18.0.1\""));

    if (defaults_) read_shared(defaults_->for_group(group.name), group);
    read_shared(table, group);
    if (group.server.command.empty()) table.require("command", "command = [\"/usr/bin/...\"]");

    if (std::ranges::none_of(config_.gateways, std::bind_front(&Group::uses, &group))) {
      table.require("pool", fmt::format("pool = \"{}\", since every gateway is in a named pool",
                                        config_.gateways.front().pool));
    }

    group.is_placed ? name_replicas(name, group) : read_replicas(table, group);
    check_logs(table, group.server);
    return group;
  }

  void read_shared(const Setting& table, Group& group) const {
    Server& server = group.server;
    if (const auto value = table.find("ports")) group.ports = read_ports(*value);
    if (const auto value = table.find("pool")) group.pools = read_pools(*value);
    if (const auto value = table.find("outbound"))
      group.outbound = read_destinations(*value, group.virtual_address);
    if (const auto value = table.find("command")) server.command = read_command(*value);
    if (const auto value = table.find("daemons")) server.daemons = read_daemons(*value);
    if (const auto value = table.find("directory")) server.directory = value->path();
    if (const auto value = table.find("data")) server.data = read_folders(*value);
    if (const auto value = table.find("logs")) server.logs = read_folders(*value);
    if (const auto value = table.find("user")) {
      server.user =
          value->is_integer() ? std::to_string(value->number(0, UINT32_MAX - 1)) : value->text();
    }
    if (const auto value = table.find("environment")) read_environment(*value, server.environment);
    if (const auto value = table.find("host_name")) {
      server.host_name = value->name();
      server.keeps_host_name = false;
    }
    if (const auto value = table.find("open_files")) server.open_files = value->number(16, 1 << 20);
    if (const auto value = table.find("memory_limit")) {
      server.memory_limit = value->size(16 * kMiB);
      server.memory_may_grow = false;
    }
    if (const auto value = table.find("volume_limit")) server.volume_limit = value->size(kMiB);
    if (const auto value = table.find("stop_signal")) server.stop_signal = value->signal();
    if (const auto value = table.find("stop_timeout")) server.stop_timeout = value->duration();
    if (const auto value = table.find("ignore_sigpipe")) server.ignore_sigpipe = value->flag();
    if (const auto value = table.find("show_snapshots")) server.show_snapshots = value->flag();
    if (const auto value = table.find("log_size")) {
      group.log_size = value->size(4 * kMiB);
      group.log_may_grow = false;
    }
    if (const auto value = table.find("scrub_interval")) group.scrub_interval = value->duration();
    if (const auto value = table.find("computation_limit"))
      group.computation_limit = value->duration();
    if (const auto value = table.find("poll")) group.poll = value->flag();
    if (const auto value = table.find("hold_clock")) group.hold_clock = value->flag();
    if (const auto value = table.find("restart_after_outage"))
      group.restart_after_outage = value->duration_or_never();
    if (const auto value = table.find("replace_after"))
      group.replace_after = value->duration_or_never();
  }

  std::vector<std::string> read_pools(const Setting& setting) const {
    std::vector<std::string> pools;
    for (const Setting& item : setting.is_list() ? setting.list() : std::vector{setting}) {
      const std::string& pool = pools.emplace_back(item.name());
      if (std::ranges::count(config_.gateways, pool, &Gateway::pool) > 0) continue;
      item.fail("no gateway is in the pool \"{0}\": add pool = \"{0}\" to a [[gateway]]", pool);
    }
    if (pools.empty()) setting.fail("\"pool\" names no pool");
    return pools;
  }

  std::vector<std::string> read_folders(const Setting& setting) const {
    std::vector<std::string> folders;
    size_t bytes = 0;
    for (const Setting& item : setting.list()) {
      const std::string folder = item.path();
      if (is_within(config_.key_file, folder)) {
        item.fail("\"{}\" holds the cluster's key, {}, which the server must not see: move the key",
                  folder, config_.key_file.string());
      }
      for (const std::string& other : folders) {
        if (is_within(folder, other) || is_within(other, folder)) {
          item.fail("\"{}\" and \"{}\" overlap: list only the outer one", other, folder);
        }
      }
      folders.push_back(folder);
      if ((bytes += folder.size() + 2) > kMostFolderBytes) {
        item.fail("there are too many folders: list one that holds several of them");
      }
    }
    return folders;
  }

  static void check_logs(const Setting& table, const Server& server) {
    for (const std::string& folder : server.logs) {
      if (std::find(server.data.begin(), server.data.end(), folder) != server.data.end()) {
        table.fail(
            "\"{}\" is in both \"data\" and \"logs\": data is replicated and logs are not, "
            "so choose one",
            folder);
      }
    }
  }

  DualAddress read_virtual_address(const Setting& setting) {
    DualAddress both;
    for (const Setting& item : setting.one_or_more()) {
      const IpAddress address = item.address();
      if (std::exchange(address.is_v4() ? both.v4 : both.v6, address)) {
        item.fail("a group can have one IPv4 address and one IPv6 address, but not two of a kind");
      }
      claim(item, "the virtual address " + address.text());
    }
    if (both.all().empty())
      setting.fail("\"virtual_address\" is empty, so no client could connect");
    return both;
  }

  void check_virtual_addresses(const std::vector<Setting>& groups) const {
    for (const Setting& table : groups) {
      for (const Setting& item : table.require("virtual_address", "").one_or_more()) {
        const IpAddress address = item.address();
        const auto host = hosts_.find(address);
        if (host == hosts_.end() && !address.is_loopback()) continue;
        item.fail(
            "the virtual address {} belongs to {}, whose kernel would reset every "
            "connection: choose one that no host has",
            address.text(),
            host == hosts_.end() ? "every host" : "the host of \"" + host->second + "\"");
      }
    }
  }

  Config config_;
  std::optional<Setting> defaults_;
  std::map<std::string, unsigned> claims_;  // What must be unique, and its line.
  std::map<IpAddress, std::string> hosts_;
  size_t failure_domains_ = 0;
};

template <class Named>
const Named& find_named(const std::vector<Named>& all, std::string_view name, std::string_view kind,
                        const Path& file) {
  std::vector<std::string_view> names;
  for (const Named& candidate : all) {
    if (candidate.name == name) return candidate;
    names.push_back(candidate.name);
  }
  throw Error("{} has no {} named \"{}\"; {}", file.string(), kind, name, suggest(name, names));
}

}  // namespace

const Gateway& Config::gateway(std::string_view name) const {
  return find_named(gateways, name, "gateway", file);
}

const Group& Config::group(std::string_view name) const {
  return find_named(groups, name, "group", file);
}

const Machine& Config::machine(std::string_view name) const {
  return find_named(machines, name, "machine", file);
}

const Machine* Config::machine_at(Ipv4 host) const {
  const auto found = std::ranges::find_if(
      machines, [&](const Machine& machine) { return machine.address.address == host; });
  return found == machines.end() ? nullptr : &*found;
}

std::optional<Endpoint> Machine::metrics_of(Endpoint replica) const {
  if (!metrics) return std::nullopt;
  return Endpoint{metrics->address,
                  static_cast<uint16_t>(metrics->port + replica.port - address.port)};
}

Member Config::replica(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const Group& group : groups) {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      if (group.replicas.at(slot).name == name) return {group, slot};
      names.push_back(group.replicas.at(slot).name);
    }
  }
  throw Error("{} has no replica named \"{}\"; {}", file.string(), name, suggest(name, names));
}

std::string name_of_placed(const std::string& group, Slot slot) {
  return fmt::format("{}-{}", group, "abc"[slot]);
}

bool Group::uses(const Gateway& gateway) const {
  return std::ranges::count(pools, gateway.pool) > 0;
}

std::vector<const Gateway*> Config::gateways_of(const Group& group) const {
  std::vector<const Gateway*> used;
  for (const Gateway& gateway : gateways) {
    if (group.uses(gateway)) used.push_back(&gateway);
  }
  return used;
}

Config part_for(const Config& config, const Gateway& gateway) {
  Config part{config.file, config.key_file};
  std::ranges::copy_if(config.gateways, std::back_inserter(part.gateways),
                       [&](const Gateway& other) { return other.pool == gateway.pool; });
  std::ranges::copy_if(config.groups, std::back_inserter(part.groups),
                       [&](const Group& group) { return group.uses(gateway); });
  return part;
}

Config part_for(const Config& config, const Group& group) {
  Config part{config.file, config.key_file, {}, {group}};
  for (const Gateway* gateway : config.gateways_of(group)) part.gateways.push_back(*gateway);
  return part;
}

void Config::require_ports() const {
  for (const Group& group : groups) {
    if (!group.ports.ranges.empty()) continue;
    throw Error(
        "{}: group \"{}\" has no \"ports\": add those that clients may reach to its [[group]], as "
        "in ports = [445, \"40000-40100\"]. No host's INPUT firewall covers them. ports = \"all\" "
        "publishes whatever the server listens on",
        file.string(), group.name);
  }
}

Config parse_config(std::string_view text, const Path& file) {
  const Path absolute = std::filesystem::absolute(file).lexically_normal();
  try {
    const toml::table root = toml::parse(text);
    return Parser(absolute).parse(Setting(absolute, "the file", root));
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: this is not valid TOML (in UTF-8, with straight quotes): {}",
                absolute.string(), error.source().begin.line, error.description());
  }
}

std::string read_config_text(const Path& file) {
  std::error_code problem;
  const uintmax_t size = std::filesystem::file_size(file, problem);
  if (problem || size > kLargestFile) {
    throw Error("cannot read the configuration {}: {}; name the right file with --config",
                file.string(), problem ? problem.message() : "it is far too large");
  }
  return std::string(text_of(read_file(file)));
}

Config load_config(const Path& file) {
  return parse_config(read_config_text(file), file);
}

}  // namespace understudy::config
