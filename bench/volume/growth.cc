// Pauses and memory against what is stored. The bulk is only marked as used: it lies in a hole.
#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "benchmarks.h"
#include "volume/manifest.h"
#include "volume/store.h"
#include "volume/stored.h"
#include "volume/volume.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kFilesPerDirectory = 1000;
constexpr int kChangesPerCut = 50'000;

// In processor time, so that other work on the machine does not count.
class Slowest {
 public:
  void time(const auto& work) {
    const Duration start = now();
    work();
    slowest_ = std::max(slowest_, now() - start);
  }
  double milliseconds() const { return to_milliseconds(slowest_); }

 private:
  static Duration now() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  Duration slowest_{};
};

uint64_t most_mebibytes() {
  rusage use{};
  getrusage(RUSAGE_SELF, &use);
  return use.ru_maxrss / 1024;
}

uint64_t mebibytes_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return (heap.uordblks + heap.hblkhd) / kMiB;
}

// One block in a thousand is left free.
void add_bulk(const Path& folder, uint64_t gibibytes) {
  Manifest manifest = require_manifest(folder);
  Bitmap::Runs& runs = manifest.used[kFiles];
  for (uint64_t i = 0; i < gibibytes * kGiB / kBlockSize / 1000; ++i)
    runs.insert(runs.end(), {1, 999});
  save_manifest(folder, manifest);
}

void checkpoint(Volume& volume, Slowest& cut, Slowest& background) {
  std::shared_ptr<Draft> draft;
  cut.time([&] { draft = volume.cut(1, {}); });
  background.time([&] {
    draft->write();
    draft->commit();
  });
}

// In the runtime's shares. The file's blocks have addresses, but are never written.
void measure_removal(Volume& volume) {
  constexpr uint64_t kSize = 100 * kGiB;
  constexpr uint64_t kShare = 64 * kMiB;
  FileSystem& files = volume.files();
  Store& store = volume.store_of_files();
  const Inode file = files.create(kRootInode, "huge", {.mode = S_IFREG}, {});
  for (uint64_t block = 0; block < kSize / kBlockSize; block += kFanout) {
    files.allocate(file, block * kBlockSize, kFanout * kBlockSize, false, {});
    for (Slot& slot : store.tree().open_run(file, block, kFanout)) {
      store.space().release(std::exchange(slot.pointer.address, store.space().allocate()));
    }
  }
  Slowest share, all, cut, background;
  checkpoint(volume, cut, background);
  all.time([&] {
    for (uint64_t offset = 0; offset < kSize; offset += kShare) {
      share.time([&] { files.punch_hole(file, offset, kShare, {}); });
    }
  });
  checkpoint(volume, cut, background);
  fmt::print(
      "Freeing 100 GiB takes {:.0f} ms: at worst, a share {:.1f} and a cut {:.1f}; {} MiB of "
      "memory\n",
      all.milliseconds(), share.milliseconds(), cut.milliseconds(), most_mebibytes());
}

}  // namespace

void measure_growth(const Path& folder, uint64_t count, uint64_t gibibytes) {
  create(folder, {}, 1, {});
  add_bulk(folder, gibibytes);
  Volume volume(folder);
  FileSystem& files = volume.files();
  Inode directory = 0;
  for (uint64_t i = 0; i < count; ++i) {
    if (i % kFilesPerDirectory == 0) {
      directory = files.create(kRootInode, std::to_string(i), {.mode = S_IFDIR}, {});
    }
    files.create(directory, std::to_string(i), {.mode = S_IFREG}, {});
  }
  Slowest call, cut, background, first_writing;
  checkpoint(volume, cut, first_writing);
  std::mt19937_64 random(1);
  const Bytes content = random_bytes(kBlockSize);
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < kChangesPerCut; ++i) {
      call.time([&] {
        const uint64_t number = random() % count;
        const std::string folder_name = std::to_string(number - number % kFilesPerDirectory);
        const Inode file =
            files.lookup(files.lookup(kRootInode, folder_name), std::to_string(number));
        files.change(file, {}, Duration(i));
        if (i % 20 == 0) files.write(file, 0, content, {});
      });
    }
    checkpoint(volume, cut, background);
  }
  fmt::print(
      "{} files and {} GiB: at worst, a call takes {:.1f} ms, a cut {:.1f} and its writing {:.0f} "
      "({:.0f} with the whole map); {} MiB of memory, {} at most; a manifest of {} KiB\n",
      count, gibibytes, call.milliseconds(), cut.milliseconds(), background.milliseconds(),
      first_writing.milliseconds(), mebibytes_in_use(), most_mebibytes(),
      file_size(folder / "manifest") / kKiB);
  measure_removal(volume);
}

}  // namespace understudy::volume
