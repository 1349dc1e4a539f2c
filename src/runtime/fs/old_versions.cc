#include "runtime/fs/old_versions.h"

#include <sys/stat.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/report.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/reaper.h"
#include "runtime/host/host.h"
#include "volume/dense.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;

// No call says that a save is over: an NFS server may open the file anew for each write. Waiting
// too long costs only spare disk.
constexpr Duration kKeptAfterClose = 1h;
// Every copy of the volume holds the old versions too. Those whose saves seem complete are the
// least likely to be needed, so they get only this part of the limit, as if the disks had set it.
constexpr uint64_t kPartForTheReplaced = 8;
constexpr size_t kMostVersions = 16384;  // Of each kind. Every checkpoint holds them all.
constexpr size_t kMostOfAFile = 4;       // Its first and largest versions, and the latest.
constexpr const char* kContent = "";     // In place of an attribute's name.
// Each takes well under a millisecond.
constexpr uint64_t kCountedInAnEntry = 16 * kMiB;
constexpr size_t kVersionsInAnEntry = 64;

uint64_t blocks_of(Inode file) {
  return volume::with_index(store().attributes(file).blocks) + store().index_for_holes(file);
}

// A stream is written whole, and a file's length may be set ahead of its content.
uint64_t measure(const std::string& attribute, const Attributes& facts) {
  return attribute == kContent ? facts.blocks : facts.size;
}

// "2027.01.10-01.35.00_42_srv%share%report.odt", and ":user.name" for an attribute. A long path
// loses its start.
std::string name_for(const VolumeNode& file, const std::string& attribute, Inode version) {
  const std::string time = volume::snapshot_name(host.clocks.real() / 1s);
  const std::string head = fmt::format("{}_{}_", time.substr(time.find('-') + 1), version);
  std::string path =
      file.name().empty() ? fmt::format("inode-{}", file.inode()) : file.path().substr(1);
  if (attribute != kContent) path += ":" + attribute;
  boost::replace_all(path, "/", "%");
  size_t start = path.size() - std::min(path.size(), volume::kLongestName - head.size());
  const auto continues_a_character = [](char byte) { return (byte & 0xc0) == 0x80; };
  while (start > 0 && start < path.size() && continues_a_character(path[start])) ++start;
  return head + path.substr(start);
}

// Commands run as the server's user, unless they are told otherwise.
void close_to_others(Inode inode, uint32_t permissions) {
  store().change(inode, {permissions, host.server.uid, host.server.gid}, host.clocks.real());
}

}  // namespace

// What a refused save has left is no version, and a client that tries again and again must not fill
// the room with those. A damaged file is emptied to be rid of its blocks.
bool OldVersions::is_worth_keeping(const VolumeNode& file) const {
  const Attributes facts = file.attributes();
  if (facts.size == 0 || facts.blocks == 0 || facts.links == 0) return false;
  if (store().is_scratch(file.inode()) || !store().is_intact(file.inode(), 0, facts.size))
    return false;
  const auto save = saves_.find(file.inode());
  return save == saves_.end() || save->second.stopped_at != facts.blocks;
}

bool OldVersions::has_room_for(const VolumeNode& file, bool keeps_its_room) const {
  return !keeps_its_room || blocks_of(file.inode()) <= room_below_ceiling();
}

void OldVersions::keep(VolumeNode& file, std::optional<uint64_t> shared) {
  const Inode inode = file.inode();
  // Replicas write stores back at different times.
  if (file.mapping()) Mapping::close_pages_of({{inode, file.mapping()}});
  const Attributes facts = file.attributes();
  Save& save = saves_[inode];
  std::vector<Inode>& kept = save.versions[kContent];
  const bool is_largest = std::ranges::all_of(
      kept, [&](Inode each) { return store().attributes(each).blocks <= facts.blocks; });
  make_way(inode, kContent, facts);
  const bool is_at_hand = !reaper().wants(inode);
  const Inode version = store().set_content_aside(inode, host.clocks.real());
  store().hold(version);
  store().change(version, {.modified = facts.modified}, host.clocks.real());
  note_written(Portion::of_inode(version));
  if (is_at_hand && facts.size <= kCountedInAnEntry)
    note_written(Portion::of_index(version, 0, facts.size));
  add(version, shared);
  kept.push_back(version);
  if (!is_largest) return;
  save.old_size = facts.size;
  save.old_blocks = std::min(facts.blocks, volume::blocks_for(facts.size));
}

