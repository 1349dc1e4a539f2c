#include "runtime/kernel/kernel.h"

namespace understudy::runtime {
namespace {

void leave_group(const Process& process) {
  if (process.group == 0) return;
  if (--kernel.groups.at(process.group).members == 0) kernel.groups.erase(process.group);
  if (--kernel.session_sizes.at(process.session) == 0) kernel.session_sizes.erase(process.session);
}

}  // namespace

void join_group(Process& process, Pid group, Pid session) {
  leave_group(process);
  process.group = group;
  process.session = kernel.groups[group].session = session;
  ++kernel.groups[group].members;
  ++kernel.session_sizes[session];
}

void forget_process(Process& process) {
  const Pid pid = process.pid;
  leave_group(process);
  kernel.unreported.erase(pid);
  kernel.processes.erase(pid);
}

// Among thousands, the way through its first thread is far shorter than the tree's.
Process* find_process(Pid pid) {
  if (const Thread* first = find_thread(pid); first && first->process->pid == pid)
    return first->process;
  const auto found = kernel.processes.find(pid);
  return found == kernel.processes.end() ? nullptr : found->second.get();
}

Thread* find_thread(Pid tid) {
  const auto found = kernel.threads.find(tid);
  return found == kernel.threads.end() ? nullptr : found->second;
}

void note_local_input(const Process& reader, Pid sender) {
  if (reader.client == 0 || reader.job != kServer || reader.daemon) return;
  const Process* const from = find_process(sender);
  kernel.succession.helper_has_answered |=
      from && from->lineage == reader.lineage && !from->follows_client;
}

}  // namespace understudy::runtime
