#include "lab/lab.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <sstream>
#include <thread>

#include "base/error.h"
#include "lab/namespaces.h"
#include "lab/process.h"
#include "lab/supervisor.h"

namespace understudy::lab {
namespace {

// Only a folder with this file in it is ever deleted.
constexpr const char* kMarker = ".understudy-lab";
constexpr Duration kPollInterval = 20ms;
constexpr Duration kLongestElection = 5s;

void check_host(const Options& options) {
  for (const auto& [program, package] : {std::pair{"ip", "iproute2"}, {"nft", "nftables"}}) {
    try {
      find_program(program);
    } catch (const Error&) {
      throw Error("the lab needs the program `{}`; install the package {}", program, package);
    }
  }
  if (options.bare) return;
  const Fd device(must(open("/dev/net/tun", O_RDWR | O_CLOEXEC),
                       "the lab needs /dev/net/tun (run as root, or `chmod 666 /dev/net/tun`)"));
}

// Empties the folder of a lab that has died. The result keeps another `up` out while it lives.
Fd claim_folder(const Path& folder) {
  create_directories(folder);
  Fd claim = open_file(folder, O_RDONLY | O_DIRECTORY);
  if (flock(claim.get(), LOCK_EX | LOCK_NB) != 0 || is_supervised(folder)) {
    throw Error("a lab is up in {}; run `understudy lab down`, or set UNDERSTUDY_LAB for another",
                folder.string());
  }
  if (!is_empty(folder) && !exists(folder / kMarker)) {
    throw Error("{} holds other files; set UNDERSTUDY_LAB to a new folder", folder.string());
  }
  for (const auto& entry : std::filesystem::directory_iterator(folder)) remove_all(entry);
  permissions(folder, std::filesystem::perms::owner_all);
  open_file(folder / kMarker, O_WRONLY | O_CREAT | O_EXCL);
  return claim;
}

// The last thing that a node said, and how it ended.
std::string last_words(const Path& log) {
  std::istringstream lines{std::string(text_of(read_file(log)))};
  std::string previous;
  std::string last;
  for (std::string line; std::getline(lines, line);) previous = std::exchange(last, line);
  return previous.empty() ? last : fmt::format("{} ({})", previous, last);
}

bool is_listening(pid_t process) {
  const std::string_view listening = ":0000 0A ";
  return std::ranges::any_of(std::array{"tcp", "tcp6"}, [&](const char* table) {
    const Path path = fmt::format("/proc/{}/net/{}", process, table);
    return exists(path) && text_of(read_file(path)).find(listening) != std::string_view::npos;
  });
}

std::string primary_of(const Json& group) {
  const Json primary = group.value("primary", Json());
  return primary.is_string() ? primary.get<std::string>() : "";
}

// In a fleet, that is not the replica's own name.
std::string host_of(const Json& replica) {
  const Json machine = replica.value("machine", Json());
  return machine.is_string() ? machine : replica["name"];
}

// Empty if it has none.
std::string host_of_primary(const Json& group) {
  for (const Json& replica : group["replicas"]) {
    if (replica["name"] == primary_of(group)) return host_of(replica);
  }
  return "";
}

// The first, if the name is empty.
Json group_named(const Json& status, const std::string& name) {
  for (const Json& group : status.at("groups")) {
    if (name.empty() || group["name"] == name) return group;
  }
  throw Error("the lab has no group `{}`; `understudy lab status` lists them", name);
}

// The primary's latest notice quotes a server that has exited.
std::string last_news(const Json& group, const Json& primary) {
  for (const Json& replica : group["replicas"]) {
    const Words notices = replica.value("notices", Words());
    if (host_of(replica) == primary.value("name", "") && !notices.empty()) return notices.back();
  }
  return "the last of its primary's log is: " + last_words(primary["log"]);
}

}  // namespace

Path chosen_folder() {
  const char* chosen = getenv("UNDERSTUDY_LAB");
  Path folder = chosen && *chosen ? std::filesystem::absolute(chosen)
                                  : Path(fmt::format("/var/tmp/understudy-lab-{}", geteuid()));
  struct stat status {};
  if (lstat(folder.c_str(), &status) == 0 &&
      (status.st_uid != geteuid() || !S_ISDIR(status.st_mode))) {
    throw Error("{} is not a folder of yours; set UNDERSTUDY_LAB to a new folder", folder.string());
  }
  return folder;
}

void bring_up(const Path& folder, const Options& options) {
  const Plan plan(folder, options);
  const std::string config = plan.config_text();
  const Instant deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
  check_host(options);
  const Fd claim = claim_folder(folder);
  try {
    if (!options.bare) {
      Job({plan.options().program, "keygen", plan.key_file()}).finish();
      write_at(open_file(plan.config_file(), O_WRONLY | O_CREAT).get(), bytes_of(config), 0);
    }
    start_supervisor(plan);
    send_request(folder, {{"op", "boot"}});
    Lab lab(folder);
    if (!options.bare) lab.form_groups(deadline);
    lab.await_ready(deadline);
    if (plan.is_a_fleet() && options.spares > 0) {
      replace_file(plan.config_file(), bytes_of(plan.config_text(true)));
      lab.add_spares(deadline);
    }
    lab.request({{"op", "adopt"}, {"owner", options.owner}});
  } catch (const std::exception&) {
    bring_down(folder);
    throw;
  }
}

void bring_down(const Path& folder) {
  if (is_supervised(folder)) {
    send_request(folder, {{"op", "down"}});
  } else if (exists(folder / kMarker)) {
    remove_all(folder);
  }
}

Lab::Lab(Path folder) : folder_(std::move(folder)) {
  request({{"op", "describe"}});
}

void Lab::request(const Json& request) {
  layout_ = send_request(folder_, request);
  if (layout_.empty()) throw Error("the lab in {} is still starting", folder_.string());
}

const Json& Lab::machine(const std::string& name) const {
  for (const Json& machine : layout_["machines"]) {
    if (machine["name"] == name) return machine;
  }
  throw Error("the lab has no machine `{}`; `understudy lab machines` lists them", name);
}

Words Lab::machines_that_are(std::initializer_list<std::string_view> states) const {
  Words names;
  for (const Json& machine : layout_["machines"]) {
    const bool is_idle =
        machine["kind"] == "spare" && (machine["state"] == "stopped" || !is_a_fleet());
    if (machine["kind"] == "client" || is_idle) continue;
    if (std::ranges::count(states, machine["state"].get<std::string>()) != 0) {
      names.push_back(machine["name"]);
    }
  }
  return names;
}

std::function<void()> Lab::entering_router() const {
  return [this] { enter_lab(layout_["supervisor"], layout_["router_namespace"]); };
}

std::string Lab::run_status(const Words& options) const {
  Words command{layout_["program"], "status", "--config", layout_["config"]};
  command.insert(command.end(), options.begin(), options.end());
  Job job(command, "", entering_router());
  job.wait_until(kNever);
  // A group that is not healthy makes it fail too.
  if (job.output().empty()) job.finish();
  return job.output();
}

Json Lab::status() const {
  if (!layout_["bare"]) return Json::parse(run_status({"--json"}));
  Json groups;
  for (const Json& server : layout_["machines"]) {
    if (server["kind"] != "server") continue;
    const bool ready = server["state"] == "running" && is_listening(server["pid"]);
    const Json replica{{"name", server["name"]}, {"role", "primary"}, {"ready", ready}};
    groups.push_back({{"name", server["group"]},
                      {"epoch", 0},
                      {"primary", server["name"]},
                      {"replicas", Json::array({replica})}});
  }
  return {{"groups", groups}};
}

std::string Lab::status_text() const {
  return layout_["bare"] ? "The servers run bare, without protection.\n" : run_status({});
}

std::string Lab::resolve(const std::string& target, const std::string& group_name) const {
  if (target != "primary" && target != "backup") return target;
  const Instant deadline = Clock::now() + kLongestElection;
  while (true) {
    const Json group = group_named(status(), group_name);
    std::string primary = host_of_primary(group);
    if (target == "primary" && !primary.empty()) return primary;
    for (const Json& replica : group["replicas"]) {
      if (target == "backup" && replica["role"] == "backup") return host_of(replica);
    }
    if (Clock::now() > deadline) {
      throw Error("{} has no {} now; name a machine", group["name"].get<std::string>(), target);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void Lab::check_none_stopped(const Words& running) {
  request({{"op", "describe"}});
  for (const std::string& name : running) {
    if (machine(name)["state"] != "stopped") continue;
    throw Error("{} stopped: {}", name, last_words(machine(name)["log"]));
  }
}

void Lab::await_services(const Words& nodes, Instant deadline) {
  const auto listens = [this](const std::string& name) {
    return is_listening(machine(name)["pid"]);
  };
  for (check_none_stopped(nodes); !std::ranges::all_of(nodes, listens); check_none_stopped(nodes)) {
    if (Clock::now() > deadline) throw Error("the machines did not start in time");
    std::this_thread::sleep_for(kPollInterval);
  }
}

void Lab::add_spares(Instant deadline) {
  Words spares;
  for (const Json& machine : layout_["machines"]) {
    if (machine["kind"] == "spare") spares.push_back(machine["name"]);
  }
  request({{"op", "start"}, {"machines", spares}, {"program", ""}, {"environment", Words()}});
  await_services(spares, deadline);
  Job({layout_["program"], "apply", layout_["config"]}, "", entering_router()).finish();
}

void Lab::form_groups(Instant deadline) {
  const Words nodes = machines_that_are({"running", "stopped"});
  Words command{layout_["program"], "init", "--config", layout_["config"]};
  if (is_a_fleet()) {
    await_services(nodes, deadline);
    // Every machine sees the host's files.
    command.insert(command.end(), {"--from", "any"});
  }
  Job init(command, "", entering_router());
  while (!init.wait_until(Clock::now() + kPollInterval)) {
    check_none_stopped(nodes);
    if (Clock::now() > deadline) throw Error("the groups did not form in time: {}", init.errors());
  }
  check_none_stopped(nodes);
  try {
    init.finish();
  } catch (const Error& error) {
    if (std::string_view(error.what()).find("cannot form group") != std::string_view::npos) throw;
    // Its advice is to read the logs, which go with the lab.
    const std::string reason = reason_not_ready();
    if (reason.empty()) throw;
    throw Error("{}", reason);
  }
}

std::string Lab::reason_not_ready() const {
  // A machine's replicas outlive its service.
  const auto runs_replicas = [this](const Json& host) {
    return host["state"] == "running" || (is_a_fleet() && host["state"] == "stopped");
  };
  const Json now = status();
  for (const Json& group : now.at("groups")) {
    const std::string name = group["name"];
    const std::string primary = host_of_primary(group);
    if (primary.empty() || !runs_replicas(machine(primary))) return name + " has no primary";
    if (group.value("state", "") == "down") {
      return fmt::format("{} is down ({}); {}", name, group.value("why", ""),
                         last_news(group, machine(primary)));
    }
    for (const Json& replica : group["replicas"]) {
      const Json& host = machine(host_of(replica));
      if (!runs_replicas(host) || replica["ready"] == true) continue;
      return fmt::format("{} is not ready ({}); the last of its log is: {}", host.value("name", ""),
                         replica.value("why", "it does not listen"), last_words(host["log"]));
    }
  }
  return "";
}

void Lab::await_ready(Instant deadline) {
  const Words running =
      layout_["bare"] ? machines_that_are({"running", "stopped"}) : machines_that_are({"running"});
  while (true) {
    check_none_stopped(running);
    const std::string reason = reason_not_ready();
    if (reason.empty()) return;
    if (Clock::now() > deadline) throw Error("gave up waiting (see --timeout): {}", reason);
    std::this_thread::sleep_for(kPollInterval);
  }
}

void Lab::execute_on(const std::string& name, const Words& command) const {
  Words addresses;
  for (const Json& group : layout_["groups"]) addresses.push_back(group["virtual_address"]);
  setenv("UNDERSTUDY_ADDRESS", addresses[0].c_str(), 1);
  setenv("UNDERSTUDY_ADDRESSES", fmt::to_string(fmt::join(addresses, ",")).c_str(), 1);
  setenv("UNDERSTUDY_CONFIG", layout_["config"].get<std::string>().c_str(), 1);
  setenv("UNDERSTUDY_LAB", folder_.c_str(), 1);
  enter_lab(layout_["supervisor"],
            name == kRouter ? layout_["router_namespace"] : machine(name)["namespace"]);
  execute(command);
}

}  // namespace understudy::lab