void OldVersions::keep_attribute(const VolumeNode& file, std::string_view name,
                                 ByteView value) try {
  if (!file.is_regular() || file.is_log() || file.attributes().links == 0) return;
  if (store().is_scratch(file.inode()) || volume::blocks_for(value.size()) > room_below_ceiling())
    return;
  Inode version = 0;
  without_limit([&] {
    version = checked(store().create_unnamed({.mode = S_IFREG}, host.clocks.real()));
    store().hold(version);
    checked(store().write(version, 0, value, host.clocks.real()));
    add(version, 0);
  });
  note_written(Portion::of_inode(version));
  note_written(Portion::of_content(version, 0, value.size()));
  make_way(file.inode(), std::string(name), store().attributes(version));
  saves_[file.inode()].versions[std::string(name)].push_back(version);
  follow_writers(file);
} catch (const volume::Lost&) {
  notice("damage keeps the old value of an extended attribute from being kept");
}

// A save can be cut off at any size, but hardly at the very size of the version before.
void OldVersions::make_way(Inode file, const std::string& attribute, const Attributes& next) {
  std::vector<Inode>& kept = saves_[file].versions[attribute];
  const auto size_of = [&](Inode each) { return measure(attribute, store().attributes(each)); };
  if (kept.empty()) return;
  auto goes = kept.end();
  if (size_of(kept.back()) == measure(attribute, next)) {
    goes = kept.end() - 1;
  } else if (kept.size() == kMostOfAFile) {
    goes = kept.begin() + (std::ranges::max_element(kept, {}, size_of) == kept.begin() + 1 ? 2 : 1);
  }
  if (goes != kept.end()) {
    drop(*goes);
    kept.erase(goes);
  }
  if (std::ranges::any_of(kept,
                          [&](Inode each) { return size_of(each) <= measure(attribute, next); }))
    outgrown_.insert(file);
}

// When room is short, the larger and later version is the likelier to be whole. The first `spared`
// stay all the same.
void OldVersions::drop_outgrown(Inode file, size_t spared) {
  if (spared == 0) outgrown_.erase(file);
  Save& save = saves_.at(file);
  for (auto& [attribute, kept] : save.versions) {
    uint64_t largest = 0;
    for (size_t at = kept.size(); at-- > spared;) {
      const uint64_t size = measure(attribute, store().attributes(kept[at]));
      if (size > largest) {
        largest = size;
        continue;
      }
      const uint64_t listed =
          attribute == kContent ? std::min(save.replaced_blocks, versions_.at(kept[at]).blocks) : 0;
      save.replaced_blocks -= listed;
      replaced_blocks_ -= listed;
      if (save.replaced_blocks == 0) replaced_.erase({save.until, file});
      drop(kept[at]);
      kept.erase(kept.begin() + static_cast<ptrdiff_t>(at));
    }
  }
}

void OldVersions::note_emptied(const VolumeNode& file) {
  const auto save = saves_.find(file.inode());
  if (save == saves_.end()) return;
  set_until(file.inode(), {});
  save->second = {.versions = std::move(save->second.versions),
                  .old_size = save->second.old_size,
                  .old_blocks = save->second.old_blocks};
  follow_writers(file);
}

void OldVersions::follow_writers(const VolumeNode& file) {
  const auto save = saves_.find(file.inode());
  if (save == saves_.end()) return;
  const bool is_open = file.has_savers();
  save->second.was_closed |= !is_open && save->second.until == Duration::max();
  set_until(file.inode(), is_open ? Duration::max() : host.clocks.monotonic() + kKeptAfterClose);
  if (!is_open) note_if_replaced(file, save->second);
}

void OldVersions::note_if_replaced(const VolumeNode& file, Save& save) try {
  const auto kept = save.versions.find(kContent);
  const Attributes facts = file.attributes();
  if (kept == save.versions.end() || facts.size < save.old_size || facts.blocks < save.old_blocks)
    return;
  for (const Inode version : kept->second) save.replaced_blocks += versions_.at(version).blocks;
  list_as_replaced(file.inode(), save);
  if (has_too_many_replaced()) drop_outgrown(file.inode(), 1);
} catch (const volume::Lost&) {
  // It stays for its hour.
}

bool OldVersions::has_too_many_replaced() const {
  return replaced_blocks_ > reserves().common_limit() / kPartForTheReplaced;
}

bool OldVersions::lacks_room() const {
  return blocks_ - rescued_blocks_ > room_below_ceiling();
}

void OldVersions::list_as_replaced(Inode file, const Save& save) {
  if (save.replaced_blocks == 0) return;
  replaced_.emplace(save.until, file);
  replaced_blocks_ += save.replaced_blocks;
}

void OldVersions::unlist(Inode file, Save& save) {
  by_until_.erase({save.until, file});
  replaced_.erase({save.until, file});
  replaced_blocks_ -= std::exchange(save.replaced_blocks, 0);
}

void OldVersions::note_refused_write(const VolumeNode& file) {
  const auto found = saves_.find(file.inode());
  if (found == saves_.end()) return;
  Save& save = found->second;
  if (save.until == Duration::max() && !save.was_closed && save.versions.contains(kContent))
    save.stopped_at = file.attributes().blocks;
  rescue(file);
}

