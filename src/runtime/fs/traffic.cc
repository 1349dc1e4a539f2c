#include "runtime/fs/traffic.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/fs/mounts.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/process.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

// Long enough to even out one user's bursts, and short enough to watch a move's effect.
constexpr Duration kPeriod = 10s;
// Moving so many bytes takes a file server about as long as a request does.
constexpr uint64_t kBytesLikeARequest = 64 * kKiB;
// No more names of a `data` folder are read to name the busiest, which takes about a millisecond.
constexpr size_t kMostNamesSearched = 16384;

// A `data` folder's own files count for itself. Both are zero for what lies in none.
struct Top {
  Inode data = 0;
  Inode folder = 0;
};

struct Hint {
  Inode file = 0;
  Top top;
};

struct Tally {
  Top top;
  uint64_t requests = 0;
  uint64_t bytes = 0;

  uint64_t weight() const { return requests + bytes / kBytesLikeARequest; }
};

// They spare each read the climb, and are all that tells where a file's handle leads.
auto& hints = *new std::vector<Hint>(1 << 16);
auto& tallies = *new boost::unordered_flat_map<Inode, Tally>;
std::optional<Duration> period_began;

const Mounts::Mount* mount_at(Inode directory) {
  for (const Mounts::Mount& mount : mounts().all()) {
    if (mount.root->key() == NodeKey{Device::kVolume, directory}) return &mount;
  }
  return nullptr;
}

Top top_above(Inode directory) {
  for (Inode below = directory; directory != volume::kRootInode;) {
    if (const Mounts::Mount* mount = mount_at(directory))
      return mount->kind == Mounts::Kind::kData ? Top{directory, below} : Top{};
    const Attributes facts = store().attributes(directory);
    if (facts.links == 0) break;
    below = std::exchange(directory, facts.parent);
  }
  return {};
}

Top top_of(Node& node, bool may_have_moved) try {
  const VolumeNode* file = VolumeNode::from(node);
  if (!file || file->is_read_only()) return {};
  const bool has_place = file->is_directory() || !file->name().empty();
  Hint& hint = hints[file->inode() % hints.size()];
  if (hint.file == file->inode() && !(may_have_moved && has_place)) return hint.top;
  hint = {file->inode(), top_above(file->directory())};
  return hint.top;
} catch (const volume::Lost&) {
  return {};
}

std::map<Inode, std::string> paths_of(std::span<const Tally> busiest) {
  std::map<Inode, std::string> paths;
  std::map<Inode, std::string> data_folders;
  for (const Tally& tally : busiest) {
    const Mounts::Mount* mount = mount_at(tally.top.data);
    if (!mount) continue;
    data_folders[tally.top.data] = mount->path;
    paths[tally.top.folder] = join_path(mount->path, fmt::format("(inode {})", tally.top.folder));
  }
  for (const auto& data : data_folders) {
    paths[data.first] = data.second;
    size_t searched = 0;
    store().list(data.first, 0, [&](const volume::Listed& entry) {
      if (entry.name != "." && entry.name != ".." && paths.contains(entry.inode))
        paths[entry.inode] = join_path(data.second, entry.name);
      return ++searched < kMostNamesSearched;
    });
  }
  return paths;
}

BusiestFolders busiest_folders(float seconds) try {
  BusiestFolders folders;
  std::vector<Tally> all;
  for (const auto& each : tallies) all.push_back(each.second);
  const auto end = all.begin() + static_cast<ptrdiff_t>(std::min(all.size(), folders.size()));
  std::ranges::partial_sort(all, end, std::greater(), &Tally::weight);
  all.erase(end, all.end());
  std::map<Inode, std::string> paths = paths_of(all);
  for (size_t i = 0; i < all.size(); ++i) {
    paths[all[i].top.folder].copy(folders[i].path.data(), folders[i].path.size() - 1);
    folders[i].requests_per_second = static_cast<float>(all[i].requests) / seconds;
    folders[i].bytes_per_second = static_cast<float>(all[i].bytes) / seconds;
  }
  return folders;
} catch (const volume::Lost&) {
  return {};
}

}  // namespace

void place_for_traffic(Node& node) {
  top_of(node, true);
}

void count_traffic(const Thread& thread, Node& node, uint64_t bytes) {
  if (thread.process->job != kServer) return;
  const Top top = top_of(node, false);
  if (top.folder == 0) return;
  Tally& tally = tallies[top.folder];
  tally = {top, tally.requests + 1, tally.bytes + bytes};
}

void report_traffic() {
  const Duration now = host.clocks.monotonic();
  if (!period_began) period_began = now;
  if (now - *period_began < kPeriod) return;
  const Aside aside;
  vitals().busiest_folders.write(
      busiest_folders(std::chrono::duration<float>(now - *period_began).count()));
  tallies.clear();
  period_began = now;
}

}  // namespace understudy::runtime::fs
