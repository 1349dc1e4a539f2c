// understudy doctor: finds what would keep this host's nodes from working, and names each fix.
// It changes nothing that lasts, so it can run beside them.
#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <random>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/host_resources.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/coverage.h"
#include "cli/doctor_encryption.h"
#include "cli/doctor_firewall.h"
#include "cli/survey.h"
#include "cli/table.h"
#include "gateway/forwarding.h"
#include "gateway/routes.h"
#include "gateway/tun.h"
#include "lab/process.h"
#include "log/disk/frame_writer.h"
#include "runtime/channel/cpu_profile.h"

namespace understudy::cli {
namespace {

constexpr size_t kProbeBlock = 4 * kKiB;
constexpr size_t kProbeWrites = 100;
constexpr Duration kSlowDisk = 10ms;
// A replica writes its input to the log and to its files, and a rejoin needs some more.
constexpr double kDiskPerInput = 2.2;
constexpr double kDiskPerInputThatStays = 3;
constexpr Duration kSurveyInterval = 200ms;
constexpr Duration kProbeTime = 5s;
constexpr int kNobodyServed = 3;  // As for `status`.
constexpr uint64_t kAmpleMappings = 262144;
constexpr uint64_t kAmpleProcesses = 4096;
constexpr uid_t kDynamicUser = 61184;  // The first that systemd gives to such a service.

struct Options {
  std::string config;
  std::string name;
  std::string state = kPackagedStates;
  double input_mb = 0;
};

class Findings {
 public:
  void good(std::string_view topic, const std::string& words) { print("ok", topic, words); }
  void note(std::string_view topic, const std::string& words) { print("note", topic, words); }
  void doubt(std::string_view topic, const std::string& words) { print("warning", topic, words); }
  void bad(std::string_view topic, const std::string& words) {
    has_failed_ = true;
    print("FAILED", topic, words);
  }

  void down(const std::string& words) {
    is_down_ = true;
    print("DOWN", "service", words);
  }

  // `test` returns what it found, or throws.
  bool check(std::string_view topic, const std::function<std::string()>& test) {
    try {
      good(topic, test());
      return true;
    } catch (const std::exception& error) {
      bad(topic, error.what());
      return false;
    }
  }

  int exit_code() const { return has_failed_ ? 1 : is_down_ ? kNobodyServed : 0; }

 private:
  static void print(std::string_view verdict, std::string_view topic, const std::string& words) {
    fmt::print("{:8} {:14} {}\n", verdict, topic, printable(words));
    std::fflush(stdout);
  }

