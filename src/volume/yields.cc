#include "volume/yields.h"

#include <algorithm>

#include "volume/block.h"

namespace understudy::volume {
namespace {

uint64_t less(uint64_t value, uint64_t by) {
  return value - std::min(value, by);
}

uint64_t yielded_by(const Claim& claim) {
  return claim.yielded + claim.xattrs - claim.held_xattrs;
}

uint64_t get(const auto& untaken, uint64_t key) {
  const auto found = untaken.find(key);
  return found != untaken.end() ? found->second : 0;
}

void set(auto& untaken, uint64_t key, uint64_t blocks) {
  if (blocks > 0) {
    untaken[key] = blocks;
  } else {
    untaken.erase(key);
  }
}

}  // namespace

void Yields::follow(const Quotas& quotas, const Claim& before, const Claim& after) {
  if (before.folder == 0) return;
  const uint64_t more = less(yielded_by(after), yielded_by(before));
  const auto note = [&](Untaken& untaken, uint64_t key, const Quota& quota) {
    set(untaken, key, std::min(get(untaken, key) + more, quota.used.yielded));
  };
  note(users_, before.uid, quotas.of_user(before.uid));
  for (const Inode folder : quotas.all_around(before.folder))
    note(folders_, folder, quotas.folders.at(folder).quota);
}

void Yields::follow(const Quotas& quotas, const InodeRecord& before, const InodeRecord& after,
                    const Claim& claim) {
  if (after.folder == 0) return;
  const uint64_t counted = claim.left - claim.yielded + claim.held_xattrs;
  const uint64_t spent = std::min(claim.left - claim.yielded,
                                  less(after.attributes.blocks, before.attributes.blocks)) +
                         std::min(claim.held_xattrs, less(blocks_for(after.xattr_bytes),
                                                          blocks_for(before.xattr_bytes)));
  const uint64_t blocks = amount_of(after).blocks;
  const auto take = [&](Untaken& untaken, uint64_t key, bool was_there) {
    const uint64_t growth =
        was_there ? less(blocks, amount_of(before).blocks + spent) : blocks + counted;
    set(untaken, key, less(get(untaken, key), growth));
  };
  take(users_, after.attributes.uid,
       before.folder != 0 && before.attributes.uid == after.attributes.uid);
  for (const Inode folder : quotas.all_around(after.folder))
    take(folders_, folder, quotas.is_within(before.folder, folder));
}

uint64_t Yields::room_for(const Quotas& quotas, const Claim& claim, Amount grace) const {
  uint64_t room = std::max(quotas.of_user(claim.uid, grace).room().blocks, get(users_, claim.uid));
  for (const Inode folder : quotas.all_around(claim.folder))
    room = std::min(room,
                    std::max(quotas.folders.at(folder).quota.room().blocks, get(folders_, folder)));
  return room;
}

}  // namespace understudy::volume
