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
  archive(kernel.first_process, kernel.is_in_background, kernel.has_new_listener, kernel.last_pid,
          kernel.last_space, kernel.cpu, kernel.stop, kernel.daemons, kernel.services,
          kernel.exit_status, kernel.stopped, kernel.unreported, kernel.counting_points,
          kernel.points_added, kernel.last_lineage, kernel.last_client, kernel.succession);
}

// The network follows it.
void archive_host(auto& archive) {
  archive(host.entry, host.server, host.limits, host.measured, host.granted_memory, host.clocks,
          host.random, host.digest, host.notices, host.refused_calls, host.requests);
}

constexpr size_t kShares = kStateParts - kFirstShare;

void save_row(const AddressSpace& space, Writer& writer) {
  writer(space.id(), space);
}

void save_row(const Process& process, Writer& writer) {
  writer(process, process.memory ? process.memory->id() : 0);
}

void save_row(const Thread& thread, Writer& writer) {
  writer(thread, thread.process->pid);
}

// Those entries of the table that belong to the share, in the order of their keys.
void save_share_of(const auto& table, size_t share, Writer& writer) {
  std::vector<std::pair<size_t, decltype(&*table.begin()->second)>> entries;
  for (const auto& [key, value] : table) {
    if (key % kShares == share) entries.emplace_back(key, &*value);
  }
  std::sort(entries.begin(), entries.end());
  writer(entries.size());
  for (const auto& [key, value] : entries) save_row(*value, writer);
}

void save_host(Writer& writer) {
  fs::save(writer);
  save_lock_waits(writer);
  archive_host(writer);
}

void save_share(size_t share, Writer& writer) {
  save_objects(writer, share, kShares);
  save_share_of(AddressSpace::all(), share, writer);
  save_share_of(kernel.processes, share, writer);
  save_share_of(kernel.threads, share, writer);
}

template <class GetMap>
constexpr StateTable table_of(GetMap) {
  return {[] {
            std::vector<uint64_t> keys;
            for (const auto& [key, value] : GetMap()()) keys.push_back(key);
            return keys;
          },
          [](uint64_t key, Writer& writer) {
            const auto& map = GetMap()();
            if (const auto row = map.find(key); row != map.end()) save_row(*row->second, writer);
          }};
}

void save_singletons(uint64_t part, Writer& writer) {
  if (part == kSchedulerPart) return save_state_part(part, writer);
  save_host(writer);
  network.fields_beside_streams(writer);
}

constexpr std::array kTables{
    StateTable{[] { return network.streams.pieces(); },
               [](uint64_t id, Writer& writer) { network.streams.save_piece(id, writer); }},
    StateTable{[] {
                 return std::vector<uint64_t>{kSchedulerPart, kHostPart};
               },
               save_singletons},
    StateTable{object_ids,
               [](uint64_t id, Writer& writer) {
                 if (const Object* object = find_object(id)) object->save_common(writer);
               }},
    table_of([]() -> auto& { return AddressSpace::all(); }),
    table_of([]() -> auto& { return kernel.processes; }),
    table_of([]() -> auto& { return kernel.threads; }),
};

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

std::span<const StateTable> state_tables() {
  return kTables;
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

void save_state_part(size_t part, Writer& writer) {
  if (part == kSchedulerPart) {
    writer(kStateFormat, kRuntimeVersion);
    archive_kernel(writer);
    save_scheduler(writer);
    save_futexes(writer);
    save_timers(writer);
    save_jobs(writer);
    save_spared_objects(writer);
  } else if (part == kHostPart) {
    save_host(writer);
    writer(network);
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
  load_spared_objects(parts[kSchedulerPart]);
  fs::load(parts[kHostPart]);
  load_lock_waits(parts[kHostPart]);
  archive_host(parts[kHostPart]);
  parts[kHostPart](network);
  if (!std::ranges::all_of(parts, &Reader::empty)) throw DecodeError("bytes are left over");
}

}  // namespace understudy::runtime
