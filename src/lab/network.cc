#include "lab/network.h"

#include "base/error.h"
#include "lab/namespaces.h"
#include "lab/process.h"

namespace understudy::lab {
namespace {

// Neighbours are fixed, because the kernel's table for learned ones holds 1,024 for the whole host.
constexpr const char* kRouterMac = "02:00:00:00:00:01";
constexpr const char* kMachineMac = "02:00:00:00:00:02";
constexpr int kFirstDelayMark = 1000;
constexpr size_t kMaxDelayLines = 64;

void run_ip(std::string_view commands, Family family = {}) {
  Job({"ip", family.is_v6 ? "-6" : "-4", "-batch", "-"}, commands).finish();
}

void set_ipv4(const std::string& name, std::string_view value) {
  write_setting("/proc/sys/net/ipv4/" + name, value);
}

void prepare_stack(bool forwards, const Options& options) {
  set_ipv4("ip_forward", forwards ? "1" : "0");
  set_ipv4("conf/all/rp_filter", "0");
  set_ipv4("conf/default/rp_filter", "0");
  const Path ipv6 = "/proc/sys/net/ipv6";
  if (options.ipv6) {
    write_setting(ipv6 / "conf/all/forwarding", forwards ? "1" : "0");
    write_setting(ipv6 / "conf/default/accept_dad", "0");
    write_setting(ipv6 / "fib_multipath_hash_policy", "1");
  } else if (exists(ipv6)) {
    write_setting(ipv6 / "conf/default/disable_ipv6", "1");
  }
}

std::string port_of(const std::string& machine) {
  return "to-" + machine;
}

std::string link_settings(const Machine& machine, const Options& options) {
  const bool single_segments =
      !options.offload && (machine.kind == Kind::kClient || machine.kind == Kind::kGateway);
  return fmt::format("mtu {}{}", machine.kind == Kind::kClient ? options.client_mtu : 1500,
                     single_segments ? " gso_max_segs 1" : "");
}

}  // namespace

Network::Network(const Plan& plan) : plan_(plan) {
  namespaces_[kRouter] = current_network();
  prepare_stack(true, plan.options());
  set_ipv4("fib_multipath_hash_policy", "1");
  for (const Family family : plan.families()) {
    run_ip(fmt::format("link set lo up\naddress add {} dev lo\n", family.address(kRouterAddress)),
           family);
  }
  attach(plan.machines());
}

std::vector<int> Network::all_namespaces() const {
  std::vector<int> all;
  all.reserve(namespaces_.size());
  for (const auto& [name, fd] : namespaces_) all.push_back(fd.get());
  return all;
}

void Network::reboot(const Machine& machine) {
  run_ip(fmt::format("link delete {}\n", port_of(machine.name)));
  attach({machine});
}

void Network::attach(const std::vector<Machine>& machines) {
  std::string commands;
  for (const Machine& machine : machines) {
    const NetworkVisit visit(namespaces_[machine.name] = create_network());
    prepare_stack(machine.kind == Kind::kGateway, plan_.options());
    commands += wire_commands(machine);
  }
  run_ip(commands);
  for (const Family family : plan_.families()) {
    commands.clear();
    for (const Machine& machine : machines) {
      commands += fmt::format(
          "neighbour add {0} lladdr {1} dev {2} nud permanent\n"
          "route add {0} dev {2}\n",
          family.address(machine.address), kMachineMac, port_of(machine.name));
      configure(machine, family);
    }
    run_ip(commands, family);
  }
}

std::string Network::wire_commands(const Machine& machine) const {
  return fmt::format(
      "link add {0} address {1} {2} type veth peer name eth0 address {3} {2} netns "
      "/proc/{4}/fd/{5}\n"
      "link set {0} up\n",
      port_of(machine.name), kRouterMac, link_settings(machine, plan_.options()), kMachineMac,
      getpid(), namespace_of(machine.name).get());
}

void Network::configure(const Machine& machine, Family family) const {
  const NetworkVisit visit(namespace_of(machine.name));
  std::string commands = fmt::format(
      "link set lo up\n"
      "address add {0} dev eth0\n"
      "link set eth0 up\n"
      "neighbour add {1} lladdr {2} dev eth0 nud permanent\n"
      "route add default via {1} dev eth0 onlink\n",
      family.address(machine.address), family.address(kRouterAddress), kRouterMac);
  // Otherwise packets would bounce between the router and a gateway that has yet to start.
  // A blackhole route would also stop its servers' packets for other pools.
  if (machine.kind == Kind::kGateway) {
    commands += fmt::format(
        "rule add pref 100 iif eth0 to {0} lookup main suppress_prefixlength 0\n"
        "rule add pref 101 iif eth0 to {0} blackhole\n",
        family.address(kVirtualNetwork));
  }
  if (machine.kind == Kind::kClient) set_ipv4("ip_local_port_range", "1024 65535");
  run_ip(commands, family);
}

void Network::route_through(const std::map<std::string, Words>& gateways) {
  for (const Family family : plan_.families()) {
    std::string commands;
    for (const auto& [destination, names] : gateways) {
      if (names.empty()) continue;
      commands += "route replace " + family.address(destination);
      for (const std::string& name : names) {
        commands += fmt::format(" nexthop via {} dev {} onlink",
                                family.address(plan_.machine(name).address), port_of(name));
      }
      commands += "\n";
    }
    if (!commands.empty()) run_ip(commands, family);
  }
}

// A delayed packet crosses the router twice, and each match must hold exactly once. A gateway is
// known by its port, since it also sends from and receives for the virtual addresses.
std::string Network::match_for_drop(const Link& link, Family family) const {
  if (link.from.empty()) return fmt::format("oifname {}", port_of(link.to));
  if (link.to.empty() || plan_.machine(link.to).kind != Kind::kGateway) {
    return match_for_delay(link, family);
  }
  return fmt::format("{} saddr {} oifname {}", family.table(),
                     family.address(plan_.machine(link.from).address), port_of(link.to));
}

// This is decided before routing, when the gateway for a client's packet is not yet known.
std::string Network::match_for_delay(const Link& link, Family family) const {
  std::string match = fmt::format("iifname \"{}\"", port_of(link.from.empty() ? "*" : link.from));
  if (link.to.empty()) return match;
  const Machine& to = plan_.machine(link.to);
  return fmt::format("{} {} daddr {{ {}, {} }}", match, family.table(), family.address(to.address),
                     family.address(to.kind == Kind::kGateway ? kVirtualNetwork : to.address));
}

int Network::delay_mark(Duration delay) {
  if (const auto known = delay_marks_.find(delay); known != delay_marks_.end()) {
    return known->second;
  }
  if (delay_lines_.size() == kMaxDelayLines) {
    throw Error("a lab can use {} different delays; reuse an earlier one", kMaxDelayLines);
  }
  const int mark = kFirstDelayMark + static_cast<int>(delay_lines_.size());
  delay_lines_.push_back(std::make_unique<DelayLine>(fmt::format("delay{}", mark), delay));
  for (const Family family : plan_.families()) {
    run_ip(fmt::format("link set delay{0} txqueuelen 30000 up\n"
                       "route add default dev delay{0} table {0}\n"
                       "rule add fwmark {0} lookup {0}\n",
                       mark),
           family);
  }
  return delay_marks_[delay] = mark;
}

std::string Network::rules_for(const Faults& faults, Family family) {
  std::string rules = fmt::format(
      "add table {0} lab\n"
      "add chain {0} lab delays {{ type filter hook prerouting priority 0; }}\n"
      "add chain {0} lab drops {{ type filter hook forward priority 0; }}\n"
      "add chain {0} lab own {{ type filter hook output priority 0; }}\n",
      family.table());
  const auto add = [&](std::string_view chain, std::string_view match, std::string_view action) {
    rules += fmt::format("add rule {} lab {} {} {}\n", family.table(), chain, match, action);
  };
  for (const std::string& machine : faults.crashed) {
    add("drops", match_for_drop({machine, ""}, family), "drop");
    add("drops", match_for_drop({"", machine}, family), "drop");
  }
  for (const std::string& machine : faults.paused) {
    add("own", match_for_drop({"", machine}, family), "meta l4proto tcp reject with tcp reset");
  }
  for (const auto& [link, impairment] : faults.links) {
    const auto lost_per_million = static_cast<int>(impairment.loss_percent * 10'000);
    if (impairment.cut || impairment.loss_percent >= 100) {
      add("drops", match_for_drop(link, family), "drop");
    } else if (lost_per_million > 0) {
      add("drops", match_for_drop(link, family),
          fmt::format("numgen random mod 1000000 < {} drop", lost_per_million));
    }
    if (impairment.delay > 0ns) {
      add("delays", match_for_delay(link, family),
          fmt::format("meta mark set {}", delay_mark(impairment.delay)));
    }
  }
  return rules;
}

void Network::apply(const Faults& faults) {
  std::string rules = "flush ruleset\n";
  for (const Family family : plan_.families()) rules += rules_for(faults, family);
  Job({"nft", "-f", "-"}, rules).finish();
}

}  // namespace understudy::lab
