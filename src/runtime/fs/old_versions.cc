#include "runtime/fs/old_versions.h"

#include <sys/stat.h>

#include "base/hash.h"
#include "base/paths.h"
#include "base/report.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/snapshots.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;

// Every checkpoint holds them all.
constexpr size_t kMostFiles = 16384;
constexpr size_t kMostVersions = 4 * kMostFiles;
// Every copy of the volume holds the old versions too, so those that have been replaced get only
// half of what is free, or else this part of the limit, as if the disks had set it.
constexpr uint64_t kPartForTheReplaced = 8;
// A version that is unlikely to be needed must leave the others so many times its owner's.
constexpr uint64_t kTimesForTheUnlikely = 3;
// For a file that was emptied while in use, and so more likely to make room than to be saved.
constexpr Duration kRoomOfTheUnsure = 10s;
constexpr size_t kDueInAnEntry = 64;
constexpr uint64_t kLongestWarmIndex = 16 * kMiB;  // In bytes of content.

uint64_t fold(uint64_t fingerprint, std::initializer_list<uint64_t> numbers) {
  return hash_of({reinterpret_cast<const uint8_t*>(numbers.begin()), numbers.size() * 8},
                 fingerprint);
}

}  // namespace

// A damaged file is emptied to be rid of its blocks. One that is closed as it is emptied makes
// room, so its version may fit where it would not beside that room.
OldVersions::Keeping OldVersions::keeping_of(const VolumeNode& file, bool keeps_its_room) const {
  const Attributes facts = file.attributes();
  if (facts.size == 0 || facts.blocks == 0 || facts.links == 0 || store().is_scratch(file.inode()))
    return Keeping::kNothingToKeep;
  if (!store().is_intact(file.inode(), 0, facts.size)) return Keeping::kDamaged;
  const bool fits = !keeps_its_room || VersionBlocks::all_of(file.inode()) <= room_below_ceiling();
  return fits ? Keeping::kPossible : Keeping::kNoRoom;
}

// But for its inode and its blocks.
Version OldVersions::as_version(const VolumeNode& file) const {
  const Attributes facts = file.attributes();
  Version version{.written = std::min(facts.size, facts.blocks * kBlockSize)};
  const Save* save = saves_.find(file.inode());
  if (save == nullptr) return version;
  version.is_retry = save->progress.is_retry && save->progress.was_refused;
  if (save->progress.fingerprint) {
    version.fingerprint = fold(*save->progress.fingerprint, {facts.size});
    version.written = std::min(version.written, save->progress.written);
  }
  return version;
}

void OldVersions::keep(VolumeNode& file, std::optional<uint64_t> shared) {
  const Inode inode = file.inode();
  abandon_copy(inode);
  // Replicas write stores back at different times.
  if (file.mapping()) Mapping::close_pages_of({{inode, file.mapping()}});
  const Attributes facts = file.attributes();
  const bool is_at_hand = !reaper().wants(inode);
  Version version = as_version(file);
  version.inode = store().set_content_aside(inode, host.clocks.real());
  store().hold(version.inode);
  store().change(version.inode, {.modified = facts.modified}, host.clocks.real());
  note_written(Portion::of_inode(version.inode));
  if (is_at_hand && facts.size <= kLongestWarmIndex)
    note_written(Portion::of_index(version.inode, 0, facts.size));
  version.blocks = VersionBlocks::all_of(version.inode);
  blocks_.add(version.inode, shared);
  add(file, Save::kContent, version);
}

