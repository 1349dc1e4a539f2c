#include "runtime/checkpoint/state.h"

#include "runtime/fs/fs.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/io/lock_calls.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/net/network.h"
#include "runtime/process/futex.h"
#include "runtime/process/jobs.h"
#include "runtime/process/timers.h"

namespace understudy::runtime {
namespace {

using Spaces = std::map<uint32_t, std::shared_ptr<AddressSpace>>;

void archive_kernel(auto& archive) {
  archive(kernel.first_process, kernel.last_pid, kernel.last_space, kernel.cpu, kernel.stop,
          kernel.exit_status, kernel.stopped, kernel.unreported);
}

void archive_host(auto& archive) {
  archive(host.entry, host.server, host.limits, host.measured, host.granted_memory, host.clocks,
          host.random, host.digest, host.notices, host.requests, network);
}

void save_processes(Writer& writer) {
  const std::vector<AddressSpace*> spaces = all_address_spaces();
  writer(spaces.size());
  for (const AddressSpace* space : spaces) writer(space->id(), *space);
  writer(kernel.processes.size());
  for (const auto& [pid, process] : kernel.processes) {
    writer(*process, process->memory ? process->memory->id() : 0, process->threads.size());
    for (const auto& [tid, thread] : process->threads) writer(*thread);
  }
}

void load_thread(Reader& reader, Process& process) {
  auto thread = std::make_unique<Thread>();
  reader(*thread);
  thread->process = &process;
  kernel.threads[thread->tid] = thread.get();
  process.threads[thread->tid] = std::move(thread);
}

void load_process(Reader& reader, const Spaces& spaces) {
  auto process = std::make_unique<Process>();
  reader(*process);
  if (const auto space = reader.read<uint32_t>()) process->memory = spaces.at(space);
  for (auto left = reader.read<size_t>(); left > 0; --left) load_thread(reader, *process);
  join_group(*process, std::exchange(process->group, 0), process->session);
  if (process->fs.program) static_cast<Content&>(*process->fs.program).has_been_run = true;
  kernel.processes[process->pid] = std::move(process);
}

void load_processes(Reader& reader) {
  Spaces spaces;
  for (auto left = reader.read<size_t>(); left > 0; --left) {
    const auto id = reader.read<uint32_t>();
    reader(*(spaces[id] = AddressSpace::create_for_loading(id)));
  }
  for (auto left = reader.read<size_t>(); left > 0; --left) load_process(reader, spaces);
}

void check_versions(Reader& reader) {
  const auto format = reader.read<uint32_t>();
  const auto version = reader.read<uint32_t>();
  if (format == kStateFormat && version == kRuntimeVersion) return;
  throw LocalFailure(Failed::Cause::kUnfit,
                     fmt::format("the checkpoint is of format {} and runtime version {}, and this "
                                 "is {} and {}: install the release that wrote it",
                                 format, version, kStateFormat, kRuntimeVersion));
}

}  // namespace

std::vector<AddressSpace*> all_address_spaces() {
  std::vector<AddressSpace*> spaces;
  spaces.reserve(AddressSpace::all().size());
  for (const auto& [id, space] : AddressSpace::all()) spaces.push_back(space);
  return spaces;
}

void save_state_part(size_t part, Writer& writer) {
  constexpr std::array<void (*)(Writer&), kStateParts> kParts{
      [](Writer& writer) {
        writer(kStateFormat, kRuntimeVersion);
        save_objects(writer);
      },
      [](Writer& writer) {
        archive_kernel(writer);
        save_processes(writer);
        save_scheduler(writer);
        save_futexes(writer);
        save_timers(writer);
        save_jobs(writer);
      },
      [](Writer& writer) {
        fs::save(writer);
        save_lock_waits(writer);
        archive_host(writer);
      },
  };
  kParts.at(part)(writer);
}

void load_state_part(size_t part, Reader& reader) {
  constexpr std::array<void (*)(Reader&), kStateParts> kParts{
      [](Reader& reader) {
        check_versions(reader);
        load_objects(reader);
      },
      [](Reader& reader) {
        archive_kernel(reader);
        load_processes(reader);
        load_scheduler(reader);
        load_futexes(reader);
        load_timers(reader);
        load_jobs(reader);
      },
      [](Reader& reader) {
        fs::load(reader);
        load_lock_waits(reader);
        archive_host(reader);
      },
  };
  kParts.at(part)(reader);
  if (!reader.empty()) throw DecodeError("bytes are left over");
}

}  // namespace understudy::runtime
