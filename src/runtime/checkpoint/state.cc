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
          kernel.daemons, kernel.exit_status, kernel.stopped, kernel.unreported);
}

void archive_host(auto& archive) {
  archive(host.entry, host.server, host.limits, host.measured, host.granted_memory, host.clocks,
          host.random, host.digest, host.notices, host.refused_calls, host.requests, network);
}

constexpr size_t kShares = kStateParts - kFirstShare;

// Those entries of the table that belong to the share, in the order of their keys.
void save_share_of(const auto& table, size_t share, Writer& writer, const auto& save) {
  std::vector<std::pair<size_t, decltype(&*table.begin()->second)>> entries;
  for (const auto& [key, value] : table) {
    if (key % kShares == share) entries.emplace_back(key, &*value);
  }
  std::sort(entries.begin(), entries.end());
  writer(entries.size());
  for (const auto& [key, value] : entries) save(*value);
}

void save_share(size_t share, Writer& writer) {
  save_objects(writer, share, kShares);
  save_share_of(AddressSpace::all(), share, writer,
                [&](const AddressSpace& space) { writer(space.id(), space); });
  save_share_of(kernel.processes, share, writer, [&](const Process& process) {
    writer(process, process.memory ? process.memory->id() : 0);
  });
  save_share_of(kernel.threads, share, writer,
                [&](const Thread& thread) { writer(thread, thread.process->pid); });
}

void load_thread(Reader& reader) {
  auto thread = std::make_unique<Thread>();
  reader(*thread);
  Process& process = *kernel.processes.at(reader.read<Pid>());
  thread->process = &process;
  kernel.threads[thread->tid] = thread.get();
  process.threads[thread->tid] = std::move(thread);
}

void load_process(Reader& reader, const Spaces& spaces) {
  auto process = std::make_unique<Process>();
  reader(*process);
  if (const auto space = reader.read<uint32_t>()) process->memory = spaces.at(space);
  join_group(*process, std::exchange(process->group, 0), process->session);
  if (process->fs.program) static_cast<Content&>(*process->fs.program).has_been_run = true;
  kernel.processes[process->pid] = std::move(process);
}

void load_shares(std::span<Reader> shares) {
  const auto load_each = [shares](const auto& load) {
    for (Reader& reader : shares) {
      for (auto left = reader.read<size_t>(); left > 0; --left) load(reader);
    }
  };
  load_objects(shares);
  Spaces spaces;
  load_each([&](Reader& reader) {
    const auto id = reader.read<uint32_t>();
    reader(*(spaces[id] = AddressSpace::create_for_loading(id)));
  });
  load_each([&](Reader& reader) { load_process(reader, spaces); });
  load_each(load_thread);
}

}  // namespace

void check_versions(Reader& reader) {
  const auto format = reader.read<uint32_t>();
  const auto version = reader.read<uint32_t>();
  if (format == kStateFormat && version == kRuntimeVersion) return;
  throw LocalFailure(Failed::Cause::kUnfit,
                     fmt::format("the checkpoint is of format {} and runtime version {}, and this "
                                 "is {} and {}: install the release that wrote it",
                                 format, version, kStateFormat, kRuntimeVersion));
}

void save_state_part(size_t part, Writer& writer) {
  if (part == kSchedulerPart) {
    writer(kStateFormat, kRuntimeVersion);
    archive_kernel(writer);
    save_scheduler(writer);
    save_futexes(writer);
    save_timers(writer);
    save_jobs(writer);
  } else if (part == kHostPart) {
    fs::save(writer);
    save_lock_waits(writer);
    archive_host(writer);
  } else {
    save_share(part - kFirstShare, writer);
  }
}

void load_state(std::span<Reader> parts) {
  load_shares(parts.subspan(kFirstShare));
  archive_kernel(parts[kSchedulerPart]);
  load_scheduler(parts[kSchedulerPart]);
  load_futexes(parts[kSchedulerPart]);
  load_timers(parts[kSchedulerPart]);
  load_jobs(parts[kSchedulerPart]);
  fs::load(parts[kHostPart]);
  load_lock_waits(parts[kHostPart]);
  archive_host(parts[kHostPart]);
  if (!std::ranges::all_of(parts, &Reader::empty)) throw DecodeError("bytes are left over");
}

}  // namespace understudy::runtime