void OldVersions::note_emptied(const VolumeNode& file, Keeping keeping, ByteView header) {
  const Inode inode = file.inode();
  abandon_copy(inode);
  if (keeping == Keeping::kNothingToKeep && saves_.find(inode) == nullptr) return;
  edit(inode, [&](Save& save) {
    const bool was_empty = keeping == Keeping::kNothingToKeep;
    const Save::Progress last = save.progress;
    save.progress = {
        .written = header.size(),
        .expected = 1,
        .lacks_version = was_empty ? last.lacks_version : keeping != Keeping::kPossible,
        .is_retry = last.was_refused || (was_empty && last.is_retry)};
    save.has_lost |= save.progress.lacks_version;
    for (const Version& version : save.versions[Save::kContent])
      save.progress.expected = std::max(save.progress.expected, version.written);
    if (!file.mapping()) save.progress.fingerprint = hash_of(header, inode);
    save.opened = Save::Opened::kNot;
    follow(file, save);
  });
  if (keeping == Keeping::kNoRoom) {
    notice("{} was emptied with no room left for its old version, so a refused save would lose it",
           printable(path_of(inode)));
  }
}

void OldVersions::keep_attribute(const VolumeNode& file, std::string_view name, ByteView value) {
  const Inode inode = file.inode();
  if (file.is_log() || file.attributes().links == 0 || store().is_scratch(inode)) return;
  Version version{.blocks = volume::blocks_for(value.size()),
                  .written = value.size(),
                  .fingerprint = hash_of(value, hash_of(bytes_of(name), inode))};
  bool is_kept = false;
  try {
    if (version.blocks <= room_below_ceiling()) {
      without_limit([&] {
        version.inode = checked(store().create_unnamed({.mode = S_IFREG}, host.clocks.real()));
        store().hold(version.inode);
        checked(store().write(version.inode, 0, value, host.clocks.real()));
        blocks_.add(version.inode, 0);
      });
      note_written(Portion::of_inode(version.inode));
      note_written(Portion::of_content(version.inode, 0, value.size()));
      add(file, std::string(name), version);
      is_kept = true;
    }
  } catch (const volume::Lost&) {
    notice("damage keeps the old value of an extended attribute from being kept");
  }
  edit(inode, [&](Save& save) {
    save.has_lost |= !is_kept;
    follow(file, save);
    save.progress.has_ended = false;
  });
}

void OldVersions::add(const VolumeNode& file, const std::string& attribute,
                      const Version& version) {
  std::optional<Inode> equal;
  edit(file.inode(), [&](Save& save) {
    std::vector<Version>& kept = save.versions[attribute];
    if (version.fingerprint) {
      const auto found = std::ranges::find(kept, version.fingerprint, &Version::fingerprint);
      if (found != kept.end()) equal = found->inode;
    }
    kept.push_back(version);
  });
  if (const std::optional<Inode> goes = equal ? equal : saves_.one_too_many(file.inode())) {
    take_out(file.inode(), *goes, !equal);
    drop(*goes);
  }
}

void OldVersions::edit(Inode file, const std::function<void(Save&)>& change) {
  saves_.edit(file, host.clocks.monotonic(), change);
}

void OldVersions::follow(const VolumeNode& file, Save& save) const {
  using Opened = Save::Opened;
  const Opened opened = file.has_savers() && !serves_handles_ ? Opened::kBySaver
                        : file.has_writers()                  ? Opened::kByWriter
                                                              : Opened::kNot;
  if (std::exchange(save.opened, opened) == Opened::kBySaver && opened != Opened::kBySaver &&
      !std::exchange(save.progress.was_closed, true)) {
    save.progress.has_ended = save.is_full();
  }
  save.progress.touched = host.clocks.monotonic();
  save.room_lasts = !file.has_savers()       ? std::nullopt
                    : serves_handles_        ? std::optional(Save::kLongPause)
                    : file.has_sure_savers() ? std::nullopt
                                             : std::optional(kRoomOfTheUnsure);
  save.owner = file.attributes().uid;
  if (file.name().empty()) return;
  save.directory = file.directory();
  save.name = file.name();
}

void OldVersions::follow_writers(const VolumeNode& file) try {
  if (saves_.find(file.inode())) edit(file.inode(), [&](Save& save) { follow(file, save); });
} catch (const volume::Lost&) {
  forget(file.inode());  // It can be written no more.
}

void OldVersions::note_write(Inode file, volume::Extent range, uint64_t hash) {
  const Save* save = saves_.find(file);
  if (save == nullptr) return;
  INVARIANT(!save->copy || range.offset + range.length <= save->copy->done);
  note_progress(file, range.length, {range.offset, range.length, hash});
}

