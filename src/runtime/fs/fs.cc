#include "runtime/fs/fs.h"

#include "runtime/fs/closures.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/loads.h"
#include "runtime/fs/local_logs.h"
#include "runtime/fs/losses.h"
#include "runtime/fs/made_up_node.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/neighbours.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/quotas.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/regular_file.h"
#include "runtime/fs/snapshots.h"
#include "runtime/fs/traffic.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/process.h"
#include "volume/host_name.h"
#include "volume/volume.h"

namespace understudy::runtime::fs {
namespace {

volume::Volume* attached = nullptr;

// Turns what ends a call into a result, for callers that must carry on.
Result result_of(const std::function<Result()>& work) {
  try {
    return work();
  } catch (const CallEnded& ended) {
    return ended.result;
  }
}

void settle_host_name() try {
  if (host.server.data.empty()) return;
  const std::string last = volume::recorded_host_name(store());
  if (host.server.keeps_host_name.value && !last.empty()) host.server.host_name = last;
  without_limit([] {
    if (volume::record_host_name(store(), host.server.host_name) < 0) {
      notice("the volume cannot record the server's host name: keep `host_name` set");
    }
  });
} catch (const volume::Lost&) {
  notice("the record of the server's host name is damaged: set `host_name`");
}

}  // namespace

void attach(volume::Volume& volume, const Path& local_logs) {
  attached = &volume;
  attach_store(volume.files());
  count_program(volume.store_of_files());
  start_loads(volume.store_of_files());
  start_local_logs(local_logs);
}

void start(bool beside_jobs) {
  console_tail().clear();
  if (!beside_jobs) {
    mounts().clear();
    host_cache().forget_pins();
  }
  host_cache().forget();
  start_store(beside_jobs);
  settle_host_name();
  start_quotas();
  start_closures();
  if (!beside_jobs) mounts().plan();
}

void reload() {
  host_cache().forget();
}

int64_t await_current_host_files(Thread& thread) {
  return result_of([&]() -> Result {
    host_cache().await_recheck(thread);
    return 0;
  });
}

void take_answer(ByteView question, ByteView answer) {
  host_cache().take_answer(question, answer);
}

void end_entry() {
  host_cache().recheck();
  Mapping::limit_admissions();
  Mapping::settle_all();
  old_versions().end_entry();
  reaper().end_entry();
  keep_schedules();
  count_for_quotas();
  report_traffic();
  release_held_if_stopping();
  loads().probe();
  attached->tend(host.clocks.monotonic());
}

int64_t refuse_or_await_room(Thread& thread) {
  return reaper().refuse_or_park(thread);
}

void prepare_cut() {
  Mapping::write_back_all();
}

void save(Writer& writer) {
  save_losses(writer);
  writer(host_cache(), overlay(), mounts(), console_tail());
  save_store(writer);
  writer(old_versions(), neighbours());
  save_quotas(writer);
  save_closures(writer);
  save_parking(writer);
  OpenFile::save_outside_files(writer);
  save_watches(writer);
  Mapping::save_settling(writer);
}

void load(Reader& reader) {
  load_losses(reader);
  reader(host_cache(), overlay(), mounts(), console_tail());
  load_store(reader);
  reader(old_versions(), neighbours());
  load_quotas(reader);
  load_closures(reader);
  load_parking(reader);
  OpenFile::load_outside_files(reader);
  load_watches(reader);
  Mapping::load_settling(reader);
}

void flush_logs() {
  local_logs().flush();
}

std::string last_output() {
  return console_tail();
}

Ref<File> standard_stream(int descriptor) {
  if (descriptor == STDIN_FILENO) {
    return make<DeviceFile>(MadeUpNode::at("/dev/null"), O_RDONLY, DeviceKind::kNull);
  }
  const Ref<Node> output =
      make<MadeUpNode>(*find_made_up(kStandardOutput), "/dev/console", Subject{});
  return make<DeviceFile>(output, O_WRONLY, DeviceKind::kConsole);
}

int64_t open_program(Thread& thread, int directory, const std::string& path, int flags,
                     Ref<Content>& content) {
  return result_of([&]() -> Result {
    // The first process enters both here.
    root_directory(thread, *thread.process);
    working_directory(thread, *thread.process);
    Lookup lookup = lookup_for(flags);
    lookup.wants_content = true;
    const Place place = resolve(thread, directory, path, lookup);
    if (!place.node) return -ENOENT;
    if (!place.node->is_regular()) return place.node->is_link() ? -ELOOP : -EACCES;
    require_access(thread.credentials, *place.node, X_OK);
    const Ref<Node> program = place.node->with_content(thread);
    require_access(thread.credentials, *program, X_OK);
    const VolumeNode* own = VolumeNode::from(*program);
    if (own && own->has_writers()) return -ETXTBSY;
    const Ref<Mapping> mapping = Mapping::of(*program);
    if (mapping->has_loss()) return -EIO;  // Loading it could fail when there is no way back.
    checked(await_mapped(thread, *mapping, 0, UINT64_MAX));
    content = mapping;
    return 0;
  });
}

bool may_read_program(const Thread& thread, Content& program) {
  return has_access(thread.credentials, static_cast<Mapping&>(program).node(), R_OK);
}

void punch_hole(const Thread& thread, Content& content, uint64_t offset, uint64_t length) {
  if (auto* mapping = dynamic_cast<Mapping*>(&content)) {
    drop_privileges_for_write(thread.credentials, *VolumeNode::from(mapping->node()));
  }
  content.punch_hole(offset, length);
}

int64_t open_mapping(File& file, Mappable& mappable) {
  if (!file.may_read()) return -EACCES;
  mappable.may_write = file.may_write();
  if (const auto* device = dynamic_cast<DeviceFile*>(&file)) {
    return device->device() == DeviceKind::kZero ? 0 : -ENODEV;
  }
  auto* regular = dynamic_cast<RegularFile*>(&file);
  if (!regular) return -ENODEV;
  if (const Result error = closure_error(regular->node())) return error;
  mappable.content = Mapping::of(regular->node());
  return 0;
}

int64_t await_mapped(Thread& thread, Content& content, uint64_t offset, uint64_t length) {
  constexpr uint64_t kMostAwaited = 64 * kMiB;
  const VolumeNode* file = VolumeNode::from(static_cast<Mapping&>(content).node());
  if (!file) return 0;
  const uint64_t end = std::min(offset + std::min(length, kMostAwaited), file->attributes().size);
  return await_portion(thread, Portion::of_content(file->inode(), offset, end));
}

bool is_jailed(const Thread& thread) {
  if (!thread.process->fs.root) return false;
  const auto& root = static_cast<const Node&>(*thread.process->fs.root);
  return root.key().device != Device::kHost || root.path() != "/";
}

int64_t create_socket_file(Thread& thread, const std::string& path, uint32_t permissions) {
  return result_of([&]() -> Result {
    const Place place = resolve(thread, AT_FDCWD, path, {.last = LastLink::kName});
    if (place.node) return -EADDRINUSE;
    if (place.ends_in_slash) return -ENOENT;
    // Unlike for other files, the umask counts under a default access list too.
    const uint32_t mode = S_IFSOCK | (permissions & ~thread.process->fs.umask);
    return create_node(thread, writable_directory(place), place.name, {.mode = mode})->inode();
  });
}

int64_t find_socket_file(Thread& thread, const std::string& path) {
  return result_of([&]() -> Result {
    const Place place = resolve(thread, AT_FDCWD, path, {});
    if (!place.node) return -ENOENT;
    require_access(thread.credentials, *place.node, W_OK);
    // The host's sockets, such as nscd's and syslog's, are out of reach.
    const VolumeNode* socket = VolumeNode::from(*place.node);
    return socket && socket->type() == S_IFSOCK ? static_cast<Result>(socket->inode())
                                                : -ECONNREFUSED;
  });
}

}  // namespace understudy::runtime::fs
