#include "lab/plan.h"

#include <toml++/toml.h>

#include <sstream>

#include "base/error.h"
#include "base/process.h"
#include "lab/process.h"

namespace understudy::lab {
namespace {

constexpr int kNodePort = 7400;
// Nobody would watch a lab for ten minutes.
constexpr const char* kSoonReplaced = "replace_after = '10s'";

toml::table with_settings(toml::table table, const Words& settings) {
  for (const std::string& line : settings) {
    try {
      for (auto&& [key, value] : toml::parse(line)) table.insert_or_assign(key, value);
    } catch (const toml::parse_error& error) {
      throw Error("the setting `{}` is not TOML ({}); write it like 'user = \"nobody\"'", line,
                  error.description());
    }
  }
  return table;
}

toml::table node_table(const Machine& machine) {
  return toml::table{{"name", machine.name},
                     {"address", fmt::format("{}:{}", machine.address, kNodePort)}};
}

toml::table in_pool(const std::string& pool, toml::table table) {
  if (!pool.empty()) table.insert("pool", pool);
  return table;
}

template <class Texts>
toml::array array_of(const Texts& texts) {
  toml::array array;
  for (const auto& text : texts) array.push_back(std::string(text));
  return array;
}

}  // namespace

std::string_view name_of(Kind kind) {
  constexpr std::array kNames{"client", "gateway", "replica", "spare", "server", "machine"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string Family::address(const std::string& of_v4) const {
  if (!is_v6) return of_v4;
  const size_t slash = of_v4.find('/');
  const std::string own = IpAddress::parse("fd00::" + of_v4.substr(0, slash)).text();
  return slash == std::string::npos
             ? own
             : fmt::format("{}/{}", own, 96 + std::stoi(of_v4.substr(slash + 1)));
}

std::vector<Family> Plan::families() const {
  return options_.ipv6 ? std::vector<Family>{{false}, {true}} : std::vector<Family>(1);
}

Plan::Plan(Path folder, Options options)
    : folder_(std::move(folder)), options_(std::move(options)) {
  options_.server.at(0) = find_program(options_.server.at(0));
  options_.program = find_program(options_.program);
  for (Path& data : options_.data) {
    if (!is_directory(data)) throw Error("--data {} is not a folder; create it", data.string());
    data = (absolute(data) / "").lexically_normal().parent_path();
  }
  working_directory_ = options_.data.empty() ? std::filesystem::current_path() : options_.data[0];

  if (options_.pools > options_.gateways) {
    throw Error("each pool needs a gateway: add --gateways {}", options_.pools);
  }
  machines_.push_back({kClient, Kind::kClient, "10.1.0.2"});
  for (int i = 1; i <= options_.gateways && !options_.bare; ++i) {
    machines_.push_back(
        {fmt::format("g{}", i), Kind::kGateway, fmt::format("10.1.1.{}", i), "", pool_of(i)});
  }
  for (int i = 1; i <= options_.groups; ++i) add_group(i);
  for (int i = 1; i <= options_.machines; ++i) {
    machines_.push_back({.name = fmt::format("m{}", i),
                         .kind = Kind::kShared,
                         .address = fmt::format("10.1.6.{}", i),
                         .zone = zone_of(i)});
  }
  for (int i = 1; i <= options_.spares; ++i) {
    machines_.push_back({.name = fmt::format("spare{}", i),
                         .kind = Kind::kSpare,
                         .address = fmt::format("10.1.5.{}", i),
                         .zone = zone_of(i)});
  }
}

std::string Plan::zone_of(int number) const {
  return is_a_fleet() && options_.zones > 0
             ? fmt::format("zone{}", (number - 1) % options_.zones + 1)
             : "";
}

std::string Plan::pool_of(int number) const {
  return options_.pools == 1 ? "" : fmt::format("pool{}", (number - 1) % options_.pools + 1);
}

void Plan::add_group(int number) {
  const Group group{fmt::format("group{}", number), fmt::format("198.18.0.{}", number),
                    pool_of(number)};
  const std::string suffix = options_.groups == 1 ? "" : std::to_string(number);
  groups_.push_back(group);
  if (options_.bare) {
    machines_.push_back({"a" + suffix, Kind::kBareServer, group.virtual_address, group.name});
    return;
  }
  for (int slot = 0; slot < 3 && !is_a_fleet(); ++slot) {
    machines_.push_back({"abc"[slot] + suffix, Kind::kReplica,
                         fmt::format("10.1.{}.{}", 2 + slot, number), group.name});
  }
}

const Machine& Plan::machine(const std::string& name) const {
  for (const Machine& machine : machines_) {
    if (machine.name == name) return machine;
  }
  throw Error("the lab has no machine `{}`; `understudy lab machines` lists them", name);
}

std::string Plan::config_text(bool with_spares) const {
  toml::array gateways;
  for (const Machine& machine : machines_) {
    if (machine.kind != Kind::kGateway) continue;
    gateways.push_back(
        with_settings(in_pool(machine.pool, node_table(machine)), options_.gateway_settings));
  }
  const toml::table server{{"ports", "all"},
                           {"command", array_of(options_.server)},
                           {"directory", working_directory_.string()},
                           {"data", array_of(options_.data)}};
  toml::array groups;
  for (const Group& group : groups_) {
    toml::table table = in_pool(group.pool, is_a_fleet() ? toml::table() : server);
    table.insert("name", group.name);
    table.insert("virtual_address", group.virtual_address);
    if (options_.ipv6) {
      table.insert_or_assign(
          "virtual_address",
          toml::array{group.virtual_address, families().back().address(group.virtual_address)});
    }
    toml::array replicas;
    for (const Machine& machine : machines_) {
      if (machine.group == group.name) replicas.push_back(node_table(machine));
    }
    if (!is_a_fleet()) table.insert("replicas", replicas);
    groups.push_back(is_a_fleet() ? table : with_settings(table, options_.group_settings));
  }
  toml::table top{{"key_file", key_file().string()}, {"gateway", gateways}, {"group", groups}};
  if (is_a_fleet()) {
    toml::array shared;
    for (const Machine& machine : machines_) {
      if (machine.kind != Kind::kShared && !(machine.kind == Kind::kSpare && with_spares)) continue;
      toml::table table = node_table(machine);
      if (!machine.zone.empty()) table.insert("zone", machine.zone);
      shared.push_back(with_settings(table, options_.machine_settings));
    }
    top.insert("machine", shared);
    // So that `create` has them too.
    top.insert("defaults",
               with_settings(with_settings(server, {kSoonReplaced}), options_.group_settings));
  }
  const toml::table file = with_settings(top, options_.top_settings);
  std::ostringstream text;
  text << toml::toml_formatter(file, toml::format_flags::none) << '\n';
  return text.str();
}

std::string Plan::hosts_text() const {
  std::string text = fmt::format("127.0.0.1 localhost\n127.0.1.1 {}\n{} {}\n", name_of_this_host(),
                                 kRouterAddress, kRouter);
  for (const Machine& machine : machines_) {
    for (const Family family : families()) {
      text += fmt::format("{} {}\n", family.address(machine.address), machine.name);
    }
  }
  const Family family = families().back();
  for (const Group& group : groups_) {
    text += fmt::format("{} {}\n", family.address(group.virtual_address), group.name);
  }
  return text + fmt::format("{} server\n", family.address(groups_[0].virtual_address));
}

Words Plan::command(const Machine& machine, const Path& program) const {
  switch (machine.kind) {
    case Kind::kGateway:
      return {program, "gateway", "--config", config_file(), "--name", machine.name};
    case Kind::kReplica:
    case Kind::kSpare:
    case Kind::kShared:
      return {program,    is_a_fleet() ? "machine" : "replica",
              "--config", config_file(),
              "--name",   machine.name,
              "--state",  state_folder(machine)};
    case Kind::kBareServer:
      return options_.server;
    case Kind::kClient:
      break;
  }
  return {};
}

}  // namespace understudy::lab
