#include "volume/image.h"

#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "base/paths.h"
#include "volume/data_folders.h"
#include "volume/dense.h"
#include "volume/handle_key.h"
#include "volume/manifest.h"
#include "volume/store.h"
#include "volume/tree_copy.h"

namespace understudy::volume {
namespace {

std::map<std::string, Inode> children_of(FileSystem& files, Inode directory) {
  std::map<std::string, Inode> children;
  files.list(directory, 0, [&](const Listed& entry) {
    if (entry.name != "." && entry.name != "..") children.emplace(entry.name, entry.inode);
    return true;
  });
  return children;
}

// `data` may have been widened since, but only by folders that led the way.
void require_all_of(FileSystem& image, const std::vector<std::string>& data) {
  for (const Path saved : recorded_data_folders(image).value_or(DataFolders())) {
    int64_t inode = kRootInode;
    Path way = "/";
    for (const Path& name : saved.parent_path().relative_path()) {
      way /= name;
      if ((inode = image.lookup(inode, name.native())) < 0) break;
      if (!lies_in(data, way) || looks_like_a_way(image, inode)) continue;
      throw Error(
          "the image has {}, but not the rest of {}. Restore a whole image, or get these files out "
          "with `understudy export --state`",
          saved.string(), way.string());
    }
  }
}

}  // namespace

Folder volume_of_image(const Path& image) {
  return image / "volume";
}

bool is_image(const Path& folder) {
  const std::optional<Manifest> manifest = load_manifest(volume_of_image(folder));
  return manifest && manifest->checkpoint.note.empty();
}

std::vector<std::string> rescued_folders(FileSystem& files) {
  std::vector<std::string> rescued;
  for (const auto& [name, inode] : children_of(files, kRootInode)) {
    const bool is_rescue = name.substr(0, name.find('.')) == kRescueFolder;
    if (is_rescue && !children_of(files, inode).empty()) rescued.push_back("/" + name);
  }
  return rescued;
}

uint64_t bytes_without_rescued_files(FileSystem& files) {
  uint64_t bytes = files.usage().bytes;
  int64_t folder = kRootInode;
  for (const auto& name : Path(kRescuedRoot).relative_path()) {
    folder = files.lookup(folder, name.native());
    if (folder < 0) return bytes;
  }
  for (const auto& [name, inode] : children_of(files, folder)) {
    if (!files.has_clones(inode))
      bytes -= std::min(bytes, with_index(files.attributes(inode).blocks) * kBlockSize);
  }
  return bytes;
}

std::vector<std::string> paths_besides(FileSystem& files, std::vector<std::string> paths) {
  paths.emplace_back(kScratchRoot);
  for (std::string& path : paths) path = tidy(path);
  std::vector<std::string> others;
  std::vector<std::pair<std::string, Inode>> ways{{"", kRootInode}};
  while (!ways.empty()) {
    const auto [way, directory] = std::move(ways.back());
    ways.pop_back();
    for (const auto& [name, inode] : children_of(files, directory)) {
      const std::string path = fmt::format("{}/{}", way, name);
      if (lies_in(paths, path)) continue;
      const auto lies_beyond = [&](const std::string& other) { return is_within(other, path); };
      if (std::ranges::any_of(paths, lies_beyond) || looks_like_a_way(files, inode)) {
        ways.emplace_back(path, inode);
      } else {
        others.push_back(path);
      }
    }
  }
  std::ranges::sort(others);
  return others;
}

Restored restore(FileSystem& image, const std::vector<std::string>& data, const Folder& to,
                 Index index, Bytes note, const Follower& follower) {
  require_all_of(image, data);
  std::vector<std::string> rescued = rescued_folders(image);
  std::erase_if(rescued, [&](const std::string& folder) { return lies_in(data, folder); });
  std::vector<std::string> paths = data;
  std::ranges::copy(rescued, std::back_inserter(paths));
  if (image.lookup(kRootInode, kScratchRoot.substr(1)) > 0) paths.emplace_back(kScratchRoot);
  return {clone(image, paths, to, index, std::move(note), OnDamage::kThrow, follower),
          std::move(rescued), paths_besides(image, paths)};
}

bool end_file_handles(const Folder& folder) {
  Manifest manifest = require_manifest(folder);
  Stores stores(folder, Access::kWrite);
  stores.load(manifest);
  FileSystem files(stores[kFiles], manifest.checkpoint.file_system);
  if (!recorded_handle_key(files)) return false;
  std::random_device entropy;
  const uint64_t generation = std::uniform_int_distribution<uint64_t>(1)(entropy);
  if (const int error = record_file_handle_generation(files, generation))
    throw SystemError(-error, "cannot end the old file handles");
  manifest.checkpoint.file_system = files.save();
  stores.commit_now(std::move(manifest.checkpoint));
  return true;
}

}  // namespace understudy::volume
