#include "runtime/driver/weighing.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/host_resources.h"
#include "runtime/channel/runtime_files.h"

namespace understudy::runtime {
namespace {

// A process that begins and ends during a walk is in neither list. It matters only if it lives just
// as its parent is read, so this many parents would have to fork at that rate to be missed.
constexpr size_t kMostUnlisted = 8;

// A new process maps a few MiB of shared pages that were there already: its code, and the
// runtime's.
constexpr uint64_t kSharedByAll = 16 * kMiB;

std::string describe(pid_t process, std::string_view file) {
  return read_kernel_file(fmt::format("/proc/{}/{}", process, file));
}

std::set<pid_t> processes_of(pid_t runtime) {
  std::set<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(labelled_number(entry.path().filename().native(), ""));
    if (pid != 0 && getpgid(pid) == runtime) found.insert(pid);
  }
  return found;
}

// The supervisor reaps all the others, and so inherits their page faults.
std::string faults_of_the_ended(pid_t runtime) {
  constexpr int kFieldsAfterName = 9;  // Up to `cminflt`: see proc(5).
  const std::string stat = describe(runtime, "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string field;
  for (int i = 0; i < kFieldsAfterName; ++i) fields >> field;
  return field;
}

uint64_t anonymous_bytes(const std::string& status) {
  return (labelled_number(status, "RssAnon:") + labelled_number(status, "VmSwap:")) * kKiB;
}

uint64_t touched_bytes(pid_t process) {
  const std::string status = describe(process, "status");
  const uint64_t shared = labelled_number(status, "RssShmem:") * kKiB;
  return anonymous_bytes(status) + shared - std::min(shared, kSharedByAll);
}

// See checkpoint/overflow.h. Only mappings keep that file, which /proc names by its inode.
uint64_t nameless_bytes(pid_t process) {
  const std::string maps = describe(process, "maps");
  uint64_t bytes = 0;
  for (size_t at = 0; (at = maps.find("/#", at)) != std::string::npos; at = maps.find('\n', at)) {
    char* dash = nullptr;
    const uint64_t start = std::strtoull(&maps[maps.rfind('\n', at) + 1], &dash, 16);
    bytes += std::strtoull(dash + 1, nullptr, 16) - start;
  }
  return bytes;
}

uint64_t walk(pid_t runtime) {
  const std::string faults = faults_of_the_ended(runtime);
  const std::set<pid_t> before = processes_of(runtime);
  std::vector<Sharing> processes;
  for (const pid_t process : before) {
    const std::string text = describe(process, "smaps_rollup");
    processes.push_back(
        {.whole = (labelled_number(text, "Anonymous:") + labelled_number(text, "Swap:")) * kKiB,
         .share = (labelled_number(text, "Pss_Anon:") + labelled_number(text, "SwapPss:")) * kKiB});
  }
  std::vector<pid_t> changed;
  std::ranges::set_symmetric_difference(before, processes_of(runtime), std::back_inserter(changed));
  // One that is ending reads as empty, though it maps its pages still.
  const auto ending = static_cast<size_t>(std::ranges::count(processes, 0U, &Sharing::whole));
  const bool stood_still = changed.empty() && ending == 0 && faults_of_the_ended(runtime) == faults;
  return most_held(std::move(processes), stood_still ? 0 : changed.size() + ending + kMostUnlisted);
}

}  // namespace

uint64_t most_held(std::vector<Sharing> processes, size_t uncounted) {
  std::ranges::sort(processes, std::greater(),
                    [](Sharing one) { return one.whole - std::min(one.whole, one.share); });
  uint64_t total = 0;
  for (size_t i = 0; i < processes.size(); ++i) {
    total += i < uncounted ? processes[i].whole : processes[i].share;
  }
  return total;
}

Weight weigh(pid_t runtime, uint64_t tolerance) {
  Weight weight{.in_memory = sum(measure_runtime_files(runtime).in_memory)};
  uint64_t all = 0;
  uint64_t largest = 0;
  for (const pid_t process : processes_of(runtime)) {
    const std::string status = describe(process, "status");
    weight.in_memory += labelled_number(status, "VmPTE:") * kKiB;
    weight.on_disk += nameless_bytes(process);
    all += anonymous_bytes(status);
    largest = std::max(largest, anonymous_bytes(status));
  }
  weight.in_memory += all - largest <= tolerance ? all : walk(runtime);
  return weight;
}

GrowthGauge::GrowthGauge(pid_t runtime) {
  for (const pid_t process : processes_of(runtime)) {
    peaks_[process] = touched_bytes(process);
    largest_at_first_ = std::max(largest_at_first_, peaks_[process]);
  }
}

// A new process may have inherited that much.
uint64_t GrowthGauge::look(pid_t running) {
  const uint64_t size = touched_bytes(running);
  uint64_t& peak = peaks_.try_emplace(running, std::min(size, largest_at_first_)).first->second;
  if (size > peak) growth_ += size - std::exchange(peak, size);
  return growth_;
}

}  // namespace understudy::runtime
