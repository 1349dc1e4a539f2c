#include "runtime/fs/neighbours.h"

#include <sys/stat.h>

#include "runtime/fs/parking.h"
#include "runtime/fs/store.h"
#include "runtime/kernel/process.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

// Their records are loaded together, so looking at them takes no read.
constexpr uint64_t kGroup = Portion::kGroupedInodes;
// Two files of a share may be neighbours by chance.
constexpr uint32_t kStreak = 3;
// Read-ahead takes over within a larger file.
constexpr uint64_t kStartOfAFile = 64 * kKiB;
constexpr uint64_t kFiles = 64;
static_assert(kGroup % kFiles == 0);

}  // namespace

void Neighbours::notice_wait(const Thread& thread, volume::Inode file) try {
  Streak& streak = streaks_.at(thread.process->pid % streaks_.size());
  if (file == streak.last || volume::tag_of(file) != 0) return;
  const bool is_near = std::max(file, streak.last) - std::min(file, streak.last) < kGroup;
  streak = {file, is_near ? std::min(streak.length + 1, kStreak) : 1};
  if (streak.length < kStreak) return;
  const volume::Inode first = file / kFiles * kFiles;
  for (volume::Inode each = first; each < first + kFiles; ++each) {
    if (each == file || !store().exists(each)) continue;
    const volume::Attributes facts = store().attributes(each);
    if (!S_ISREG(facts.mode) || facts.links == 0 || facts.size == 0) continue;
    store().trace(Portion::of_content(each, 0, std::min(facts.size, kStartOfAFile)),
                  is_warm_or_wanted);
  }
} catch (const volume::Lost&) {
  // Only a call that needs it may fail.
}

Neighbours& neighbours() {
  static auto* const instance = new Neighbours;
  return *instance;
}

}  // namespace understudy::runtime::fs