  bool has_failed_ = false;
  bool is_down_ = false;
};

std::string setting(const Path& file) {
  return boost::trim_copy(std::string(text_of(read_file(file))));
}

// Nothing here knows which interface the clients will come in on.
void check_forwarding(Findings& findings, const config::Config& config) {
  std::vector<DualAddress> addresses(config.groups.size());
  std::ranges::transform(config.groups, addresses.begin(), &config::Group::virtual_address);
  const auto forwarding = gateway::Forwarding::of_this_host(addresses);
  if (forwarding.lacks_v6) return findings.bad("forwarding", forwarding.gap());
  if (forwarding.off.empty()) return findings.good("forwarding", "on");
  if (forwarding.on_somewhere) return findings.doubt("forwarding", forwarding.gap());
  findings.bad("forwarding", forwarding.gap());
}

// Replies come out of the TUN device, which the virtual address is routed to, so they always pass
// the filter. Clients' packets may not, if they arrive by another way than the replies leave.
void check_reverse_path(Findings& findings) {
  const Path interfaces = "/proc/sys/net/ipv4/conf";
  const std::string everywhere = setting(interfaces / "all/rp_filter");
  std::vector<std::string> strict;
  for (const auto& entry : std::filesystem::directory_iterator(interfaces)) {
    const std::string name = entry.path().filename();
    if (name == "all" || name == "default" || name == "lo" || gateway::Tun::is_device_name(name))
      continue;
    if (std::max(everywhere, setting(entry.path() / "rp_filter")) == "1") strict.push_back(name);
  }
  if (strict.empty()) return findings.good("reverse path", "no strict filtering");
  findings.doubt(
      "reverse path",
      fmt::format("filtering is strict on {}, which drops clients whose replies leave by "
                  "another interface: run `sysctl net.ipv4.conf.all.rp_filter=2`",
                  fmt::join(strict, ", ")));
}

// The packaged gateway runs as a user of the moment, in the package's group. That whoever runs this
// command can open the device says nothing about it.
void check_service_may_open_tun() {
  const group* service = getgrnam(kPackagedGroup);
  if (service == nullptr) return;
  struct stat device {};
  must(stat("/dev/net/tun", &device), "cannot inspect /dev/net/tun");
  const mode_t needed = device.st_gid == service->gr_gid ? S_IRGRP | S_IWGRP : S_IROTH | S_IWOTH;
  if ((device.st_mode & needed) == needed) return;
  throw Error(
      "the user of understudy-gateway@.service cannot open /dev/net/tun: run `chmod 666 "
      "/dev/net/tun`");
}

// Likewise for the files that it reads. Only the kernel knows what modes, access lists and the
// folders on the way allow, and only root can ask it in another's name.
void check_service_may_read(Findings& findings, const config::Config& config) {
  const group* service = getgrnam(kPackagedGroup);
  std::error_code absent;
  if (service == nullptr || geteuid() != 0 || !equivalent(config.file, kPackagedConfig, absent))
    return;
  const auto become_service = [gid = service->gr_gid] {
    must(setgroups(1, &gid), "cannot join the group {}", kPackagedGroup);
    must(setgid(kDynamicUser), "cannot change group");
    must(setuid(kDynamicUser), "cannot change user");
  };
  for (const Path& file : {config.file, config.key_file}) {
    if (!exists(file)) continue;
    try {
      lab::Job({lab::find_program("test"), "-r", file}, {}, become_service).finish();
    } catch (const Error&) {
      findings.bad("permissions",
                   fmt::format("the user of understudy-gateway@.service cannot read {0}: run "
                               "`chgrp {1} {0}; chmod 640 {0}`, and let that group into its folder",
                               file.string(), kPackagedGroup));
    }
  }
}

void check_firewall(Findings& findings, const config::Config& config) {
  try {
    const std::string gap = firewall_gap(config);
    if (!gap.empty()) return findings.bad("firewall", gap);
    findings.good("firewall", "no forward chain shuts out every client");
  } catch (const std::exception& error) {
    findings.doubt("firewall", fmt::format("not checked: {}", error.what()));
  }
}

void check_gateway_host(Findings& findings, const config::Config& config) {
  check_service_may_read(findings, config);
  findings.check("TUN", [] {
    gateway::Tun::probe();
    check_service_may_open_tun();
    return "a device with offloads can be made";
  });
  findings.check("addresses", [&] {
    for (const config::Group& group : config.groups)
      gateway::check_not_local(group.virtual_address);
    return "no virtual address is this host's own";
  });
  check_forwarding(findings, config);
  check_reverse_path(findings);
}

// As the log writes: over blocks that exist, each synced.
std::vector<Duration> time_durable_writes(const Path& folder) {
  const Fd file = open_file(folder, O_TMPFILE | O_WRONLY);
  write_at(file.get(), Bytes(kProbeBlock * kProbeWrites), 0);
  must(fsync(file.get()), "cannot sync a file in {}", folder.string());
  std::vector<Duration> times;
  for (size_t i = 0; i < kProbeWrites; ++i) {
    const Instant start = Clock::now();
    write_at(file.get(), Bytes(kProbeBlock, 1), i * kProbeBlock);
    must(fdatasync(file.get()), "cannot sync a file in {}", folder.string());
    times.push_back(Clock::now() - start);
  }
  std::sort(times.begin(), times.end());
  return times;
}

// As the log writes under load. Returns MB a second. It goes no faster than `enough`, since
// replicas may be using that disk.
double time_bulk_writes(const Path& folder, double enough) {
  constexpr size_t kPiece = 4 * kMiB;
  const Fd file = open_file(folder, O_TMPFILE | O_WRONLY);
  const uint64_t places = std::clamp<uint64_t>(space(folder).available / 8 / kPiece, 1, 256);
  Bytes piece(kPiece);
  // Some disks compress.
  std::ranges::generate(piece, std::independent_bits_engine<std::mt19937, 8, uint32_t>(getpid()));
  const Instant start = Clock::now();
  double megabytes = 0;
  for (uint64_t count = 0; Clock::now() < start + kProbeTime; ++count) {
    std::this_thread::sleep_until(
        start + std::min<std::chrono::duration<double>>(megabytes / enough * 1s, kProbeTime));
    write_at(file.get(), piece, count % places * kPiece);
    must(fdatasync(file.get()), "cannot sync a file in {}", folder.string());
    megabytes += kPiece / 1e6;
  }
  return megabytes / ((Clock::now() - start) / 1.s);
}

void check_bandwidth(Findings& findings, const Path& folder, double input_mb) {
  const double needed = kDiskPerInput * input_mb;
  const double ample = kDiskPerInputThatStays * input_mb;
  const double speed = time_bulk_writes(folder, 1.1 * ample);
  const std::string words = fmt::format(
      "{} took {:.0f} MB/s of durable writes; {:g} MB/s of input needs {:.0f}, or {:.0f} if it "
      "stays in files",
      folder.string(), speed, input_mb, needed, ample);
  if (speed >= ample) return findings.good("disk speed", words);
  if (speed >= needed) return findings.doubt("disk speed", words);
  findings.bad("disk speed", words + ": use a faster disk, or split the load among more groups");
}

// A replica's state folder may be a disk of its own, and so may its log.
void check_encryption(Findings& findings, const Path& states) {
  std::set<Path> folders{states};
  std::error_code closed;
  for (const Path& state : std::filesystem::directory_iterator(states, closed)) {
    if (is_directory(state / "log", closed) && is_directory(state / "volume", closed))
      folders.insert({state, state / "log"});
  }
  const auto plain = std::ranges::find_if_not(folders, is_on_encrypted_disk);
  if (plain == folders.end())
    return findings.good("encryption", states.string() + " is on dm-crypt");
  findings.note("encryption",
                fmt::format("{} is not on dm-crypt. Unless its disk is encrypted in another way, "
                            "clients' data and passwords lie there in plain text",
                            plain->string()));
}

void check_disk(Findings& findings, const Options& options, uint64_t log_bytes) {
  Path folder = absolute(Path(options.state));
  while (!exists(folder)) folder = folder.parent_path();
  const std::vector<Duration> times = time_durable_writes(folder);
  const Duration median = times[times.size() / 2];
  const std::string speed =
      fmt::format("a durable write in {} takes {:.2f} ms, at worst {:.1f} ms", folder.string(),
                  to_milliseconds(median), to_milliseconds(times.back()));
  if (median > kSlowDisk) {
    findings.doubt("disk latency", speed + "; every request waits for one, so use an SSD");
  } else {
    findings.good("disk latency", speed);
  }
  if (options.input_mb > 0) check_bandwidth(findings, folder, options.input_mb);
  check_encryption(findings, folder);
  const uint64_t free = space(folder).available;
  if (free > log_bytes) return findings.good("disk space", format_bytes(free) + " free");
  findings.doubt("disk space",
                 fmt::format("{} free, and logs alone may take {}: make room, or lower "
                             "\"log_size\"",
                             format_bytes(free), format_bytes(log_bytes)));
}

void check_kernel_limits(Findings& findings) {
  for (const std::string& obstacle : lift_fatal_limits()) findings.bad("limits", obstacle);
  const uint64_t mappings = HostResources::measure().mappings;
  if (mappings >= kAmpleMappings)
    return findings.good("limits", fmt::format("vm.max_map_count is {}", mappings));
  findings.doubt("limits",
                 fmt::format("vm.max_map_count is {}, which limits the server's mappings and slows "
                             "one with over 30,000 threads: run `sysctl vm.max_map_count=1048576`, "
                             "and put that setting in /etc/sysctl.d",
                             mappings));
}

// Only a running replica knows the limits of its service.
void check_service_limits(Findings& findings, const Json& replica) {
  const auto doubt = [&](const std::string& words) {
    findings.doubt("limits", fmt::format("{}: {}", text(replica, "name"), words));
  };
  const auto shortfalls = field<std::vector<std::string>>(replica, "shortfalls");
  std::ranges::for_each(shortfalls, doubt);
  const auto processes =
      field<uint64_t>(field<Json>(replica, "host_limits"), "processes", UINT64_MAX);
  if (shortfalls.empty() && processes < kAmpleProcesses) {
    doubt(
        fmt::format("its machine allows the server {} processes: for more, raise TasksMax, "
                    "LimitNPROC and LimitNOFILE as the packaged service does",
                    processes));
  }
}

void check_replica_host(Findings& findings, const Groups& groups, const Options& options) {
  const std::vector<std::string> missing = runtime::missing_host_features();
  for (const std::string& feature : missing) findings.bad("kernel", feature);
  if (missing.empty()) findings.good("kernel", "it and the processor have what the runtime needs");
  findings.check("io_uring", [] {
    EventLoop loop;
    const log::FrameWriter writer(loop);
    return "the log can use it";
  });
  check_kernel_limits(findings);
  uint64_t log_bytes = 0;
  for (const config::Group* group : groups) {
    log_bytes += group->log_size;
    findings.check("server", [&] {
      const ServerSpec spec = config::resolve_server(*group);
      return fmt::format("{} runs {} as user {}", group->name, spec.command[0], spec.uid);
    });
  }
  try {
    check_disk(findings, options, log_bytes);
  } catch (const std::exception& error) {
    findings.bad("disk", fmt::format("{}; name the state folder with --state", error.what()));
  }
}

void check_covers(Findings& findings, const config::Config& config, const config::Member& member) {
  for (const Path folder : member.group.server.data) {
    if (const std::string why = why_not_shown(config, member, folder); !why.empty()) {
      findings.doubt("data folder", why);
    } else {
      findings.good("data folder",
                    folder.string() +
                        " shows the group's files. A backup job must list it by name: "
                        "--one-file-system and a disk's snapshot leave it out");
    }
  }
}

void check_this_host(Findings& findings, const config::Config& config, const Options& options) {
  const auto is_here = [&](const config::Node& node) {
    return options.name.empty()
               ? node.address != Endpoint() && gateway::is_local(node.address.address)
               : node.name == options.name;
  };
  // Any placed group may come to a machine.
  const bool is_a_machine = std::ranges::any_of(config.machines, is_here);
  Groups groups;
  for (const config::Group& group : config.groups) {
    const auto* const own = std::ranges::find_if(group.replicas, is_here);
    const bool runs_here = own != group.replicas.end();
    if (runs_here || (group.is_placed && is_a_machine)) groups.push_back(&group);
    if (runs_here) check_covers(findings, config, config.replica(own->name));
  }
  const auto gateway = std::ranges::find_if(config.gateways, is_here);
  const bool has_gateway = gateway != config.gateways.end();
  if (has_gateway) {
    check_gateway_host(findings, config);
    check_firewall(findings, config::part_for(config, *gateway));
  }
  if (is_a_machine || !groups.empty()) check_replica_host(findings, groups, options);
  if (has_gateway || is_a_machine || !groups.empty()) return;
  if (!options.name.empty()) config.replica(options.name);
  findings.doubt("host",
                 "no node has one of this host's addresses: to check it anyway, use --name");
}

void check_layout(Findings& findings, const config::Config& config) {
  for (const config::Group& group : config.groups) {
    std::set<Ipv4> hosts;
    for (const config::Node& node : group.replicas) hosts.insert(node.address.address);
    if (hosts.size() == kReplicas || group.is_placed) continue;
    findings.doubt("layout", fmt::format("two replicas of {} share a host, whose crash would stall "
                                         "it: move one",
                                         group.name));
  }
  std::set<std::string> lone_pools;
  for (const config::Group& group : config.groups) {
    const std::vector gateways = config.gateways_of(group);
    if (gateways.size() == 1) lone_pools.insert(gateways.front()->pool);
  }
  for (const std::string& pool : lone_pools) {
    findings.doubt(
        "layout",
        fmt::format("there is one gateway{}, and clients stall while it is down: add another",
                    pool.empty() ? "" : " in the pool " + pool));
  }
}

bool serves(const Json& group) {
  return text(group, "state") == "protected" || text(group, "state") == "degraded";
}

Json survey_past_failovers(const Cluster& cluster) {
  const auto may_be_electing = [](const Json& group) {
    const auto is_formed = [](const Json& replica) { return field<bool>(replica, "formed"); };
    return !serves(group) && std::ranges::any_of(group["replicas"], is_formed);
  };
  for (const Instant deadline = Clock::now() + kFailoverTime;;
       std::this_thread::sleep_for(kSurveyInterval)) {
    Json seen = survey(cluster, cluster.groups(""));
    if (Clock::now() > deadline || std::ranges::none_of(seen["groups"], may_be_electing)) {
      return seen;
    }
  }
}

void check_service(Findings& findings, const Json& seen) {
  for (const Json& group : seen["groups"]) {
    const std::string name = text(group, "name");
    if (const std::string unlike = text(group, "unlike_processors"); !unlike.empty()) {
      findings.doubt("processors", fmt::format("{}: {}", name, unlike));
    }
    for (const auto& file : field<std::vector<std::string>>(group, "other_files")) {
      findings.doubt("configuration", fmt::format("{}: {}", name, file));
    }
    const std::string why = text(group, "why");
    if (text(group, "state") == "protected") {
      findings.good("service", name + " serves, and would survive a crash" + exception_of(group));
    } else if (serves(group)) {
      findings.doubt("service", fmt::format("{} might not survive a crash: {}", name, why));
    } else {
      findings.down(fmt::format("{} serves nobody: {}", name, why));
    }
  }
}

// What came of the primary's SYN to each peer.
Json probe(const Cluster& cluster, const config::Member& primary,
           const std::set<std::string>& peers) {
  Json request{{"op", "probe"}, {"peers", peers}, {"begin", true}};
  for (const Instant deadline = Clock::now() + kProbeTime;;
       std::this_thread::sleep_for(kSurveyInterval)) {
    Json reach = cluster.ask(primary, request);
    if (std::count(reach.begin(), reach.end(), "silent") == 0 || Clock::now() > deadline)
      return reach;
    request.erase("begin");
  }
}

// Any answer shows the way back. A range's first port need not be open.
void check_outbound(Findings& findings, const Cluster& cluster, const config::Member& primary) {
  const config::Group& group = primary.group;
  std::set<std::string> peers;
  for (const Destinations::Range& range : group.outbound.ranges) {
    if (range.first != range.last) continue;
    peers.insert(IpEndpoint(range.first, std::max<uint16_t>(range.ports.first, 1)).text());
  }
  if (peers.empty() && !group.outbound.ranges.empty()) {
    findings.doubt(
        "outbound",
        group.name + " lists only networks: to have the way back checked, also list one host");
  }
  if (peers.empty()) return;
  const Json answers = probe(cluster, primary, peers);
  for (const auto& [peer, reach] : answers.items()) {
    const std::string who = fmt::format("{}: {} ", group.name, peer);
    if (reach == "open" || reach == "closed") {
      findings.good("outbound",
                    who + "answers the virtual address; the port is " + reach.get<std::string>());
    } else if (reach == "unlisted") {
      findings.doubt("outbound", who + "is not on the primary's list: send it SIGHUP");
    } else if (reach == "unreachable") {
      findings.bad("outbound",
                   who + "is unreachable: start it, or give the gateways a route to it");
    } else {
      findings.bad(
          "outbound",
          fmt::format(
              "{}does not answer: it must route {} to a gateway, and "
              "firewalls must pass that address",
              who, group.virtual_address.facing(IpEndpoint::parse(peer).address).value().text()));
    }
  }
}

void check_servers(Findings& findings, const Cluster& cluster, const Json& seen) {
  for (const Json& group : seen["groups"]) {
    for (const Json& replica : group["replicas"]) {
      if (replica["name"] != group["primary"]) continue;
      for (const std::string& note : notes_on_programs(member(replica, "server"))) {
        findings.doubt("server", fmt::format("{}: {}", text(group, "name"), note));
      }
      if (field<int>(replica, "gateways_reached") == 0) continue;
      try {
        check_outbound(findings, cluster, cluster.config().replica(text(replica, "name")));
      } catch (const Error& error) {
        findings.doubt("outbound", fmt::format("not checked: {}", error.what()));
      }
    }
  }
}

void check_peers(Findings& findings, const Cluster& cluster, const Json& seen) {
  std::vector<Json> nodes = seen["gateways"];
  for (const Json& machine : member(seen, "machines")) nodes.push_back(machine);
  for (const Json& group : seen["groups"]) {
    nodes.insert(nodes.end(), group["replicas"].begin(), group["replicas"].end());
  }
  Json keys;
  for (const link::Key& key : cluster.keys()) keys.push_back(key.fingerprint());
  size_t agreeing = 0;
  for (const Json& node : nodes) {
    const std::string who = fmt::format("\"{}\" at {}", text(node, "name"), text(node, "address"));
    check_service_limits(findings, node);
    if (field<bool>(node, "refused")) {
      findings.bad("peers", fmt::format("{}: {}", who, text(node, "why")));
    } else if (!field<bool>(node, "reachable")) {
      findings.doubt("peers",
                     fmt::format("{}: {}; start it, or open its port", who, text(node, "why")));
    } else if (field<Json>(node, "keys", keys) != keys) {
      findings.bad("peers",
                   who + " has other keys than this host: copy the key file, and send SIGHUP");
    } else if (text(node, "version") != UNDERSTUDY_VERSION) {
      findings.doubt("peers",
                     fmt::format("{} runs version {}, and this host has " UNDERSTUDY_VERSION
                                 ": finish the upgrade",
                                 who, text(node, "version")));
    } else {
      ++agreeing;
    }
  }
  if (agreeing == 0) return;
  findings.good("peers", fmt::format("{} of {} nodes answer, with the same {} key(s) and version",
                                     agreeing, nodes.size(), keys.size()));
}

void examine(const Options& options) {
  Findings findings;
  config::Config config;
  const bool readable = findings.check("configuration", [&] {
    config = config::load_config(options.config);
    return fmt::format("{} group(s) and {} gateway(s) in {}", config.groups.size(),
                       config.gateways.size(), config.file.string());
  });
  if (!readable) return exit_with(1);
  findings.check("ports", [&] {
    config.require_ports();
    return std::string("every group says which it publishes");
  });
  check_layout(findings, config);
  const bool has_key = findings.check("key", [&] {
    return fmt::format("{}, closed to other users",
                       link::load_keys(config.key_file).back().fingerprint());
  });
  if (!has_key) {
    check_this_host(findings, config, options);
  } else {
    const Cluster cluster(options.config);
    if (const uint64_t number = cluster.directory().applied().number; number > 0) {
      findings.good("applied file", fmt::format("number {} counts in its place, with {} group(s)",
                                                number, cluster.config().groups.size()));
    }
    check_this_host(findings, cluster.config(), options);
    const Json seen = survey_past_failovers(cluster);
    check_peers(findings, cluster, seen);
    check_servers(findings, cluster, seen);
    check_service(findings, seen);
  }
  exit_with(findings.exit_code());
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("doctor", "Check this host, the configuration and the peers");
  command.footer("Exits with 1 if a check fails, or else with 3 if a group serves nobody.");
  add_config_option(command, options->config);
  command
      .add_option("--name", options->name, "Check for this node; by default for all on this host")
      ->type_name("NAME");
  command.add_option("--state", options->state, "Where replicas keep their state")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--input", options->input_mb,
                  "Write to that disk for 5 s, to see whether it can take this peak input of all "
                  "the host's groups")
      ->type_name("MB_A_SECOND")
      ->check(CLI::Range(0.001, 1e6));
  command.callback([options] { examine(*options); });
}

}  // namespace understudy::cli
