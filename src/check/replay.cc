#include "check/replay.h"

#include <fmt/format.h>

#include <map>

#include "runtime/channel/attachments.h"
#include "runtime/driver/runner.h"
#include "volume/volume.h"

namespace understudy::check {
namespace {

constexpr size_t kEntriesAhead = 64;

std::optional<size_t> run_steps(runtime::Runner& runner, const Recording& recording, size_t begin,
                                size_t end) {
  size_t sent = begin;
  for (size_t step = begin; step < end; ++step) {
    for (; sent < std::min(end, step + kEntriesAhead); ++sent) {
      runner.run(kFirstIndex + sent + 1, recording.steps[sent].entry);
    }
    if (runner.await().digest.digest != recording.steps[step].digest) return step;
  }
  return std::nullopt;
}

// A checkpoint's attachments as they would be if no page were pooled.
class Unpooled {
 public:
  explicit Unpooled(const Path& state) : volume_(state / "volume") {
    for (const volume::AttachmentId id : volume_.attachments()) {
      const uint32_t space = id - runtime::attachment_of_layout(0);
      if (space <= runtime::kLastSpaceId) {
        add_layout(space);
      } else if (id != runtime::kPoolAttachment) {
        extents[id] = volume_.attachment_extents(id);
      }
    }
  }

  void read(volume::AttachmentId id, uint64_t offset, MutableBytes block) {
    const auto slot = slots_.find({id, offset});
    if (slot == slots_.end()) return volume_.read_attachment(id, offset, block);
    volume_.read_attachment(runtime::kPoolAttachment, slot->second * volume::kBlockSize, block);
  }

  std::map<volume::AttachmentId, std::vector<volume::Extent>> extents;
  std::map<uint32_t, Bytes> mappings;  // By space.

 private:
  void add_layout(uint32_t space) {
    const Bytes encoded = volume_.read_attachment(runtime::attachment_of_layout(space));
    const auto layout = decode<runtime::SpaceLayout>(encoded);
    mappings[space] = copy_of(layout.regions);
    const volume::AttachmentId id = runtime::attachment_of_pages(space);
    for (const auto& [start, slots] : layout.pooled) {
      extents[id].push_back({start, slots.size() * volume::kBlockSize});
      for (size_t i = 0; i < slots.size(); ++i)
        slots_[{id, start + i * volume::kBlockSize}] = slots[i];
    }
  }

  volume::Volume volume_;
  std::map<std::pair<volume::AttachmentId, uint64_t>, runtime::PoolSlot> slots_;
};

// Looks only where `first` has content.
std::optional<std::string> find_difference(Unpooled& first, Unpooled& second) {
  Bytes mine(volume::kBlockSize);
  Bytes theirs(mine.size());
  for (const auto& [id, extents] : first.extents) {
    if (!second.extents.contains(id)) return "the list of parts";
    for (const volume::Extent& extent : extents) {
      for (uint64_t at = extent.offset; at < extent.offset + extent.length; at += mine.size()) {
        first.read(id, at, mine);
        second.read(id, at, theirs);
        if (mine == theirs) continue;
        const auto same =
            std::mismatch(mine.begin(), mine.end(), theirs.begin()).first - mine.begin();
        return fmt::format("offset {:#x} of part {}", at + same, id);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Replay replay(const Recording& recording, const Path& state, size_t restores) {
  const size_t steps = recording.steps.size();
  const size_t legs = std::min(restores + 1, steps);
  EventLoop loop;
  Replay result;
  for (size_t leg = 0; leg < legs && !result.first_difference; ++leg) {
    if (leg + 1 == legs) replace_file(state / runtime::kFullImagesMarker, {});
    runtime::Runner runner(loop, state);
    // Running on after a checkpoint must make no more difference than starting again from one.
    for (size_t half = 2 * leg; half < 2 * leg + 2 && !result.first_difference; ++half) {
      const size_t begin = steps * half / (2 * legs);
      const size_t end = steps * (half + 1) / (2 * legs);
      const Instant start = Clock::now();
      result.first_difference = run_steps(runner, recording, begin, end);
      result.running_time += Clock::now() - start;
      if (!result.first_difference && begin != end) runner.checkpoint();
    }
  }
  return result;
}

std::optional<std::string> compare_checkpoints(const Path& first, const Path& second) {
  Unpooled recorded(first);
  Unpooled replayed(second);
  if (recorded.mappings != replayed.mappings) return "the lists of mappings";
  const std::optional<std::string> difference = find_difference(recorded, replayed);
  return difference ? difference : find_difference(replayed, recorded);
}

}  // namespace understudy::check