void OldVersions::rescue(const VolumeNode& file) try {
  const auto found = saves_.find(file.inode());
  if (found == saves_.end()) return;
  Save& save = found->second;
  const uint32_t owner = file.attributes().uid;
  const auto has_versions = [](const auto& each) { return !each.second.empty(); };
  if (std::ranges::any_of(save.versions, has_versions) && has_had_its_share(owner)) {
    return notice(
        "user {} has so many files in .snapshots/rescued that no more are added: remove some",
        owner);
  }
  for (auto& [attribute, kept] : save.versions) {
    while (!kept.empty() && rescued_.size() < kMostVersions) {
      const Inode version = kept.front();
      const std::string name = name_for(file, attribute, version);
      const Inode folder = make_directories(volume::kRescuedRoot);
      close_to_others(folder, S_IRWXU);
      close_to_others(version, S_IRUSR);
      if (store().name_aside(version, folder, name, host.clocks.real()) != 0) return;
      kept.erase(kept.begin());
      store().release(version);
      tally(version, -1);
      rescued_[version] = {name, owner};
      tally(version, 1);
    }
  }
} catch (const volume::Lost&) {
  notice("an emptied file was refused room, and damage keeps its old version from being rescued");
}

void OldVersions::forget(Inode file) {
  const auto found = saves_.find(file);
  if (found == saves_.end()) return;
  unlist(file, found->second);
  outgrown_.erase(file);
  const Save save = saves_.extract(found).mapped();
  for (const auto& [attribute, kept] : save.versions) {
    for (const Inode version : kept) drop(version);
  }
}

void OldVersions::drop(Inode version) {
  const uint64_t shared = versions_.at(version).shared;
  remove(version);
  if (reaper().wants(version)) reaper().take(version, shared);
  store().release(version);
}

// What a refused save has left may be made whole in place.
void OldVersions::note_write(Inode file) {
  const auto save = saves_.find(file);
  if (save != saves_.end() && save->second.was_closed) save->second.stopped_at.reset();
}

void OldVersions::note_removed(Inode version) {
  if (!rescued_.contains(version)) return;
  remove(version);
  rescued_.erase(version);
  if (!rescued_.empty()) return;
  store().remove_directory(find_directory(volume::kScratchRoot), last_name_of(volume::kRescuedRoot),
                           host.clocks.real());
}

void OldVersions::add(Inode version, std::optional<uint64_t> shared) {
  if (store().is_plain(version)) shared = 0;
  versions_[version] = {};
  tally(version, 1);
  set_shared(version, shared.value_or(store().attributes(version).blocks));
  if (!shared) uncounted_[version] = {};
}

void OldVersions::set_shared(Inode version, uint64_t shared) {
  const uint64_t all = blocks_of(version);
  const uint64_t content = store().attributes(version).blocks;
  const Version counted{all - std::min(all, volume::with_index_among(shared, content)), shared,
                        store().has_clones(version) ? 0 : shared};
  without_limit([&] {
    tally(version, -1);
    versions_.at(version) = counted;
    tally(version, 1);
  });
}

void OldVersions::tally(Inode version, int sign) {
  const Version& counted = versions_.at(version);
  blocks_ += sign * counted.blocks;
  shared_blocks_ += sign * counted.shared;
  in_snapshots_ += sign * counted.in_snapshots;
  const auto rescued = rescued_.find(version);
  if (rescued == rescued_.end()) return;
  rescued_blocks_ += sign * counted.blocks;
  volume::Amount& own = rescued_by_owner_[rescued->second.owner];
  own.blocks += sign * counted.blocks;
  own.files += sign;
  if (own.files == 0) rescued_by_owner_.erase(rescued->second.owner);
}

// Each leaves the others as much as it has taken.
bool OldVersions::has_had_its_share(uint32_t owner) const {
  const auto own = rescued_by_owner_.find(owner);
  return own != rescued_by_owner_.end() && (own->second.blocks > room_below_ceiling() ||
                                            own->second.files > kMostVersions - rescued_.size());
}

void OldVersions::remove(Inode version) {
  without_limit([&] { tally(version, -1); });
  versions_.erase(version);
  uncounted_.erase(version);
}

void OldVersions::set_until(Inode file, Duration until) {
  Save& save = saves_.at(file);
  unlist(file, save);
  by_until_.emplace(save.until = until, file);
}

void OldVersions::count_anew() {
  if (!std::exchange(store().has_unshared(), false) || shared_blocks_ == 0) return;
  for (const auto& [version, counted] : versions_) {
    if (counted.shared > 0) uncounted_[version] = {};
  }
}

bool OldVersions::may_free_room() const {
  return !uncounted_.empty() || (store().has_unshared() && shared_blocks_ > 0);
}

