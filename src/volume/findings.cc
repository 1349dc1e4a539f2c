#include "volume/findings.h"

#include <dirent.h>

#include "base/hash.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

constexpr const char* kFile = "findings";

struct Envelope {
  ByteView body;
  uint64_t checksum = 0;
};

bool bears_on(const Located& block, Inode inode) {
  const Place& place = block.place;
  const auto covers = [&](Object object) {
    return above({object}, place.height).object == place.object;
  };
  return covers(inode) || covers(xattr_object(inode)) ||
         above(record_place(inode), place.height) == place;
}

}  // namespace

Findings Findings::of(const Folder& folder) try {
  const Bytes file = folder->load(kFile).value_or(Bytes());
  const auto [body, checksum] = decode<Envelope>(file);
  return hash_of(body) == checksum ? Reader(body).read<Findings>() : Findings();
} catch (const DecodeError&) {
  return {};
}

void Findings::forget(const Folder& folder) {
  folder->remove(kFile);
  folder->sync_names();
}

void Findings::save(const Folder& folder) const {
  const Bytes body = encode(*this);
  folder->replace(kFile, encode(Envelope{body, hash_of(body)}));
}

void Findings::note(std::span<const Located> blocks) {
  const auto name_of = [](const Located& block) {
    return std::pair(block.pointer.address, block.pointer.hash);
  };
  std::ranges::copy_if(blocks, std::back_inserter(damaged),
                       [](const Located& block) { return block.part == kFiles; });
  std::ranges::stable_sort(damaged, {}, name_of);
  const auto is_same = [&](auto& one, auto& other) { return name_of(one) == name_of(other); };
  damaged.erase(std::unique(damaged.begin(), damaged.end(), is_same), damaged.end());
}

std::vector<Located> Findings::damage_in(const Rounds& rounds, const Round& round) const {
  if (damaged.empty()) return {};
  const Bitmap used = rounds.blocks_of(round);
  std::vector<Located> own = damaged;
  std::erase_if(own, [&](const Located& block) { return !used.test(block.pointer.address); });
  return own;
}

std::vector<Located> Findings::find_damage_in(const Rounds& rounds, const Round& round) const {
  Bitmap in_all = is_checked() && rounds.are_all_known() ? rounds.blocks_of(round) : Bitmap();
  for (const Round& other : rounds.all()) in_all = in_all.shared_with(rounds.blocks_of(other));
  CheckpointReader reader(rounds.view_of(round), Access::kReadDevice);
  Findings found;
  found.note(reader.walk(reader.root(kFiles), [&](const Located& block) {
    return block.place.height == kRootHeight || !in_all.test(block.pointer.address);
  }));
  std::vector<Located> known = damage_in(rounds, round);
  std::erase_if(known, [&](const Located& block) {
    return is_sound(reader.read({&block, 1}), block.pointer, reader.seed());
  });
  found.note(known);
  return found.damaged;
}

std::vector<std::string> paths_with(const Folder& folder, std::span<const Located> blocks) {
  std::vector<std::string> paths;
  std::optional<CommittedFiles> committed;
  for (std::vector<std::pair<Inode, std::string>> left{{kRootInode, ""}}; !left.empty();) {
    const std::pair<Inode, std::string> directory = std::move(left.back());
    left.pop_back();
    const auto visit = [&](const Listed& entry) {
      if (entry.name == "." || entry.name == "..") return true;
      const std::string path = fmt::format("{}/{}", directory.second, entry.name);
      if (std::ranges::any_of(blocks, [&](auto& block) { return bears_on(block, entry.inode); }))
        paths.push_back(path);
      if (entry.type == DT_DIR) left.emplace_back(entry.inode, path);
      return true;
    };
    try {
      if (!committed) committed.emplace(folder);
      committed->files().list(directory.first, 0, visit, [](const Damaged&) {});
    } catch (const Damaged&) {
      continue;  // That folder has been named.
    }
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace understudy::volume
