#include "runtime/fs/directory_file.h"

#include <dirent.h>

#include "runtime/fs/closures.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/read_ahead.h"
#include "runtime/fs/snapshots.h"
#include "runtime/fs/traffic.h"
#include "runtime/kernel/guest.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

constexpr size_t kShortestRecord = 24;

// Returns the record's length, or zero if it does not fit.
size_t put_record(const volume::Listed& entry, DirectoryFile::Layout layout, MutableBytes into) {
  constexpr size_t kHeader = offsetof(dirent64, d_name);
  const size_t length = (kHeader + entry.name.size() + 1 + 7) & ~size_t{7};
  if (length > into.size()) return 0;
  dirent64 header;
  header.d_ino = entry.inode;
  header.d_off = entry.next;
  header.d_reclen = length;
  header.d_type = entry.type;
  std::memset(into.data(), 0, length);
  std::memcpy(into.data(), &header, kHeader);
  const bool is_old = layout == DirectoryFile::Layout::kTypeLast;
  const size_t name_at = is_old ? offsetof(dirent64, d_type) : kHeader;
  std::memcpy(into.data() + name_at, entry.name.data(), entry.name.size());
  if (is_old) into[length - 1] = entry.type;
  return length;
}

}  // namespace

Result DirectoryFile::read_entries(Thread& thread, Layout layout, MutableBytes into) {
  require_open(thread, node());
  if (guest::is_paged(into)) {
    Bytes records(std::min(into.size(), kMiB));
    const Result count = read_entries(thread, layout, records);
    std::copy_n(records.begin(), std::max<Result>(count, 0), into.begin());
    return count;
  }
  size_t used = 0;
  bool is_full = false;
  const Visitor visit = [&](const volume::Listed& entry) {
    const size_t length = put_record(entry, layout, into.subspan(used));
    is_full = length == 0;
    if (!is_full) set_position(entry.next);
    used += length;
    return !is_full;
  };
  const VolumeNode* directory = VolumeNode::from(node());
  const bool has_more =
      directory && (overlay().lies_over_host(*directory) ||
                    (directory->is_past() &&
                     (position() == 0 ? shows_rescued(thread, *directory) : !copy_.empty())));
  if (directory && !has_more) {
    copy_.clear();
    const Inode inode = directory->inode();
    checked(directory->await_attributes(thread));
    // The C library takes a removed folder's ENOENT for the end of the listing.
    if (directory->is_past() && directory->attributes().links == 0) return -ESTALE;
    const size_t names = into.size() / kShortestRecord;
    checked(await_portion(thread, store().portion_to_list(inode, position(), names)));
    try {
      checked(store().list(inode, position(), [&](const volume::Listed& entry) {
        read_entry_ahead(entry);
        return visit(entry);
      }));
    } catch (const volume::Lost&) {
      if (used == 0) throw;
    }
  } else {
    list_copy(thread, visit);
  }
  count_traffic(thread, node());
  return used == 0 && is_full ? -EINVAL : static_cast<Result>(used);
}

Result DirectoryFile::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  const std::optional<Result> result = control_closure(thread, node(), request, argument);
  return result ? *result : OpenFile::ioctl(thread, request, argument);
}

void DirectoryFile::list_copy(Thread& thread, const Visitor& visit) {
  if (position() == 0 || copy_.empty()) {
    const uint64_t parent = node().parent(thread)->key().inode;
    copy_ = node().entries(thread);
    copy_.insert(copy_.begin(), {{".", node().key().inode, DT_DIR}, {"..", parent, DT_DIR}});
  }
  for (uint64_t index = position(); index < copy_.size(); ++index) {
    const DirectoryEntry& entry = copy_[index];
    if (!visit({entry.name, entry.inode, entry.type, index + 1})) break;
  }
}

}  // namespace understudy::runtime::fs
