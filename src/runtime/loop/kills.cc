#include "runtime/loop/kills.h"

#include "runtime/checkpoint/doomed_memory.h"
#include "runtime/fs/losses.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/memory/counting.h"
#include "runtime/process/jobs.h"
#include "runtime/process/lifecycle.h"

namespace understudy::runtime {
namespace {

bool kill_server() {
  if (kernel.processes.empty()) return false;
  end_server();
  kill_jobs("the group had to kill all its processes");
  return true;
}

// It ends in its own carrier, and before any other thread can want its memory.
bool kill_process(const Kill& kill) {
  Process* process = find_process(kill.process);
  if (!process || process->threads.empty() || process->fatal_signal != 0) return false;
  Thread& thread = process->main_thread();
  notice("the group killed process {} ({}), which ran {}", process->pid, thread.name,
         process->image.path);
  if (process->job != kServer) {
    remark_on_job(process->job,
                  fmt::format("the group killed {}, because {}", thread.name, kill.why));
  }
  send_signal(*process, {.number = SIGKILL, .code = SI_KERNEL});
  thread.run_hook.unlink();
  run_queue.runnable.push_front(thread);
  return true;
}

}  // namespace

void begin_kills(const std::vector<Kill>& kills) {
  kills_in_force.clear();
  for (const Kill& kill : kills) {
    if (kill.from.entry <= host.entry) {
      kills_in_force.push_back(kill);
    } else if (const Process* doomed = find_process(kill.process)) {
      put_memory_on_disk(*doomed);
    }
  }
  // The log may hold answers to what the server asked when it lived on.
  for (const Kill& kill : kills_in_force) host.requests.skip_numbers_of(kill.until);
  for (const Kill& kill : kills_in_force) {
    if (kill.from.entry != host.entry) continue;
    fs::expect_losses(kill.lost.value);
    if (kill.spared.value != 0) spared_objects.insert(kill.spared.value);
  }
  kill_what_is_due(0);
}

bool kill_what_is_due(uint64_t moment) {
  bool killed = false;
  for (Kill& kill : kills_in_force) {
    if (Point{host.entry, moment} < kill.from) continue;
    if (kill.from.entry == host.entry) add_counting_points(std::exchange(kill.points.value, {}));
    killed |= kill.process == kWholeServer ? kill_server() : kill_process(kill);
  }
  return killed;
}

}  // namespace understudy::runtime
