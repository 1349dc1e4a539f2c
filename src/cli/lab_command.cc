// `understudy lab`: a whole cluster on this machine, and faults to try on it.
#include "base/error.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "lab/lab.h"
#include "lab/process.h"

namespace understudy::cli {
namespace {

using lab::Json;
using lab::Lab;
using lab::Words;

// The machines or links that a command acts on.
struct Targets {
  Words machines;
  std::string group;
  std::string from;
  std::string to;
};

std::shared_ptr<Targets> add_machine_options(CLI::App& command, std::string_view by_default) {
  auto targets = std::make_shared<Targets>();
  command.add_option("machine", targets->machines,
                     fmt::format("Names, `primary` or `backup` (default: {})", by_default));
  command.add_option("--group", targets->group, "Whose primary or backup (default: the first)");
  return targets;
}

std::shared_ptr<Targets> add_link_options(CLI::App& command, std::string_view by_default) {
  auto targets = add_machine_options(command, by_default);
  command.add_option("--from", targets->from, "Only what this machine sends")->excludes("machine");
  command.add_option("--to", targets->to, "Only what is sent to this machine")->excludes("machine");
  return targets;
}

Words resolve(const Lab& lab, const Targets& targets, const Words& by_default) {
  Words names = targets.machines.empty() ? by_default : targets.machines;
  for (std::string& name : names) name = lab.resolve(name, targets.group);
  std::sort(names.begin(), names.end());
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

void act_on_machines(Lab& lab, Json request, const Words& names, std::string_view done) {
  request["machines"] = names;
  lab.request(request);
  for (const std::string& name : names) fmt::print("{} {}\n", done, name);
}

void act_on_links(Json request, const Targets& targets, const Words& by_default,
                  std::string_view done) {
  Lab lab(lab::chosen_folder());
  Json& links = request["links"] = Json::array();
  Words subjects;
  if (targets.from.empty() && targets.to.empty()) {
    subjects = resolve(lab, targets, by_default);
    for (const std::string& name : subjects) {
      links.push_back({{"from", name}, {"to", ""}});
      links.push_back({{"from", ""}, {"to", name}});
    }
  } else {
    const std::string from = lab.resolve(targets.from, targets.group);
    const std::string to = lab.resolve(targets.to, targets.group);
    links.push_back({{"from", from}, {"to", to}});
    subjects = {fmt::format("{} -> {}", from.empty() ? "all" : from, to.empty() ? "all" : to)};
  }
  lab.request(request);
  if (subjects.empty()) subjects = {"all"};
  for (const std::string& subject : subjects) fmt::print("{} {}\n", done, subject);
}

void print_machines(const Json& layout) {
  std::vector<Row> rows = {{"MACHINE", "KIND", "ADDRESS", "STATE", "PID"}};
  for (const Json& machine : layout["machines"]) {
    rows.push_back({machine["name"], machine["kind"], machine["address"], machine["state"],
                    machine["pid"].is_null() ? "-" : machine["pid"].dump()});
  }
  fmt::print("{}", format_table(rows));
  fmt::print("Logs, state and configuration are in {}\n", layout["folder"].get<std::string>());
}

void add_cluster_options(CLI::App& command, lab::Options& options) {
  const auto repeatable = [&](const char* name, auto& values, const char* description) {
    command.add_option(name, values, description)->allow_extra_args(false);
  };
  command.add_option("server", options.server, "The server and its arguments, after --")
      ->required();
  command.add_option("--groups", options.groups, "Groups, each with its own copy of the server")
      ->check(CLI::Range(1, lab::kMaxGroups));
  command.add_option("--gateways", options.gateways, "Gateways, which share the flows by ECMP")
      ->check(CLI::Range(1, lab::kMaxGateways));
  command
      .add_option("--pools", options.pools, "Pools, which take the gateways and the groups in turn")
      ->check(CLI::Range(1, lab::kMaxGateways));
  CLI::Option* machines =
      command
          .add_option("--machines", options.machines,
                      "Place the groups on so many shared machines, which heal them")
          ->check(CLI::Range(3, lab::kMaxMachines));
  command
      .add_option("--zones", options.zones, "Zones, which take the machines in turn; 0 for none")
      ->check(CLI::Range(0, lab::kMaxMachines))
      ->needs(machines);
  command.add_option("--spares", options.spares, "Machines that run nothing yet")
      ->check(CLI::Range(0, lab::kMaxSpares));
  repeatable("--data", options.data, "A folder to replicate; the server starts in the first");
  repeatable("--set", options.group_settings, "A line of TOML for every group");
  repeatable("--set-gateway", options.gateway_settings, "A line of TOML for every gateway");
  repeatable("--set-machine", options.machine_settings, "A line of TOML for every shared machine");
  repeatable("--set-top", options.top_settings, "A line of TOML for the top of the file");
  repeatable("--publish", options.published, "Relay this port of 127.0.0.1 to the first group");
  command.add_option("--client-mtu", options.client_mtu, "The MTU of the client's link")
      ->check(CLI::Range(576, 1500));
  command.add_flag("!--no-offload", options.offload, "Send clients' segments one by one");
  command.add_flag("--ipv6", options.ipv6, "Add IPv6 addresses, and have clients use those");
  command.add_flag("--bare", options.bare, "Run the server unprotected, for comparison")
      ->excludes(machines);
  command.add_option("--program", options.program, "Another build of understudy for the nodes");
  command.add_option("--owner", options.owner, "Go down when this process ends");
  command.add_option("--timeout", options.timeout_seconds, "Seconds to wait for the groups")
      ->check(CLI::PositiveNumber);
}

void add_up_and_down(CLI::App& app) {
  auto options = std::make_shared<lab::Options>();
  CLI::App& up = *app.add_subcommand("up", "Start a lab, and wait until its groups are ready");
  add_cluster_options(up, *options);
  up.callback([options] {
    if (options->program.empty()) options->program = std::filesystem::canonical("/proc/self/exe");
    const Path folder = lab::chosen_folder();
    lab::bring_up(folder, *options);
    const Json first = Lab(folder).layout()["groups"][0];
    fmt::print("The lab is up in {}.\nClients run with `understudy lab exec` reach {} at {}.\n",
               folder.string(), first["name"].get<std::string>(),
               first["virtual_address"].get<std::string>());
    for (const uint16_t port : options->published) {
      fmt::print("Clients on this host reach it at 127.0.0.1:{}.\n", port);
    }
  });
  app.add_subcommand("down", "End the lab's processes, and delete its folder")->callback([] {
    lab::bring_down(lab::chosen_folder());
  });
}

void add_views(CLI::App& app) {
  auto json = std::make_shared<bool>();
  CLI::App& status = *app.add_subcommand("status", "Show the groups and the machines");
  status.add_flag("--json", *json, "Print JSON");
  status.callback([json] {
    const Lab lab(lab::chosen_folder());
    if (*json) {
      Json all = lab.status();
      all["lab"] = lab.layout();
      return fmt::print("{}\n", all.dump(2));
    }
    fmt::print("{}\n", lab.status_text());
    print_machines(lab.layout());
  });

  CLI::App& machines = *app.add_subcommand("machines", "Show the machines, asking no replica");
  machines.add_flag("--json", *json, "Print JSON, with each machine's log and state folder");
  machines.callback([json] {
    const Lab lab(lab::chosen_folder());
    *json ? fmt::print("{}\n", lab.layout().dump(2)) : print_machines(lab.layout());
  });

  auto seconds = std::make_shared<int>(60);
  CLI::App& wait = *app.add_subcommand("wait", "Wait until every running replica is ready");
  wait.add_option("--timeout", *seconds, "Seconds to wait")->check(CLI::PositiveNumber);
  wait.callback([seconds] {
    Lab(lab::chosen_folder()).await_ready(Clock::now() + std::chrono::seconds(*seconds));
  });
}

void add_exec(CLI::App& app) {
  auto machine = std::make_shared<std::string>(lab::kClient);
  auto words = std::make_shared<Words>();
  CLI::App& command = *app.add_subcommand(
      "exec", "Run a client; the virtual address is $UNDERSTUDY_ADDRESS, and is named `server`");
  command.positionals_at_end();  // Options after the client's name are its own.
  command.add_option("--on", *machine, "Another machine, `primary`, `backup` or `router`");
  command.add_option("command", *words, "The client and its arguments, after --")->required();
  command.callback([machine, words] {
    const Lab lab(lab::chosen_folder());
    lab.execute_on(lab.resolve(*machine, ""), *words);
  });
}

void add_machine_faults(CLI::App& app) {
  const auto add = [&](const char* name, const char* done, const char* description,
                       const char* default_text, Words (*by_default)(const Lab&)) {
    CLI::App& command = *app.add_subcommand(name, description);
    command.callback([=, targets = add_machine_options(command, default_text)] {
      Lab lab(lab::chosen_folder());
      act_on_machines(lab, {{"op", name}}, resolve(lab, *targets, by_default(lab)), done);
    });
  };
  const auto primary = [](const Lab&) { return Words{"primary"}; };
  add("crash", "crashed", "Silence machines, then kill all that runs on them", "primary", primary);
  add("stop", "stopped", "Stop nodes in good order, with SIGTERM", "primary", primary);
  add("pause", "paused", "Freeze all processes of machines", "primary", primary);
  add("resume", "resumed", "Wake frozen machines", "all",
      [](const Lab& lab) { return lab.machines_that_are({"paused"}); });
  add("wipe", "wiped", "Crash machines, and empty their disks",
      "those that are down, or else the primary", [](const Lab& lab) {
        const Words down = lab.machines_that_are({"crashed", "stopped"});
        return down.empty() ? Words{"primary"} : down;
      });
}

void add_start(CLI::App& app) {
  auto program = std::make_shared<std::string>();
  auto environment = std::make_shared<Words>();
  CLI::App& command =
      *app.add_subcommand("start", "Start machines again, with the disks they have");
  command.add_option("--program", *program, "Another build of understudy");
  command.add_option("--env", *environment, "NAME=value for the node")->allow_extra_args(false);
  command.callback([=, targets = add_machine_options(command, "all that are down")] {
    Lab lab(lab::chosen_folder());
    const Json request{{"op", "start"},
                       {"program", program->empty() ? Path() : lab::find_program(*program)},
                       {"environment", *environment}};
    const Words names = resolve(lab, *targets, lab.machines_that_are({"crashed", "stopped"}));
    act_on_machines(lab, request, names, "started");
  });
}

void add_link_faults(CLI::App& app) {
  CLI::App& cut = *app.add_subcommand("cut", "Silently drop a machine's or a link's traffic");
  cut.callback([targets = add_link_options(cut, "primary")] {
    act_on_links({{"op", "cut"}}, *targets, {"primary"}, "cut");
  });

  auto delay_ms = std::make_shared<double>();
  auto loss_percent = std::make_shared<double>();
  CLI::App& shape = *app.add_subcommand("shape", "Delay or lose a machine's or a link's packets");
  shape.add_option("--delay", *delay_ms, "Milliseconds, each way")
      ->check(number_of("milliseconds", 0, 60e3));
  shape.add_option("--loss", *loss_percent, "Per cent, each way")
      ->check(number_of("per cent", 0, 100));
  shape.callback([=, targets = add_link_options(shape, "primary")] {
    act_on_links({{"op", "shape"},
                  {"delay_ns", std::llround(*delay_ms * 1e6)},
                  {"loss_percent", *loss_percent}},
                 *targets, {"primary"}, "shaped");
  });

  CLI::App& heal = *app.add_subcommand("heal", "Undo cuts, delay and loss");
  heal.callback([targets = add_link_options(heal, "all")] {
    act_on_links({{"op", "heal"}}, *targets, {}, "healed");
  });

  auto gateways = std::make_shared<Words>();
  CLI::App& route = *app.add_subcommand("route", "Move clients' flows to these gateways");
  route.add_option("gateway", *gateways, "Their names")->required();
  auto standby = std::make_shared<Words>();
  route.add_option("--standby", *standby, "Gateways that take over once all of those are lost");
  route.callback([gateways, standby] {
    Lab lab(lab::chosen_folder());
    act_on_machines(lab, {{"op", "route"}, {"standby", *standby}}, *gateways, "routed through");
  });
}

}  // namespace

void add_lab_command(CLI::App& app) {
  CLI::App& lab = *app.add_subcommand("lab", "Run a whole cluster on this machine, and break it");
  lab.require_subcommand(1);
  lab.footer("Set UNDERSTUDY_LAB to a folder to run several labs side by side.");
  add_up_and_down(lab);
  add_views(lab);
  add_exec(lab);
  add_machine_faults(lab);
  add_start(lab);
  add_link_faults(lab);
}

}  // namespace understudy::cli
