// slow-drive IMAGE FILE CONTROL: shows IMAGE at FILE, for a loop device, until that is unmounted.
// Any number of reads may be under way, and each takes as long as CONTROL says at the time. If that
// also gives a bandwidth, reads and writes share it in the order of their arrival. With a length of
// slices too, the disk is quick until it has spent a slice's bytes, and stalls until the next.
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/vfs.h>

#include <array>
#include <atomic>

#include "base/error.h"
#include "base/files.h"
#include "base/report.h"
#include "base/time.h"
#include "base/worker.h"

namespace understudy {
namespace {

constexpr unsigned kDeepestQueue = 4096;

// As in bench/harness/slow_disk.py.
struct Control {
  std::atomic<int64_t> microseconds;
  std::atomic<uint64_t> reads;
  std::atomic<uint64_t> bytes;
  std::atomic<uint64_t> bytes_a_second;  // Zero for no limit.
  std::atomic<uint64_t> bytes_written;
  std::atomic<int64_t> slice_microseconds;
};

struct Device {
  Fd image;
  uint64_t size = 0;
  Control& control;
  std::array<Worker, 3> repliers;
  Worker write_replier;
  std::atomic<Instant> free_at;

  // When it will have moved these bytes, after all that came before them.
  Instant queue(size_t bytes) {
    const uint64_t rate = control.bytes_a_second;
    if (rate == 0) return {};
    const Duration takes(bytes * (1s / Duration(1)) / rate);
    const Duration slice = std::max<Duration>(control.slice_microseconds.load() * 1us, 1ns);
    const auto slice_of = [&](Instant time) { return time - time.time_since_epoch() % slice; };
    const Instant now = slice_of(Clock::now());
    Instant before = free_at;
    while (!free_at.compare_exchange_weak(before, std::max(before, now) + takes)) continue;
    return slice_of(std::max(before, now) + takes);
  }
};

Device& device_of(fuse_req_t request) {
  return **static_cast<Device**>(fuse_req_userdata(request));
}

void describe(fuse_req_t request, fuse_ino_t, fuse_file_info*) {
  struct stat status {};
  status.st_mode = S_IFREG | 0600;
  status.st_nlink = 1;
  status.st_size = device_of(request).size;
  fuse_reply_attr(request, &status, 3600);
}

void read_late(fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info*) {
  Device& device = device_of(request);
  device.control.bytes += size;
  Worker& replier = device.repliers[device.control.reads++ % device.repliers.size()];
  replier.submit([=, &device, start = Clock::now(), done = device.queue(getenv("THIN") ? size / 8 : size)] {
    thread_local std::vector<char> buffer;
    buffer.resize(std::max(buffer.size(), size));
    const ssize_t count = pread(device.image.get(), buffer.data(), size, offset);
    const auto left = [&] {
      return std::max(start + device.control.microseconds.load() * 1us, done) - Clock::now();
    };
    while (left() > 0ns) std::this_thread::sleep_for(std::min<Duration>(left(), 10ms));
    count < 0 ? fuse_reply_err(request, EIO) : fuse_reply_buf(request, buffer.data(), count);
  });
}

void write_in_turn(fuse_req_t request, fuse_ino_t, const char* bytes, size_t size, off_t offset,
                   fuse_file_info*) {
  Device& device = device_of(request);
  device.control.bytes_written += size;
  static const bool thin = getenv("THIN");
  const bool is_old = thin && lseek(device.image.get(), offset + size / 2, SEEK_DATA) == off_t(offset + size / 2);
  const Instant done = device.queue(is_old ? size / 8 : size);
  const ssize_t count = pwrite(device.image.get(), bytes, size, offset);
  const auto reply = [=, error = errno] {
    std::this_thread::sleep_until(done);
    count < 0 ? fuse_reply_err(request, error) : fuse_reply_write(request, count);
  };
  done <= Clock::now() ? reply() : device.write_replier.submit(reply);
}

void sync_now(fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
  fuse_reply_err(request, fdatasync(device_of(request).image.get()) == 0 ? 0 : errno);
}

Control& map_control(const Path& path) {
  void* const memory = mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED,
                            open_file(path, O_RDWR).get(), 0);
  if (memory == MAP_FAILED) throw SystemError(errno, "cannot map the control file");
  return *static_cast<Control*>(memory);
}

void serve(char** arguments) {
  prctl(PR_SET_TIMERSLACK, 1000);
  Fd image = open_file(arguments[1], O_RDWR);
  const uint64_t size = std::filesystem::file_size(arguments[1]);
  Control& control = map_control(arguments[3]);
  struct statfs system {};
  must(fstatfs(image.get(), &system), "fstatfs");

  fuse_lowlevel_ops calls{};
  calls.init = [](void*, fuse_conn_info* link) {
    link->max_background = link->congestion_threshold = kDeepestQueue;
  };
  calls.getattr = describe;
  calls.read = read_late;
  calls.write = write_in_turn;
  if (system.f_type != TMPFS_MAGIC) calls.fsync = sync_now;
  fuse_args options = FUSE_ARGS_INIT(1, arguments);
  Device* device = nullptr;
  fuse_session* const session = fuse_session_new(&options, &calls, sizeof calls, &device);
  if (!session || fuse_session_mount(session, arguments[2]) != 0) throw Error("cannot mount");

  // As the last process of a lab, it would have to unmount what only it can write back.
  const Fd outside = open_file(fmt::format("/proc/{}/ns/mnt", getppid()), O_RDONLY);
  must(setns(outside.get(), CLONE_NEWNS), "cannot return to its parent's mounts");
  Device started{std::move(image), size, control};
  device = &started;
  close(STDOUT_FILENO);
  fuse_loop_config threads{.clone_fd = 0, .max_idle_threads = 8};
  fuse_session_loop_mt(session, &threads);
  _exit(0);
}

}  // namespace
}  // namespace understudy

int main(int count, char** arguments) {
  try {
    if (count != 4) throw understudy::Error("usage: slow-drive IMAGE FILE CONTROL");
    understudy::serve(arguments);
  } catch (const std::exception& error) {
    understudy::report_error("{}", error.what());
  }
  return 1;
}
