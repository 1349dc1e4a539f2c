#include "shares/crossing_links.h"

#include <dirent.h>
#include <sys/stat.h>

#include "base/paths.h"

namespace understudy::shares {
namespace {

using volume::Inode;

constexpr ssize_t kBatch = 128;  // So many folders and links are fetched together.

// Where a path first leaves the top of the share. Empty for the top itself.
std::string first_name(const Path& path) {
  return path == "." ? "" : path.begin()->string();
}

// Another group's folder is a link, through which Samba follows none.
bool leads_anywhere(volume::FileSystem& files, Inode top, const Path& path) {
  const int64_t first = files.lookup(top, path.begin()->native());
  if (first <= 0) return false;
  return !S_ISLNK(files.mode_of(first)) || !files.read_link(first).starts_with("msdfs:");
}

// What is damaged has no link that works, and must not keep a sound folder from moving.
void add_folders_and_links(volume::FileSystem& files, Inode folder, const Path& place,
                           std::vector<std::pair<Inode, Path>>& into) {
  const auto add = [&](const volume::Listed& entry) {
    if (entry.name != "." && entry.name != ".." && (entry.type == DT_DIR || entry.type == DT_LNK))
      into.emplace_back(entry.inode, place / entry.name);
    return true;
  };
  files.list(folder, 0, add, [](const volume::Damaged&) {});
}

}  // namespace

std::optional<Path> broken_by_move(const Path& place, const Path& text, const std::string& folder,
                                   const Path& old_top, const Path& new_top) {
  const auto end_under = [&](const Path& top) {
    return tidy(top / place.parent_path() / text).lexically_relative(top);
  };
  const Path end = end_under(old_top);
  if (first_name(end) == "..") return std::nullopt;
  const bool moves = first_name(place) == folder;
  const bool breaks = moves != (first_name(end) == folder) || (moves && end_under(new_top) != end);
  return breaks ? std::optional(end) : std::nullopt;
}

std::optional<std::string> find_crossing_link(volume::FetchedFiles& source, Inode folder,
                                              const Path& old_top, const Path& new_top) {
  volume::FileSystem& files = source.files();
  const Inode top = files.attributes(folder).parent;
  const Path own_path = files.path_of(folder).value();
  // The volume may know the top by another path than the namespace's file does.
  const std::array spellings{old_top, own_path.parent_path()};
  std::vector<std::pair<Inode, Path>> unseen{{top, ""}};
  while (!unseen.empty()) {
    const auto first = unseen.end() - std::min(kBatch, std::ssize(unseen));
    const std::vector batch(first, unseen.end());
    unseen.erase(first, unseen.end());
    std::vector<Inode> inodes(batch.size());
    std::ranges::transform(batch, inodes.begin(), &std::pair<Inode, Path>::first);
    source.expect_contents(inodes);
    for (const auto& [inode, place] : batch) {
      if (!files.is_intact(inode)) continue;
      if (S_ISDIR(files.mode_of(inode))) {
        add_folders_and_links(files, inode, place, unseen);
        continue;
      }
      const std::string text = files.read_link(inode);
      for (const Path& spelling : spellings) {
        const auto end = broken_by_move(place, text, own_path.filename(), spelling, new_top);
        if (end && leads_anywhere(files, top, *end))
          return fmt::format("{} -> {}", place.string(), text);
      }
    }
  }
  return std::nullopt;
}

}  // namespace understudy::shares