void OldVersions::note_change(Inode file, uint64_t written, std::initializer_list<uint64_t> what) {
  abandon_copy(file);
  note_progress(file, written, what);
}

void OldVersions::note_progress(Inode file, uint64_t written,
                                std::initializer_list<uint64_t> what) {
  Save::Progress* progress = saves_.progress_of(file);
  if (progress == nullptr) return;
  progress->touched = host.clocks.monotonic();
  progress->written += written;
  progress->has_ended = false;
  progress->was_refused &= written == 0;
  if (std::empty(what)) progress->fingerprint.reset();
  if (progress->fingerprint) progress->fingerprint = fold(*progress->fingerprint, what);
  if (!saves_.is_under_way(file)) edit(file);
}

void OldVersions::note_mapped(Inode file) {
  abandon_copy(file);
  if (Save::Progress* progress = saves_.progress_of(file)) progress->fingerprint.reset();
}

std::vector<Inode> OldVersions::under_way() const {
  return saves_.all_under_way(host.clocks.monotonic());
}

// A closed file has no node that knows its name, and one that was opened by its handle has no name.
std::string OldVersions::path_of(Inode file) const {
  const Ref<VolumeNode> node = VolumeNode::of(file, false);
  if (node->is_directory() || !node->name().empty()) return node->path();
  const Save& save = *saves_.find(file);
  const auto [directory, name] =
      name_at_handle(file).value_or(std::pair(save.directory, save.name));
  if (name.empty() || !store().exists(directory) ||
      store().lookup(directory, name) != static_cast<int64_t>(file)) {
    return fmt::format("inode-{}", file);
  }
  return join_path(VolumeNode::of(directory, false)->path(), name);
}

void OldVersions::rescue(Inode file, Refused refused) try {
  const Save* save = saves_.find(file);
  if (save == nullptr) return;
  // A write that foresees its refusal has completed the copy.
  if (save->copy) {
    const Inode part = save->copy->version;
    take_out(file, part, refused == Refused::kWrite);
    drop(part);
  }
  if (refused == Refused::kWrite) saves_.progress_of(file)->was_refused = true;
  std::vector<std::string> attributes;
  for (const auto& [attribute, kept] : save->versions) {
    if (refused != Refused::kEmptying || attribute != Save::kContent)
      attributes.push_back(attribute);
  }
  const bool has_lost = save->has_lost && refused != Refused::kEmptying;
  if (attributes.empty() && !has_lost) return;
  const std::string path = path_of(file);
  const uint32_t owner = store().attributes(file).uid;
  edit(file, [&](Save& changed) {
    changed.owner = owner;
    changed.has_lost &= !has_lost;
  });
  bool has_all = true;
  for (const std::string& attribute : attributes)
    has_all &= rescue_versions(file, attribute,
                               attribute.empty() ? path : fmt::format("{}:{}", path, attribute));
  if (!has_all) {
    notice(
        "user {} has so much in .snapshots/rescued that a version of {} was left out: remove some",
        owner, printable(path));
  }
  if (has_lost) {
    notice("a save of {} was stopped, and not every earlier version of it had been kept",
           printable(path));
  }
  tell_of_hidden_snapshots();
} catch (const volume::Lost&) {
  notice("a save of inode {} was stopped, and damage keeps its old version from being rescued",
         file);
}

// Those that are likely to be needed may take an owner past its share, once.
bool OldVersions::rescue_versions(Inode file, const std::string& attribute,
                                  const std::string& path) {
  const uint32_t owner = saves_.find(file)->owner;
  const bool has_share = rescued_.room_of(owner).has_value();
  const std::vector<Version> kept = saves_.find(file)->versions.at(attribute);
  const std::vector<bool> is_likely = likely_among(kept);
  bool has_all = true;
  for (size_t at = kept.size(); at-- > 0;) {
    const Version& version = kept[at];
    const auto room = rescued_.room_of(owner, kTimesForTheUnlikely);
    const bool fits = room && version.blocks <= room->blocks;
    if (rescued_.has_equal_of(version)) {
      take_out(file, version.inode, false);
      drop(version.inode);
    } else if ((fits || (has_share && is_likely[at])) && rescued_.add(version, owner, path)) {
      take_out(file, version.inode, false);
      store().release(version.inode);
      blocks_.note_rescued(version.inode);
    } else {
      has_all = false;
    }
  }
  return has_all;
}

