#include "runtime/fs/proc_text.h"

#include <boost/algorithm/string/replace.hpp>

#include "runtime/fs/mounts.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/summary.h"

namespace understudy::runtime::fs {
namespace {

constexpr Duration kTick = 10ms;

// Null in a zombie.
const Thread* thread_of(const Viewing& view) {
  const auto& threads = view.process.threads;
  if (view.number == 0) return threads.empty() ? nullptr : &view.process.main_thread();
  const auto found = threads.find(view.number);
  if (found == threads.end()) fail(ESRCH);
  return found->second.get();
}

std::string name_of(const Viewing& view) {
  const Thread* thread = thread_of(view);
  return thread ? thread->name : std::string(last_name_of(view.process.image.path).substr(0, 15));
}

Pid id_of(const Viewing& view) {
  return view.number != 0 ? view.number : view.process.pid;
}

std::string_view state_of(const Viewing& view) {
  const Thread* thread = thread_of(view);
  if (!thread) return "Z (zombie)";
  if (view.process.stopped) return "T (stopped)";
  return thread->blocked ? "S (sleeping)" : "R (running)";
}

uint64_t size_of(const Process& process) {
  return process.memory ? mapped_bytes(process) : 0;
}

uint64_t resident_size_of(const Process& process) {
  return process.memory ? writable_bytes(process) : 0;
}

std::string format_ids(const Credentials::Ids& ids) {
  return fmt::format("{}\t{}\t{}\t{}", ids.real, ids.effective, ids.saved, ids.file);
}

std::string escaped(std::string_view path) {
  std::string text;
  for (const char letter : path) {
    const bool is_special = letter == ' ' || letter == '\t' || letter == '\n' || letter == '\\';
    text += is_special ? fmt::format("\\{:03o}", letter) : std::string(1, letter);
  }
  return text;
}

std::string_view type_of(const Mounts::Mount& mount) {
  if (mount.kind != Mounts::Kind::kMadeUp) return "understudy";
  return mount.path == "/proc" ? "proc" : mount.path == "/sys" ? "sysfs" : "devtmpfs";
}

}  // namespace

std::string describe_processor(const Viewing&) {
  return "processor\t: 0\nmodel name\t: Understudy x86-64\ncpu MHz\t\t: 1000.000\n"
         "physical id\t: 0\nsiblings\t: 1\ncore id\t\t: 0\ncpu cores\t: 1\n\n";
}

std::string describe_ipv6_addresses(const Viewing&) {
  const std::optional<IpAddress>& own = host.server.virtual_address.v6;
  if (!own) return "";
  return fmt::format("{:032x} 01 80 10 80       lo\n{:016x}{:016x} 02 40 00 80     eth0\n", 1,
                     own->high(), own->low());
}

std::string describe_load(const Viewing&) {
  return fmt::format("0.00 0.00 0.00 1/{} {}\n", kernel.threads.size(), kernel.last_pid);
}

std::string describe_memory(const Viewing&) {
  return fmt::format(
      "MemTotal: {0} kB\nMemFree: {0} kB\nMemAvailable: {0} kB\nBuffers: 0 kB\nCached: 0 kB\n"
      "SwapTotal: 0 kB\nSwapFree: 0 kB\n",
      memory_size() / kKiB);
}

std::string describe_system(const Viewing&) {
  const Clocks& clocks = host.clocks;
  return fmt::format("cpu  {0} 0 0 {1} 0 0 0 0 0 0\ncpu0 {0} 0 0 {1} 0 0 0 0 0 0\nbtime {2}\n",
                     clocks.busy() / kTick, (clocks.monotonic() - clocks.busy()) / kTick,
                     (clocks.time_of_day() - clocks.monotonic()) / 1s);
}

std::string describe_uptime(const Viewing&) {
  const Duration up = host.clocks.monotonic();
  return fmt::format("{0}.{1:02} {0}.{1:02}\n", up / 1s, up % 1s / kTick);
}

std::string describe_mounts(const Viewing&) {
  std::string text = "host / understudy ro,nosuid,nodev 0 0\n";
  for (const Mounts::Mount& mount : mounts().all()) {
    text += fmt::format("{0} {1} {0} rw,nosuid,noatime 0 0\n", type_of(mount), escaped(mount.path));
  }
  return text;
}

std::string describe_mounts_fully(const Viewing&) {
  std::string text = fmt::format("1 1 0:{} / / ro,nosuid,nodev - understudy host ro\n",
                                 static_cast<int>(Device::kHost));
  for (const Mounts::Mount& mount : mounts().all()) {
    text += fmt::format("{0} 1 0:{1} / {2} rw,nosuid,noatime - {3} {3} rw\n", mounts().id_of(mount),
                        static_cast<int>(mount.root->key().device), escaped(mount.path),
                        type_of(mount));
  }
  return text;
}

std::string draw_uuid(const Viewing&) {
  const uint64_t high = host.random.next();
  const uint64_t low = host.random.next();
  return fmt::format("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}\n", high >> 32, high >> 16 & 0xffff,
                     high & 0xfff, 0x8000 | low >> 50, low & 0xffff'ffff'ffff);
}

// Another process's memory is out of reach, so only its program is named.
std::string describe_arguments(const Viewing& view) {
  const ProgramImage& image = view.process.image;
  if (&view.process != view.reader.process) return image.path + '\0';
  return std::string(
      text_of(guest::readable(image.arguments, image.environment - image.arguments)));
}

std::string describe_environment(const Viewing& view) {
  if (&view.process != view.reader.process) fail(EACCES);
  const ProgramImage& image = view.process.image;
  return std::string(
      text_of(guest::readable(image.environment, image.environment_end - image.environment)));
}

std::string describe_name(const Viewing& view) {
  return name_of(view) + '\n';
}

std::string describe_pages(const Viewing& view) {
  return fmt::format("{0} {1} 0 0 0 {1} 0\n", size_of(view.process) / kPageSize,
                     resident_size_of(view.process) / kPageSize);
}

std::string describe_state(const Viewing& view) {
  const Process& process = view.process;
  const Thread* thread = thread_of(view);
  const Credentials who = thread ? thread->credentials : Credentials{process.user()};
  const Confinement confinement = thread ? thread->confinement : Confinement();
  std::string name = name_of(view);
  boost::replace_all(name, "\\", "\\\\");
  boost::replace_all(name, "\n", "\\n");
  return fmt::format(
      "Name:\t{0}\nUmask:\t{1:04o}\nState:\t{2}\nTgid:\t{3}\nPid:\t{4}\nPPid:\t{5}\nTracerPid:\t0\n"
      "Uid:\t{6}\nGid:\t{7}\nFDSize:\t{8}\nGroups:\t{9}\nVmPeak:\t{10} kB\nVmSize:\t{10} kB\n"
      "VmHWM:\t{11} kB\nVmRSS:\t{11} kB\nVmData:\t{11} kB\nVmSwap:\t0 kB\nThreads:\t{12}\n"
      "SigBlk:\t{13:016x}\nCapInh:\t{14:016x}\nCapPrm:\t{15:016x}\nCapEff:\t{16:016x}\n"
      "CapBnd:\t{17:016x}\nNoNewPrivs:\t{18:d}\nSeccomp:\t{19}\nSeccomp_filters:\t{20}\n"
      "Cpus_allowed:\t1\nCpus_allowed_list:\t0\n",
      name, process.fs.umask, state_of(view), process.pid, id_of(view), process.parent,
      format_ids(who.uid), format_ids(who.gid), process.descriptors.end(),
      fmt::join(who.groups, " "), size_of(process) / kKiB, resident_size_of(process) / kKiB,
      process.threads.size(), thread ? thread->signal_mask : 0, who.inheritable, who.permitted,
      who.effective, who.bounding, confinement.no_new_privileges, confinement.mode(),
      confinement.count_filters());
}

std::string describe_state_briefly(const Viewing& view) {
  const Process& process = view.process;
  const ProgramImage image = &process == view.reader.process ? process.image : ProgramImage{};
  return fmt::format(
      "{} ({}) {} {} {} {} 0 -1 0 0 0 0 0 {} 0 0 0 20 {} {} 0 {} {} {} {} 0 0 {} 0 0 0 0 0 0 0 0 0 "
      "{} 0 0 0 0 0 0 0 0 0 {} {} {} {} 0\n",
      id_of(view), name_of(view), state_of(view).front(), process.parent, process.group,
      process.session, process.busy / kTick, process.niceness, process.threads.size(),
      process.started / kTick, size_of(process), resident_size_of(process) / kPageSize,
      process.limits[RLIMIT_RSS].soft, image.stack, process.exit_signal, image.arguments,
      image.environment, image.environment, image.environment_end);
}

}  // namespace understudy::runtime::fs
