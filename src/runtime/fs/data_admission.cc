#include "runtime/fs/data_admission.h"

#include <algorithm>

#include "base/paths.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/volume_node.h"
#include "runtime/host/host.h"
#include "volume/data_folders.h"

namespace understudy::runtime::fs {
namespace {

using Mount = Mounts::Mount;

struct Overlap {
  const Mount* inner;
  const Mount* outer;
};

// Of two that lead to the same place, the later is the inner one.
std::vector<Overlap> find_overlaps(const std::vector<Mount>& planned) {
  std::vector<Overlap> overlaps;
  std::vector<const Mount*> outers;
  for (const Mount& mount : planned) {
    if (mount.kind != Mounts::Kind::kData) continue;
    const auto outer = std::ranges::find_if(outers, [&](const Mount* other) {
      return path_below(other->leads_to, mount.leads_to).has_value();
    });
    if (outer == outers.end()) {
      outers.push_back(&mount);
    } else {
      overlaps.push_back({&mount, *outer});
    }
  }
  return overlaps;
}

// Releases before 0.4.0 imported such a folder twice, and served the copy that this ranks higher.
auto old_rank(const Mount& mount) {
  const auto is_it = [&](const std::string& folder) { return tidy(folder) == mount.path; };
  return std::pair(mount.path.size(), std::ranges::find_if(host.server.data, is_it));
}

// It takes its place in the outer folder, and the stale copy stays under the inner name.
void keep_served_copy(const Overlap& overlap) {
  const auto& [inner, outer] = overlap;
  if (old_rank(*inner) < old_rank(*outer) || find_directory(inner->volume_path) == 0) return;
  const std::string home =
      outer->volume_path + std::string(*path_below(outer->leads_to, inner->leads_to));
  exchange_directories(inner->volume_path, home);
}

void join_imported_copies(const std::vector<Overlap>& overlaps) {
  volume::DataFolders folders = volume::data_folders(store());
  // A new outer folder has never been served.
  for (const Overlap& overlap : overlaps) {
    if (!volume::lies_in(folders, overlap.outer->volume_path)) return;
  }
  for (const Overlap& overlap : overlaps) {
    keep_served_copy(overlap);
    std::erase_if(folders, [&](const std::string& folder) {
      return path_below(overlap.inner->volume_path, folder).has_value();
    });
    without_limit([&] { volume::record_data_folders(store(), folders); });
  }
}

bool host_has_files_in(Thread& thread, const std::string& path) {
  const Ref<HostNode> folder = host_cache().find_readable(thread, path);
  if (!folder || !folder->is_directory()) return false;
  const auto* listing = host_cache().fetch(thread, path)->listing();
  return listing ? !listing->empty() : !folder->is_made_up();
}

}  // namespace

bool host_has_empty_folder(Thread& thread, const std::string& path) {
  const Ref<HostNode> folder = host_cache().find_readable(thread, path);
  return folder && folder->is_directory() && !folder->is_made_up() &&
         !host_has_files_in(thread, path);
}

void require_separate_data_folders(const std::vector<Mount>& planned) {
  const std::vector<Overlap> overlaps = find_overlaps(planned);
  if (overlaps.empty()) return;
  if (!volume::recorded_data_folders(store())) join_imported_copies(overlaps);
  const volume::DataFolders held = volume::data_folders(store());
  for (const auto& [inner, outer] : overlaps) {
    const bool has_own_files = volume::lies_in(held, inner->volume_path);
    notice("{} leads into {} by a symbolic link, and both are in `data`; {}, and restart",
           inner->path, outer->path,
           has_own_files ? "the first has files of its own, so remove the link on the host"
                         : "take the first out of `data`");
  }
  fail(EBUSY);
}

void admit_data_folder(Thread& thread, const Mount& mount) {
  if (volume::lies_in(volume::data_folders(store()), mount.volume_path)) return;
  const Inode stored = find_directory(mount.volume_path);
  const bool has_stored_files = stored != 0 && has_files_below(stored);
  if (host_has_files_in(thread, mount.covered->path())) {
    notice(
        "{} is in `data`, but has files that `init` did not import; take it out of `data` or empty "
        "it, and restart, or else export the group and form it again",
        mount.path);
    if (has_stored_files) {
      notice(
          "the group has files in {} too, from an earlier `data`: the server gets those if the "
          "host's folder is emptied, and `export --path` saves them",
          mount.path);
    }
    fail(ENOTEMPTY);
  }
  const VolumeNode* covered = VolumeNode::from(*mount.covered);
  if (covered && !covered->is_log() && has_files_below(covered->inode())) {
    notice(
        "{} is in `data`, but would hide the scratch files that the server has there; take it out "
        "of `data` and restart, and use `understudy exec` to move them aside before adding it",
        mount.path);
    fail(ENOTEMPTY);
  }
  notice("{} is new in `data`, and {}", mount.path,
         has_stored_files ? "has the files that the group stored there earlier"
                          : "nothing was imported into it");
}

}  // namespace understudy::runtime::fs