void OldVersions::take_out(Inode file, Inode version, bool is_lost) {
  edit(file, [&](Save& save) {
    save.has_lost |= is_lost;
    if (save.copy && save.copy->version == version) save.copy.reset();
    for (auto& [attribute, kept] : save.versions)
      std::erase_if(kept, [&](const Version& each) { return each.inode == version; });
  });
}

void OldVersions::drop(Inode version) {
  const uint64_t shared = blocks_.remove(version);
  if (reaper().wants(version)) reaper().take(version, shared);
  store().release(version);
}

void OldVersions::forget(Inode file) {
  if (saves_.find(file) == nullptr) return;
  const Save save = saves_.extract(file);
  for (const auto& [attribute, kept] : save.versions) {
    for (const Version& version : kept) drop(version.inode);
  }
}

void OldVersions::note_removed(Inode version) {
  if (!rescued_.remove(version)) return;
  blocks_.remove(version);
  if (rescued_.size() > 0) return;
  store().remove_directory(find_directory(volume::kScratchRoot), last_name_of(volume::kRescuedRoot),
                           host.clocks.real());
}

void OldVersions::start() try {
  serves_handles_ = false;
  rescued_.adopt([&](Inode version) {
    blocks_.add(version, std::nullopt);
    blocks_.note_rescued(version);
  });
} catch (const volume::Lost&) {
  notice("some of the files in .snapshots/rescued are damaged on every replica");
}

// Where no close may end a save, its room goes once it rests, if its old version stands in for it.
void OldVersions::follow_time(Inode file) {
  const Duration now = host.clocks.monotonic();
  const Save& save = *saves_.find(file);
  const bool loses_room = now >= save.room_until();
  if (loses_room && store().earmarks().contains(file) && !save.progress.lacks_version &&
      (save.versions.contains(Save::kContent) || save.progress.was_refused)) {
    VolumeNode::of(file, false)->give_up_room();
  }
  if (saves_.has_expired(file, now)) return forget(file);
  edit(file, [&](Save& changed) {
    if (loses_room) changed.room_lasts.reset();
  });
}

void OldVersions::begin_entry() {
  for (size_t count = 0; count < kDueInAnEntry; ++count) {
    const auto next = saves_.next_due();
    if (!next || next->first > host.clocks.monotonic()) break;
    follow_time(next->second);
  }
}

void OldVersions::evict(bool by_blocks) {
  const auto [file, version] = saves_.next_to_go(by_blocks);
  take_out(file, version, true);
  drop(version);
}

// Its file may have been replaced to be rid of that very block.
void OldVersions::drop_damaged() {
  for (const volume::BlockName& block : store().lost()) {
    const Inode version = block.place.object;
    if (!blocks_.is_unnamed_version(version)) continue;
    take_out(saves_.file_of(version), version, true);
    drop(version);
  }
}

void OldVersions::end_entry() {
  drop_damaged();
  blocks_.end_entry();
  while (saves_.files() > kMostFiles) {
    forget(saves_.next_file_to_go());
    notice("over {} files were saved over within an hour, so some old versions go early",
           kMostFiles);
  }
  while (saves_.versions() > kMostVersions) evict(false);
  while (saves_.versions() > 0 &&
         (blocks_.sums().own - blocks_.sums().rescued > room_below_ceiling() ||
          saves_.replaced_blocks() > std::max(reserves().common_limit() / kPartForTheReplaced,
                                              reserves().common_room(taken_blocks()) / 2))) {
    evict(true);
  }
}

OldVersions& old_versions() {
  static auto* const instance = new OldVersions;
  return *instance;
}

}  // namespace understudy::runtime::fs
