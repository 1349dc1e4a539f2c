#include "replica/group/host_room.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/channel/memory_steps.h"

namespace understudy::replica {
namespace {

// The threads of the replica and the runtime, processes that are ending, and operators' commands.
constexpr uint64_t kOwnTasks = 256;
// During a checkpoint each process has a frozen copy, and may have a helper.
constexpr uint64_t kTasksPerProcess = 3;
// A process takes one, and one in sixteen may take four more for a checkpoint. Half are for mapped
// objects, and the volume and the logs need some too.
constexpr uint64_t kDescriptorsPerProcess = 4;

uint64_t beyond(uint64_t amount, uint64_t reserved) {
  return amount - std::min(amount, reserved);
}

uint64_t processes_for(uint64_t tasks) {
  return beyond(tasks, std::min(kOwnTasks, tasks / 2)) / kTasksPerProcess;
}

}  // namespace

HostRoom HostRoom::of(const HostResources& host, const runtime::ServerUse& use) {
  const uint64_t memory = std::min(host.memory, use.memory.used + host.free_memory);
  return {.most = {.mappings = beyond(host.mappings, runtime::kReservedMappings),
                   .processes = std::min({runtime::kMostProcesses, processes_for(host.tasks),
                                          host.descriptors / kDescriptorsPerProcess}),
                   .mapped_objects = host.descriptors / 2,
                   .memory = runtime::memory_limit_of(host.memory),
                   .machine_memory = runtime::memory_limit_of(host.memory),
                   .may_swap = host.may_swap},
          .memory = runtime::memory_limit_of(memory),
          .fatal_memory = runtime::fatal_memory_of(memory) + host.free_swap,
          .processes = processes_for(use.processes + host.free_tasks),
          .server = {{use.entry, use.memory.used}}};
}

std::vector<std::string> HostRoom::shortfalls(const HostRooms& others) const {
  std::vector<std::string> all;
  const auto compare = [&](uint64_t runtime::HostLimits::*limit, std::string_view what,
                           std::string_view remedy) {
    uint64_t wanted = 0;
    for (const std::optional<HostRoom>& other : others) {
      if (other) wanted = std::max(wanted, other->most.*limit);
    }
    if (most.*limit >= wanted) return;
    all.push_back(fmt::format("this machine allows the server {} {}, not {}: raise {}", most.*limit,
                              what, wanted, remedy));
  };
  compare(&runtime::HostLimits::mappings, "mappings in a process", "sysctl vm.max_map_count");
  compare(&runtime::HostLimits::processes, "processes",
          "TasksMax, LimitNPROC, LimitNOFILE, or sysctl kernel.pid_max and kernel.threads-max");
  compare(&runtime::HostLimits::mapped_objects, "mapped files", "LimitNOFILE");
  return all;
}

}  // namespace understudy::replica
