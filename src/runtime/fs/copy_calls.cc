// Copying from one file to another, which shares the blocks where it can.
#include <linux/fs.h>

#include "runtime/fs/block_counts.h"
#include "runtime/fs/calls.h"
#include "runtime/fs/closures.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/regular_file.h"
#include "runtime/fs/snapshots.h"
#include "runtime/fs/truncation.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/run_queue.h"
#include "volume/pool.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;

constexpr size_t kMostCopiedAtOnce = kMiB;
constexpr uint64_t kMostSharedAtOnce = 4 * kMiB;
// Sharing a block takes as long as copying so many bytes.
constexpr uint64_t kCostOfSharing = 1024;

// With the pool's index and counts, so many links take one.
constexpr uint64_t kLinksForABlock = 100;

struct Copy {
  Node& source;
  uint64_t from = 0;
  OpenFile& target;
  uint64_t to = 0;
  uint64_t size = 0;  // The source has that much.
};

// A last block that the source fills only partly would clear the rest of the target's.
bool is_aligned(const Copy& copy) {
  return copy.from % kBlockSize == 0 && copy.to % kBlockSize == 0 &&
         (copy.size % kBlockSize == 0 ||
          (copy.from + copy.size == copy.source.attributes().size &&
           copy.to + copy.size >= copy.target.node().attributes().size));
}

// A mapped page may be stored to at any time, so it must stay its file's own.
bool may_share(Node& node) {
  const VolumeNode* file = VolumeNode::from(node);
  return file && !file->is_log() && (file->is_past() || !file->mapping()) && store().lost().empty();
}

// How far neither file has a block, at least.
uint64_t common_hole(const Copy& copy, Inode source, Inode target) {
  const int64_t data = store().seek_data(source, copy.from, kSearchedAtOnce);
  const uint64_t block = store().next_block(target, copy.to).value_or(UINT64_MAX);
  return std::min(
      {copy.size, data < 0 ? copy.size : data - copy.from, block - std::min(block, copy.to)});
}

// What has moved to the pool, from that number on, is as warm as it was.
void note_pooled(uint64_t first, const Portion& moved) {
  const uint64_t count = store().history().pooled + 1 - first;
  if (count == 0) return;
  for (const Portion& portion : volume::Pool::portions_to_count(first, count))
    note_written(portion);
  if (warm_set().cold_part(moved).count == 0)
    note_written({moved.kind, volume::Pool::kBlocks, first, count});
}

uint64_t share_some(Thread& thread, const Copy& copy) {
  const Inode source = copy.source.key().inode;
  VolumeNode& target = *VolumeNode::from(copy.target.node());
  const uint64_t largest = require_size_within_limit(thread, copy.to + 1);
  const uint64_t most = std::min(copy.size, kMostSharedAtOnce);
  checked(await_traced(thread, [&](const IsAtHand& is_at_hand) {
    return store().trace_sharing(source, copy.from, copy.from + most, is_at_hand);
  }));
  target.await_erasure(thread, copy.to, copy.to + most);
  Copy part = copy;
  part.size =
      std::min({copy.size, common_hole(copy, source, target.inode()) + most, largest - copy.to});
  if (!is_aligned(part)) part.size -= part.size % kBlockSize;
  if (part.size == 0) return 0;

  drop_privileges_for_write(thread.credentials, target);
  target.digest_change({source, copy.from, copy.to, part.size});
  const Growth growth(target);
  const uint64_t first_pooled = store().history().pooled + 1;
  checked(target.noting_refusal(
      store().share({source, copy.from / kBlockSize}, {target.inode(), copy.to / kBlockSize},
                    volume::blocks_for(part.size), copy.to + part.size, host.clocks.real())));
  VolumeNode::from(copy.source)->note_shared();
  target.note_shared();
  old_versions().note_change(target.inode(), part.size, {});
  note_written(Portion::of_index(target.inode(), copy.to + part.size - std::min(part.size, most),
                                 copy.to + part.size));
  note_pooled(first_pooled, Portion::of_content(source, copy.from, copy.from + most));
  announce(copy.source, IN_ACCESS);
  announce(target, IN_MODIFY);
  charge_bytes(most / kBlockSize * kCostOfSharing);
  return part.size;
}