void OldVersions::count_some() {
  for (uint64_t work = 0; !uncounted_.empty();) {
    auto& [version, count] = *uncounted_.begin();
    if (work >= kCountedInAnEntry)
      return want_portion(Portion::of_inode(version));  // For the next.
    try {
      if (!store().trace_inode(version, is_warm_or_wanted)) return;
      const uint64_t size = store().attributes(version).size;
      const uint64_t end = std::min(size, count.offset + kCountedInAnEntry);
      if (!store().trace_change(version, count.offset, end, is_warm_or_wanted)) return;
      count.shared += store().shared_blocks(version, count.offset, end);
      work += std::max(end - count.offset, kCountedInAnEntry / kVersionsInAnEntry);
      count.offset =
          store().next_block(version, volume::blocks_for(end) * kBlockSize).value_or(size);
      if (count.offset < size) continue;
      set_shared(version, count.shared);
    } catch (const volume::Lost&) {
      // It keeps its last count.
    }
    uncounted_.erase(uncounted_.begin());
  }
}

// Only what exceeds the margin between the limit and the ceiling ever has to go, from the owner who
// has most. The earliest is the least likely to be the remains of a failed save.
void OldVersions::drop_last_rescued() {
  const uint32_t owner = std::ranges::max_element(rescued_by_owner_, {}, [](const auto& each) {
                           return each.second.blocks;
                         })->first;
  const auto last = std::find_if(rescued_.rbegin(), rescued_.rend(),
                                 [&](const auto& each) { return each.second.owner == owner; });
  const Inode version = last->first;
  const std::string name = last->second.name;
  try {
    const Ref<VolumeNode> freed_as_it_ends = VolumeNode::of(version, false);
    store().unlink(find_directory(volume::kRescuedRoot), name, host.clocks.real());
    notice("the disks have no more room for .snapshots/rescued/{}, so it is gone", printable(name));
    note_removed(version);
  } catch (const volume::Lost&) {
    if (!rescued_.contains(version)) return;
    remove(version);  // It stays, on the server's account.
    rescued_.erase(version);
  }
}

void OldVersions::start() try {
  const Inode folder = find_directory(volume::kRescuedRoot);
  if (folder == 0) return;
  close_to_others(folder, S_IRWXU);
  std::map<Inode, std::string> found;
  store().list(folder, 0, [&](const volume::Listed& entry) {
    if (entry.name != "." && entry.name != "..") found.emplace(entry.inode, entry.name);
    return true;
  });
  for (const auto& [version, name] : found) {
    if (!store().is_intact(version)) continue;
    if (store().attributes(version).uid != host.server.uid) close_to_others(version, S_IRUSR);
    if (rescued_.emplace(version, Rescued{name}).second) add(version, std::nullopt);
  }
} catch (const volume::Lost&) {
  notice("some of the files in .snapshots/rescued are damaged on every replica");
}

void OldVersions::end_entry() {
  if (versions_.empty() && saves_.empty()) return;
  // Files that share blocks may come and go all day, and the count matters only near the limit.
  if (may_free_room() && store().history().unsorted.empty() && reaper().files() == 0 &&
      (std::exchange(counted_for_, store().history().changed) != counted_for_ ||
       server_use().is_nearly_full())) {
    count_anew();
  }
  count_some();
  // The latest may yet grow, by a server that opens the file anew for each write.
  while (replaced_.size() > 1 && has_too_many_replaced()) forget(replaced_.begin()->second);
  while (!outgrown_.empty() && lacks_room()) drop_outgrown(*outgrown_.begin(), 0);
  for (size_t expired = 0; !by_until_.empty();) {
    const auto [until, file] = *by_until_.begin();
    const bool must_go = saves_.size() > kMostVersions ||
                         versions_.size() - rescued_.size() > kMostVersions * kMostOfAFile ||
                         lacks_room();
    if (!must_go && (until > host.clocks.monotonic() || ++expired > kVersionsInAnEntry)) break;
    forget(file);
  }
  while (rescued_blocks_ > store().margin() + reserves().common_room(taken_blocks()))
    drop_last_rescued();
}

void OldVersions::fields(Writer& writer) {
  writer(versions_, saves_, rescued_, uncounted_, outgrown_, counted_for_, store().has_unshared());
}

void OldVersions::fields(Reader& reader) {
  reader(versions_, saves_, rescued_, uncounted_, outgrown_, counted_for_, store().has_unshared());
  for (const auto& [version, counted] : versions_) {
    tally(version, 1);
    if (!rescued_.contains(version)) store().hold(version);
  }
  for (const auto& [file, save] : saves_) {
    by_until_.emplace(save.until, file);
    list_as_replaced(file, save);
  }
}

OldVersions& old_versions() {
  static auto* const instance = new OldVersions;
  return *instance;
}

}  // namespace understudy::runtime::fs
