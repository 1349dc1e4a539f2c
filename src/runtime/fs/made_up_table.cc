#include "runtime/fs/made_up_table.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/fs/mapping.h"
#include "runtime/fs/path.h"
#include "runtime/fs/proc_text.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/summary.h"

namespace understudy::runtime::fs {
namespace {

using Text = std::string (*)(const Viewing&);
using Target = Ref<Node> (*)(const Viewing&);

constexpr MadeUpFile folder(std::string_view pattern) {
  return {pattern, S_IFDIR | 0555};
}

constexpr MadeUpFile file(std::string_view pattern, std::string_view text) {
  return {pattern, S_IFREG | 0444, text};
}

constexpr MadeUpFile file(std::string_view pattern, Text text) {
  return {pattern, S_IFREG | 0444, {}, text};
}

constexpr MadeUpFile link(std::string_view pattern, std::string_view text) {
  return {pattern, S_IFLNK | 0777, text};
}

constexpr MadeUpFile link(std::string_view pattern, Text text, Target target = nullptr) {
  return {pattern, S_IFLNK | 0777, {}, text, target};
}

constexpr MadeUpFile device(std::string_view pattern, DeviceKind kind) {
  return {.pattern = pattern, .mode = S_IFCHR | 0666, .device = kind};
}

constexpr MadeUpFile guarded(MadeUpFile row) {
  row.is_private = true;
  return row;
}

constexpr MadeUpFile for_its_owner(MadeUpFile row) {
  row.is_for_owner = true;
  return guarded(row);
}

File& file_of(const Viewing& view) {
  File* file = view.process.descriptors.find(view.number);
  if (!file) fail(ENOENT);
  return *file;
}

Ref<Node> program_of(const Viewing& view) {
  if (!view.process.fs.program) fail(ENOENT);
  return Ref<Node>(&static_cast<Mapping&>(*view.process.fs.program).node());
}

Ref<Node> directory_of(const Viewing& view) {
  return working_directory(view.reader, view.process);
}

Ref<Node> root_of(const Viewing& view) {
  return root_directory(view.reader, view.process);
}

template <Target kTarget>
constexpr MadeUpFile direct_link(std::string_view pattern) {
  const Text text = [](const Viewing& view) {
    return path_in(*view.reader.process, *kTarget(view));
  };
  return guarded(link(pattern, text, kTarget));
}

std::string own_process(const Viewing& view) {
  return std::to_string(view.process.pid);
}

std::string own_thread(const Viewing& view) {
  return fmt::format("{}/task/{}", view.process.pid, view.reader.tid);
}

std::string open_files_limit(const Viewing&) {
  return fmt::format("{}\n", host.server.open_files);
}

static_assert(kProcessors == 1);

constexpr MadeUpFile kFiles[] = {
    device(kStandardOutput, DeviceKind::kConsole),

    folder("/dev"),
    {.pattern = "/dev/console", .mode = S_IFCHR | 0600, .device = DeviceKind::kConsole},
    link("/dev/fd", "/proc/self/fd"),
    device("/dev/full", DeviceKind::kFull),
    device("/dev/null", DeviceKind::kNull),
    device("/dev/random", DeviceKind::kRandom),
    folder("/dev/shm"),
    link("/dev/stderr", "/proc/self/fd/2"),
    link("/dev/stdin", "/proc/self/fd/0"),
    link("/dev/stdout", "/proc/self/fd/1"),
    device("/dev/tty", {}),
    device("/dev/urandom", DeviceKind::kUrandom),
    device("/dev/zero", DeviceKind::kZero),

    folder("/proc"),
    file("/proc/cpuinfo", describe_processor),
    file("/proc/filesystems", "nodev\tproc\nnodev\tunderstudy\n"),
    file("/proc/loadavg", describe_load),
    file("/proc/meminfo", describe_memory),
    link("/proc/mounts", "self/mounts"),
    folder("/proc/net"),
    file("/proc/net/if_inet6", describe_ipv6_addresses),
    link("/proc/self", own_process),
    file("/proc/stat", describe_system),
    link("/proc/thread-self", own_thread),
    file("/proc/uptime", describe_uptime),
    folder("/proc/sys"),
    folder("/proc/sys/fs"),
    file("/proc/sys/fs/file-max", open_files_limit),
    folder("/proc/sys/fs/inotify"),
    file("/proc/sys/fs/inotify/max_queued_events",
         [](const Viewing&) { return fmt::format("{}\n", kMostQueuedEvents); }),
    file("/proc/sys/fs/inotify/max_user_instances", open_files_limit),
    file("/proc/sys/fs/inotify/max_user_watches",
         [](const Viewing&) { return fmt::format("{}\n", kMostWatches); }),
    file("/proc/sys/fs/nr_open", open_files_limit),
    folder("/proc/sys/kernel"),
    file("/proc/sys/kernel/cap_last_cap",
         [](const Viewing&) { return fmt::format("{}\n", CAP_LAST_CAP); }),
    file("/proc/sys/kernel/core_pattern", "core\n"),
    file("/proc/sys/kernel/hostname", [](const Viewing&) { return host.server.host_name + "\n"; }),
    file("/proc/sys/kernel/ngroups_max", "65536\n"),
    file("/proc/sys/kernel/pid_max", "4194304\n"),
    folder("/proc/sys/kernel/random"),
    file("/proc/sys/kernel/random/uuid", draw_uuid),
    folder("/proc/sys/net"),
    folder("/proc/sys/net/core"),
    file("/proc/sys/net/core/somaxconn", "65535\n"),
    folder("/proc/sys/vm"),
    file("/proc/sys/vm/overcommit_memory", "1\n"),

    folder("/proc/#"),
    file("/proc/#/cmdline", describe_arguments),
    file("/proc/#/comm", describe_name),
    direct_link<directory_of>("/proc/#/cwd"),
    for_its_owner(file("/proc/#/environ", describe_environment)),
    direct_link<program_of>("/proc/#/exe"),
    for_its_owner(folder("/proc/#/fd")),
    guarded(link(
        "/proc/#/fd/#", [](const Viewing& view) { return file_of(view).link_text(); },
        [](const Viewing& view) { return node_of(file_of(view)); })),
    guarded(
        file("/proc/#/maps", [](const Viewing& view) { return describe_mappings(view.process); })),
    file("/proc/#/mountinfo", describe_mounts_fully),
    file("/proc/#/mounts", describe_mounts),
    file("/proc/#/oom_score_adj", "0\n"),
    direct_link<root_of>("/proc/#/root"),
    file("/proc/#/stat", describe_state_briefly),
    file("/proc/#/statm", describe_pages),
    file("/proc/#/status", describe_state),
    folder("/proc/#/task"),
    folder("/proc/#/task/#"),
    file("/proc/#/task/#/comm", describe_name),
    link("/proc/#/task/#/fd", "../../fd"),
    file("/proc/#/task/#/stat", describe_state_briefly),
    file("/proc/#/task/#/status", describe_state),

    folder("/sys"),
    folder("/sys/devices"),
    folder("/sys/devices/system"),
    folder("/sys/devices/system/cpu"),
    folder("/sys/devices/system/cpu/cpu0"),
    file("/sys/devices/system/cpu/online", "0\n"),
    file("/sys/devices/system/cpu/possible", "0\n"),
    file("/sys/devices/system/cpu/present", "0\n"),
};

}  // namespace

std::span<const MadeUpFile> made_up_files() {
  return kFiles;
}

const MadeUpFile* find_made_up(std::string_view pattern) {
  static const auto& rows = *[] {
    auto* index = new boost::unordered_flat_map<std::string_view, const MadeUpFile*>;
    for (const MadeUpFile& row : kFiles) index->emplace(row.pattern, &row);
    return index;
  }();
  const auto found = rows.find(pattern);
  return found == rows.end() ? nullptr : found->second;
}

}  // namespace understudy::runtime::fs
