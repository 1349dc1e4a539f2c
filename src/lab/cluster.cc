#include "lab/cluster.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.h"
#include "base/process.h"
#include "base/report.h"
#include "lab/process.h"

namespace understudy::lab {

Cluster::Cluster(const Plan& plan) : plan_(plan), network_(plan) {
  for (const Machine& machine : plan.machines()) {
    if (machine.kind == Kind::kGateway) chosen_gateways_.push_back(machine.name);
    if (machine.kind == Kind::kClient || machine.kind == Kind::kSpare) continue;
    launch(machine, plan.options().program, {});
  }
  update_route();
}

Cluster::~Cluster() {
  try {
    kill_processes_in(network_.all_namespaces());
  } catch (const std::exception& error) {
    report_error("{}", error.what());
  }
  reap_children();
}

std::string_view Cluster::state_of(const Machine& machine) const {
  if (faults_.crashed.contains(machine.name)) return "crashed";
  if (faults_.paused.contains(machine.name)) return "paused";
  if (running_.contains(machine.name) || machine.kind == Kind::kClient) return "running";
  return "stopped";
}

Json Cluster::describe() {
  reap_children();
  Json lab{{"folder", plan_.folder()},
           {"config", plan_.config_file()},
           {"program", plan_.options().program},
           {"fleet", plan_.is_a_fleet()},
           {"bare", plan_.options().bare},
           {"supervisor", getpid()},
           {"router_namespace", network_.namespace_of(kRouter).get()}};
  for (const Group& group : plan_.groups()) {
    lab["groups"].push_back(
        {{"name", group.name},
         {"virtual_address", plan_.families().back().address(group.virtual_address)}});
  }
  for (const Machine& machine : plan_.machines()) {
    const auto process = running_.find(machine.name);
    lab["machines"].push_back({{"name", machine.name},
                               {"kind", name_of(machine.kind)},
                               {"group", machine.group},
                               {"address", machine.address},
                               {"zone", machine.zone},
                               {"state", state_of(machine)},
                               {"pid", process == running_.end() ? Json() : Json(process->second)},
                               {"log", plan_.log_file(machine)},
                               {"state_folder", plan_.state_folder(machine)},
                               {"namespace", network_.namespace_of(machine.name).get()}});
  }
  return lab;
}

void Cluster::launch(const Machine& machine, const Path& program, const Words& environment) {
  const Fd log = open_file(plan_.log_file(machine), O_WRONLY | O_CREAT | O_APPEND);
  running_[machine.name] = spawn(plan_.command(machine, program), [&] {
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    setsid();
    must(setns(network_.namespace_of(machine.name).get(), CLONE_NEWNET), "cannot enter the lab");
    if (machine.kind == Kind::kBareServer) current_path(plan_.working_directory());
    // As systemd does. Releases before 0.8.0 would refuse the option.
    if (machine.kind == Kind::kGateway)
      setenv("STATE_DIRECTORY", plan_.state_folder(machine).c_str(), 1);
    for (const std::string& setting : environment) putenv(strdup(setting.c_str()));
  });
}

void Cluster::reap_children() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto node = std::find_if(running_.begin(), running_.end(),
                                   [&](const auto& entry) { return entry.second == pid; });
    if (node == running_.end()) continue;
    const std::string line = fmt::format("lab: {} {}\n", node->first, describe_exit(status));
    const Fd log(
        open(plan_.log_file(plan_.machine(node->first)).c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    std::ignore = write(log.get(), line.data(), line.size());
    running_.erase(node);
  }
}

std::vector<int> Cluster::namespaces_of(const Words& names) const {
  std::vector<int> namespaces;
  for (const std::string& name : names) {
    if (plan_.machine(name).kind == Kind::kClient) {
      throw Error("the client machine runs no node; it can only be cut or shaped");
    }
    namespaces.push_back(network_.namespace_of(name).get());
  }
  return namespaces;
}

void Cluster::start(const Words& names, const Path& program, const Words& environment) {
  reap_children();
  namespaces_of(names);
  for (const std::string& name : names) {
    if (running_.contains(name)) throw Error("{} is already running", name);
  }
  for (const std::string& name : names) {
    if (faults_.crashed.erase(name) != 0) network_.reboot(plan_.machine(name));
    faults_.paused.erase(name);
  }
  network_.apply(faults_);
  for (const std::string& name : names) {
    launch(plan_.machine(name), program.empty() ? plan_.options().program : program, environment);
  }
  for (const std::string& name : names) {
    if (plan_.machine(name).kind == Kind::kGateway) await_gateway(name);
  }
  update_route();
}

// As with a routing protocol, a gateway draws traffic only once it has a route of its own. The
// routes that its last process left are none.
void Cluster::await_gateway(const std::string& name) {
  const pid_t pid = running_.at(name);
  const Fd process = open_process(pid);
  const Ipv4 address = parse_address(plan_.groups().back().virtual_address);
  const std::string route = fmt::format("us-{:08x}\t{:08X}\t", address, htonl(address));
  const Instant deadline = Clock::now() + 5s;
  while (!await_exit(process, Clock::now() + 20ms) && Clock::now() < deadline) {
    if (text_of(read_file(fmt::format("/proc/{}/net/route", pid))).find(route) !=
        std::string_view::npos) {
      return;
    }
  }
}

void Cluster::stop(const Words& names) {
  resume(names);
  reap_children();
  std::vector<Fd> processes;
  for (const std::string& name : names) {
    if (!running_.contains(name)) continue;
    signal_process(processes.emplace_back(open_process(running_[name])), SIGTERM);
  }
  const Instant deadline = Clock::now() + 30s;
  for (const Fd& process : processes) {
    if (!await_exit(process, deadline)) throw Error("a node has ignored SIGTERM for 30 s");
  }
  reap_children();
  update_route();
}

void Cluster::crash(const Words& names) {
  const std::vector<int> namespaces = namespaces_of(names);
  for (const std::string& name : names) {
    faults_.crashed.insert(name);
    faults_.paused.erase(name);
  }
  network_.apply(faults_);
  update_route();
  kill_processes_in(namespaces);
  for (const std::string& name : names) {
    if (running_.contains(name)) await_exit(open_process(running_[name]), Clock::now() + 60s);
  }
  reap_children();
}

void Cluster::wipe(const Words& names) {
  crash(names);
  for (const std::string& name : names) remove_all(plan_.state_folder(plan_.machine(name)));
}

void Cluster::pause(const Words& names) {
  for (const Fd& process : processes_in(namespaces_of(names))) signal_process(process, SIGSTOP);
  for (const std::string& name : names) {
    if (!faults_.crashed.contains(name)) faults_.paused.insert(name);
  }
  network_.apply(faults_);
}

void Cluster::resume(const Words& names) {
  const std::vector<int> namespaces = namespaces_of(names);
  size_t resumed = 0;
  for (const std::string& name : names) resumed += faults_.paused.erase(name);
  if (resumed == 0) return;
  network_.apply(faults_);
  for (const Fd& process : processes_in(namespaces)) signal_process(process, SIGCONT);
}

void Cluster::cut(const std::vector<Link>& links) {
  for (const Link& link : links) faults_.links[link].cut = true;
  network_.apply(faults_);
  update_route();
}

void Cluster::shape(const std::vector<Link>& links, Duration delay, double loss_percent) {
  Faults changed = faults_;
  for (const Link& link : links) {
    changed.links[link].delay = delay;
    changed.links[link].loss_percent = loss_percent;
  }
  network_.apply(changed);
  faults_ = std::move(changed);
}

void Cluster::heal(const std::vector<Link>& links) {
  std::erase_if(faults_.links, [&](const auto& fault) {
    return links.empty() || std::any_of(links.begin(), links.end(), [&](const Link& link) {
             return (link.from.empty() || link.from == fault.first.from) &&
                    (link.to.empty() || link.to == fault.first.to);
           });
  });
  network_.apply(faults_);
  update_route();
}

void Cluster::route_through(const Words& gateways, const Words& standby) {
  for (const Words& names : {gateways, standby}) {
    for (const std::string& name : names) {
      if (plan_.machine(name).kind != Kind::kGateway) throw Error("{} is not a gateway", name);
    }
  }
  chosen_gateways_ = gateways;
  standby_gateways_ = standby;
  update_route();
}

// The router withdraws a gateway that it has lost, unless no other is left.
Words Cluster::next_hops(const Words& chosen, const Words& standby) const {
  const auto is_lost = [this](const std::string& name) {
    const auto fault = faults_.links.find({name, ""});
    const bool cut_off = fault != faults_.links.end() && fault->second.cut;
    return !running_.contains(name) || faults_.crashed.contains(name) || cut_off;
  };
  for (Words usable : {chosen, standby}) {
    std::erase_if(usable, is_lost);
    if (!usable.empty()) return usable;
  }
  return chosen;
}

// A group's flows go to its first pool, unless none of that pool's gateways is chosen.
void Cluster::update_route() {
  const Words any = next_hops(chosen_gateways_, standby_gateways_);
  std::map<std::string, Words> routes{{kVirtualNetwork, any}};
  for (const Group& group : plan_.groups()) {
    if (group.pool.empty()) continue;
    const auto own = [&](Words names) {
      std::erase_if(names,
                    [&](const auto& name) { return plan_.machine(name).pool != group.pool; });
      return names;
    };
    const Words hops = next_hops(own(chosen_gateways_), own(standby_gateways_));
    routes[group.virtual_address] = hops.empty() ? any : hops;
  }
  network_.route_through(routes);
}

}  // namespace understudy::lab
