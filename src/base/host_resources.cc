#include "base/host_resources.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/error.h"

namespace understudy {
namespace {

// "max", or a file that is missing, is no limit.
uint64_t limit_in(const Path& file) {
  const std::string text = read_kernel_file(file);
  uint64_t limit = UINT64_MAX;
  std::from_chars(text.data(), text.data() + text.size(), limit);
  return limit;
}

uint64_t left_of(uint64_t limit, uint64_t used) {
  return limit - std::min(limit, used);
}

// This process's cgroup and those above it. Version 2 has one tree, whose controller has no name.
std::vector<Path> cgroups_of(const Path& root, std::string_view controller) {
  std::vector<std::string> lines;
  boost::split(lines, read_kernel_file(root / "proc/self/cgroup"),
               [](char c) { return c == '\n'; });
  const std::string marker = fmt::format(":{}:", controller);
  std::vector<Path> folders;
  for (const std::string& line : lines) {
    const size_t at = line.find(':');
    if (at == std::string::npos || line.compare(at, marker.size(), marker) != 0) continue;
    folders.push_back(root / "sys/fs/cgroup" / controller);
    for (const Path& name : Path(line.substr(at + marker.size())).relative_path()) {
      folders.push_back(folders.back() / name);
    }
  }
  return folders;
}

void apply_memory_limit(HostResources& host, uint64_t limit, const Path& usage,
                        std::string_view prefix) {
  if (limit > INT64_MAX / 2) return;  // Version 1 has no word for "none".
  const std::string stat = read_kernel_file(usage.parent_path() / "memory.stat");
  uint64_t cached = 0;
  for (const char* kind : {"active_file ", "inactive_file ", "slab_reclaimable "}) {
    cached += labelled_number(stat, fmt::format("{}{}", prefix, kind));
  }
  host.memory = std::min(host.memory, limit);
  host.free_memory = std::min(host.free_memory, left_of(limit, left_of(limit_in(usage), cached)));
}

void apply_task_limit(HostResources& host, uint64_t limit, uint64_t used) {
  host.tasks = std::min(host.tasks, limit);
  host.free_tasks = std::min(host.free_tasks, left_of(limit, used));
}

void apply_cgroups(HostResources& host, const Path& root) {
  std::vector<Path> groups = cgroups_of(root, "");
  for (const Path& group : groups) {
    const uint64_t limit =
        std::min(limit_in(group / "memory.max"), limit_in(group / "memory.high"));
    apply_memory_limit(host, limit, group / "memory.current", "");
    const uint64_t swap = limit_in(group / "memory.swap.max");
    host.may_swap &= swap != 0;
    host.free_swap = std::min(host.free_swap, swap);
  }
  for (const Path& group : cgroups_of(root, "memory")) {
    apply_memory_limit(host, limit_in(group / "memory.limit_in_bytes"),
                       group / "memory.usage_in_bytes", "total_");
  }
  std::ranges::copy(cgroups_of(root, "pids"), std::back_inserter(groups));
  for (const Path& group : groups) {
    const uint64_t limit = limit_in(group / "pids.max");
    if (limit != UINT64_MAX) apply_task_limit(host, limit, limit_in(group / "pids.current"));
  }
}

rlimit limit_on(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit;
}

}  // namespace

std::string read_kernel_file(const Path& path) {
  try {
    return access(path.c_str(), R_OK) == 0 ? std::string(text_of(read_file(path))) : "";
  } catch (const SystemError&) {
    return "";
  }
}

uint64_t labelled_number(std::string_view text, std::string_view label) {
  size_t at = text.find(label);
  while (at != std::string_view::npos && at != 0 && text[at - 1] != '\n') {
    at = text.find(label, at + 1);
  }
  if (at == std::string_view::npos) return 0;
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t", at + label.size())));
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

HostResources HostResources::measure(const Path& root) {
  const std::string memory(text_of(read_file(root / "proc/meminfo")));
  HostResources host{.memory = labelled_number(memory, "MemTotal:") * kKiB,
                     .free_memory = labelled_number(memory, "MemAvailable:") * kKiB,
                     .free_swap = labelled_number(memory, "SwapFree:") * kKiB,
                     .may_swap = labelled_number(memory, "SwapTotal:") != 0,
                     .tasks = UINT64_MAX,
                     .free_tasks = UINT64_MAX,
                     .mappings = limit_in(root / "proc/sys/vm/max_map_count"),
                     .descriptors = limit_on(RLIMIT_NOFILE).rlim_max};
  // The load is followed by "running/all".
  const std::string load = read_kernel_file(root / "proc/loadavg");
  const uint64_t tasks = labelled_number(load.substr(std::min(load.size(), load.find('/'))), "/");
  apply_task_limit(host, limit_in(root / "proc/sys/kernel/pid_max"), tasks);
  apply_task_limit(host, limit_in(root / "proc/sys/kernel/threads-max"), tasks);
  apply_task_limit(host, limit_on(RLIMIT_NPROC).rlim_cur, 0);
  apply_cgroups(host, root);
  return host;
}

std::vector<std::string> lift_fatal_limits() {
  constexpr std::array<std::pair<int, const char*>, 4> kFatal{
      {{RLIMIT_AS, "AS"}, {RLIMIT_DATA, "DATA"}, {RLIMIT_FSIZE, "FSIZE"}, {RLIMIT_CPU, "CPU"}}};
  constexpr rlimit kNone{RLIM_INFINITY, RLIM_INFINITY};
  std::vector<std::string> obstacles;
  for (const auto& [resource, name] : kFatal) {
    if (limit_on(resource).rlim_max == RLIM_INFINITY && setrlimit(resource, &kNone) == 0) continue;
    obstacles.push_back(fmt::format(
        "RLIMIT_{0} would end the server's host processes without warning: set Limit{0}=infinity",
        name));
  }
  constexpr uint64_t kStrictOvercommit = 2;
  if (limit_in("/proc/sys/vm/overcommit_memory") == kStrictOvercommit) {
    obstacles.emplace_back(
        "strict overcommit refuses the addresses that the runtime reserves: run `sysctl "
        "vm.overcommit_memory=0`");
  }
  return obstacles;
}

}  // namespace understudy