// Where blocks cannot be shared, holes still stay holes. Returns how many bytes that did, and
// otherwise ends the copy at the source's next hole.
uint64_t skip_hole(Thread& thread, Copy& copy) {
  const VolumeNode* source = VolumeNode::from(copy.source);
  VolumeNode* target = VolumeNode::from(copy.target.node());
  if (copy.size == 0 || !source || source->is_log() || target->is_log()) return 0;
  const uint64_t end = copy.from + std::min(copy.size, kMostCopiedAtOnce);
  checked(await_portion(thread, Portion::of_content(source->inode(), copy.from, end)));
  const uint64_t largest = require_size_within_limit(thread, copy.to + 1);
  const uint64_t hole =
      std::min(common_hole(copy, source->inode(), target->inode()), largest - copy.to);
  if (hole > 0 && copy.to + hole > target->attributes().size)
    checked(set_size(thread, *target, copy.to + hole));
  uint64_t next = copy.from;
  while (next < end && store().seek_data(source->inode(), next, 1) == static_cast<int64_t>(next))
    next += kBlockSize - next % kBlockSize;
  if (next > copy.from) copy.size = std::min(copy.size, next - copy.from);
  return hole;
}

// Returns how many bytes it did.
uint64_t copy_some(Thread& thread, Copy copy, File& reader) {
  if (copy.size > 0 && (copy.from | copy.to) % kBlockSize == 0 && may_share(copy.source) &&
      may_share(copy.target.node())) {
    if (const uint64_t shared = share_some(thread, copy)) return shared;
  }
  if (const uint64_t hole = skip_hole(thread, copy)) return hole;
  Bytes chunk(std::min(copy.size, kMostCopiedAtOnce - copy.from % kBlockSize));
  Buffers into(chunk);
  chunk.resize(checked(reader.read(thread, into, copy.from)));
  Buffers copied(chunk);
  const Result count = checked(copy.target.write(thread, copied, copy.to));
  charge_bytes(count);
  return count;
}

// The edge of a hole is no reason for a short count. A call that parks copies the same again.
uint64_t copy_chunk(Thread& thread, const Copy& copy, File& reader) {
  const uint64_t limit = thread.process->limits[RLIMIT_FSIZE].soft;
  const uint64_t least = std::min(
      {copy.size, kMostCopiedAtOnce - copy.from % kBlockSize, limit - std::min(limit, copy.to)});
  uint64_t count = copy_some(thread, copy, reader);
  try {
    for (uint64_t more = count; more > 0 && count < least; count += more) {
      more = copy_some(
          thread, {copy.source, copy.from + count, copy.target, copy.to + count, least - count},
          reader);
    }
  } catch (const CallEnded& ended) {
    if (is_blocked(ended.result)) throw;
  }
  return count;
}

OpenFile& regular_file_at(Thread& thread, int descriptor, int otherwise = EINVAL) {
  OpenFile& file = open_file_at(thread, descriptor, otherwise);
  if (!file.node().is_regular()) fail(file.node().is_directory() ? EISDIR : EINVAL);
  return file;
}

void require_open_for_copy(const File& source, const File& target) {
  if (!source.may_read() || !target.may_write() || (target.flags() & O_APPEND)) fail(EBADF);
}

void require_apart(const Copy& copy) {
  if (&copy.source == &copy.target.node() && copy.from < copy.to + copy.size &&
      copy.to < copy.from + copy.size)
    fail(EINVAL);
}

// Where copy_file_range starts in one of its files.
uint64_t start_of_copy(const OpenFile& file, Address offset) {
  if (offset == 0) return file.position();
  guest::writable(offset, sizeof(int64_t));
  const auto start = guest::read<int64_t>(offset);
  if (start < 0) fail(EINVAL);
  return start;
}

void end_copy(Thread& thread, OpenFile& file, Address offset, uint64_t end) {
  if (offset == 0) {
    file.seek(thread, end, SEEK_SET);
  } else {
    guest::write(offset, end);
  }
}

// A clone that takes several turns. Other threads see how far it has come, but cannot change what
// it copies.
class Clone : public Saved<Clone, Object> {
 public:
  static constexpr std::string_view kKind = "clone";

  Clone() = default;
  Clone(OpenFile& source, const Copy& copy, bool keeps_room)
      : source_(&source),
        target_(&copy.target),
        from_(copy.from),
        to_(copy.to),
        left_(copy.size),
        keeps_room_(keeps_room) {}

