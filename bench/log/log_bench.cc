// Times ways to make a write durable, and then the Store, in $TMPDIR.
#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/time.h"
#include "log/disk/frame.h"
#include "tests/log/scratch_store.h"

namespace understudy::log {
namespace {

using testing::ScratchStore;

constexpr uint64_t kFileSize = 64 * kMiB;

void print(std::string_view what, std::vector<Duration> times) {
  std::sort(times.begin(), times.end());
  fmt::print("{:58} median {:6.2f} ms   p99 {:6.2f} ms   worst {:6.2f} ms\n", what,
             to_milliseconds(times[times.size() / 2]),
             to_milliseconds(times[times.size() * 99 / 100]), to_milliseconds(times.back()));
}

struct Method {
  const char* name;
  bool prewritten;
  int flags;
};

// The methods take turns, so that a noisy disk treats them alike.
void compare_methods(uint64_t size) {
  const std::array<Method, 4> methods{
      {{"append, fdatasync", false, 0},
       {"append, O_DIRECT and O_DSYNC", false, O_DIRECT | O_DSYNC},
       {"pre-written, fdatasync", true, 0},
       {"pre-written, O_DIRECT and O_DSYNC", true, O_DIRECT | O_DSYNC}}};
  const ScratchStore scratch;
  const Buffer buffer(kFileSize);
  std::vector<Fd> files;
  for (const Method& method : methods) {
    const Path path = scratch.folder() / method.name;
    const Fd filler = open_segment(path, O_WRONLY | O_CREAT | O_DSYNC);
    if (method.prewritten) write_at(filler.get(), buffer.room().first(kFileSize), 0);
    files.push_back(open_file(path, O_WRONLY | method.flags));
  }
  std::vector<std::vector<Duration>> times(methods.size());
  for (uint64_t offset = 0; offset < std::min(kFileSize, 2000 * size); offset += size) {
    for (size_t i = 0; i < methods.size(); ++i) {
      const Instant start = Clock::now();
      write_at(files[i].get(), buffer.room().first(size), offset);
      if (methods[i].flags == 0) must(::fdatasync(files[i].get()), "cannot sync");
      times[i].push_back(Clock::now() - start);
    }
  }
  for (size_t i = 0; i < methods.size(); ++i) {
    print(fmt::format("{} KiB, {}", size / kKiB, methods[i].name), times[i]);
  }
}

// Each round writes what has come due at `bytes_per_second`, or 1 MiB if that is zero. The log
// starts empty and is trimmed every 256 MiB.
void time_store(const char* what, uint64_t entry_size, uint64_t bytes_per_second, bool reading) {
  constexpr Duration kLength = 6s;
  ScratchStore store(Store::Options{});
  store.reopen();
  Buffer buffer(entry_size);
  buffer.append(Bytes(entry_size, 7));
  Entry entry{{1, 0}, buffer.share()};
  Base last;
  Base trimmed;
  uint64_t read_through = 0;
  std::vector<Duration> times;
  const Instant start = Clock::now();
  const auto due = [&] { return start + 1'000'000us * last.bytes / bytes_per_second; };
  while (Clock::now() < start + kLength) {
    if (bytes_per_second != 0) std::this_thread::sleep_until(due());
    std::vector<Record> records;
    if (last.bytes - trimmed.bytes > 256 * kMiB) records.emplace_back(Trim{trimmed = last});
    const Base before = last;
    do {
      ++entry.position.index;
      last = extend(last, entry);
      records.emplace_back(entry);
    } while (bytes_per_second != 0 ? due() <= Clock::now() : last.bytes - before.bytes < kMiB);
    const Instant asked = Clock::now();
    store.write(std::move(records));
    times.push_back(Clock::now() - asked);
    if (reading && (last.position.index - read_through) * entry_size >= kMiB) {
      store->submit(Read{0, read_through + 1, last.position.index});
      read_through = last.position.index;
    }
  }
  print(fmt::format("Store, {}: {:.0f} MB/s", what,
                    last.bytes / to_milliseconds(Clock::now() - start) / 1000),
        times);
}

}  // namespace
}  // namespace understudy::log

int main() {
  using namespace understudy;
  log::compare_methods(4 * kKiB);
  log::compare_methods(256 * kKiB);
  log::time_store("small entries", 1000, 1'000'000, false);
  log::time_store("paced", 100'000, 200'000'000, false);
  log::time_store("paced, and read back", 100'000, 200'000'000, true);
  log::time_store("flat out", 256 * kKiB, 0, false);
}