  Result go_on(Thread& thread) {
    thread.call.deadline.reset();
    require_open(thread, target_->node());
    const uint64_t size = source_->node().attributes().size;
    left_ = std::min(left_, size - std::min(size, from_));
    const uint64_t count =
        copy_some(thread, {source_->node(), from_, *target_, to_, left_}, *source_);
    from_ += count;
    to_ += count;
    left_ -= count;
    if (left_ == 0) {
      if (keeps_room_) keep_room_for_copies(*VolumeNode::from(target_->node()), 0);
      return 0;
    }
    VolumeNode& file = *VolumeNode::from(source_->node());
    if (!file.is_read_only()) {
      file.note_shared();
      source_ = make<RegularFile>(frozen(file), O_RDONLY);
    }
    // Until now nothing had changed, and a call that parked began again.
    thread.call.source = Ref<Object>(this);
    return yield_call(thread);
  }

  void fields(auto& archive) { archive(source_, target_, from_, to_, left_, keeps_room_); }

 private:
  Ref<OpenFile> source_;
  Ref<OpenFile> target_;
  uint64_t from_ = 0;
  uint64_t to_ = 0;
  uint64_t left_ = 0;
  bool keeps_room_ = false;  // For copies of shared blocks. Otherwise another call may.
};

}  // namespace

Result sys_copy_file_range(Thread& thread, int from, Address from_offset, int to, Address to_offset,
                           size_t size, uint32_t flags) {
  OpenFile& source = regular_file_at(thread, from);
  OpenFile& target = regular_file_at(thread, to);
  if (flags != 0) return -EINVAL;
  require_open_for_copy(source, target);
  // Their size is given as zero, so nothing would be copied.
  if (source.node().key().device == Device::kMadeUp) return -EXDEV;
  Copy copy{source.node(), start_of_copy(source, from_offset), target,
            start_of_copy(target, to_offset)};
  const uint64_t source_size = source.node().attributes().size;
  copy.size = std::min(size, source_size - std::min(source_size, copy.from));
  require_apart(copy);
  const uint64_t count = copy_chunk(thread, copy, source);
  end_copy(thread, source, from_offset, copy.from + count);
  end_copy(thread, target, to_offset, copy.to + count);
  return count;
}

Result clone_file(Thread& thread, OpenFile& target, uint32_t request, uint64_t argument) {
  if (thread.call.source) return static_cast<Clone&>(*thread.call.source).go_on(thread);
  const auto range = request == FICLONE ? file_clone_range{static_cast<int>(argument)}
                                        : guest::read<file_clone_range>(argument);
  OpenFile& source = regular_file_at(thread, static_cast<int>(range.src_fd), EXDEV);
  if (source.node().key().device != target.node().key().device) return -EXDEV;
  require_open_for_copy(source, target);
  for (const OpenFile* each : {&source, &target}) {
    const VolumeNode* file = VolumeNode::from(each->node());
    if (!file || file->is_log()) return -EOPNOTSUPP;
  }
  const uint64_t size = source.node().attributes().size;
  if (range.src_offset > size || range.src_length > size - range.src_offset) return -EINVAL;
  const Copy copy{source.node(), range.src_offset, target, range.dest_offset,
                  range.src_length != 0 ? range.src_length : size - range.src_offset};
  if (copy.size == 0) return 0;
  if (copy.to > INT64_MAX || !is_aligned(copy)) return -EINVAL;
  require_apart(copy);
  require_size_within_limit(thread, copy.to + copy.size);
  const bool is_long = copy.size > kMostCopiedAtOnce;
  if (is_long) {
    VolumeNode& file = *VolumeNode::from(target.node());
    const uint64_t holes =
        count_holes(thread, file, {copy.to, copy.size}, {source.node().key().inode, copy.from});
    if (may_share(file)) {
      const bool shares = may_share(source.node());
      const uint64_t added = require_room(file, holes, shares ? kLinksForABlock : 1);
      keep_room(file, copy.to + copy.size, added, shares);
    } else {
      keep_room_to_rewrite(thread, file, {copy.to, copy.size}, holes);
    }
  }
  return make<Clone>(source, copy, is_long && !may_share(target.node()))->go_on(thread);
}

}  // namespace understudy::runtime::fs
