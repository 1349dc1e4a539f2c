#include "runtime/fs/data_admission.h"

#include <algorithm>
#include <cstdio>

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

// `to` is made if it is missing.
void exchange_directories(const std::string& from, const std::string& to) {
  make_directories(to);
  without_limit([&] {
    checked(store().rename(find_directory(directory_of(from)), last_name_of(from),
                           find_directory(directory_of(to)), last_name_of(to), RENAME_EXCHANGE,
                           host.clocks.real()));
  });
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

// Empty if it leads nowhere.
std::string destination_of(const std::string& folder, const Resolve& resolve) {
  try {
    return resolve(folder);
  } catch (const CallEnded& ended) {
    constexpr std::array kDeadEnds{ENOENT, ENOTDIR, EACCES, ELOOP, kCovered};
    if (std::ranges::count(kDeadEnds, -ended.result) == 0) throw;
    return "";
  }
}

struct Move {
  std::string leaver;  // The folder that has left `data`.
  std::string from;
  std::string to;
};

std::optional<Move> find_move(const std::string& leaver, const std::string& place,
                              const Mount& mount) {
  // Within one spelling, the files are where they belong.
  if (path_below(leaver, mount.volume_path)) return std::nullopt;
  if (const auto rest = path_below(mount.leads_to, place)) {
    return Move{leaver, leaver, mount.volume_path + std::string(*rest)};
  }
  if (const auto rest = path_below(place, mount.leads_to)) {
    return Move{leaver, leaver + std::string(*rest), mount.volume_path};
  }
  return std::nullopt;
}

bool host_has_files_in(Thread& thread, const std::string& path) {
  const Ref<HostNode> folder = host_cache().find_readable(thread, path);
  if (!folder || !folder->is_directory()) return false;
  const auto* listing = host_cache().fetch(thread, path)->listing();
  return listing ? !listing->empty() : !folder->is_made_up();
}

// At any depth. Directories do not count, since the runtime makes them too.
bool volume_has_files_in(Inode top) {
  bool found = false;
  for_each_directory(top, [&](Inode directory) {
    found = has_files(directory);
    return !found;
  });
  return found;
}

}  // namespace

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

void follow_new_spellings(const std::vector<Mount>& planned, const Resolve& resolve) {
  volume::DataFolders held = volume::data_folders(store());
  std::vector<const Mount*> newcomers;
  for (const Mount& mount : planned) {
    if (mount.kind == Mounts::Kind::kData && !volume::lies_in(held, mount.volume_path)) {
      newcomers.push_back(&mount);
    }
  }
  if (newcomers.empty()) return;
  // Nothing changes until the host has answered every question.
  std::vector<Move> moves;
  for (const std::string& folder : held) {
    if (volume::lies_in(host.server.data, folder)) continue;
    const std::string place = destination_of(folder, resolve);
    if (place.empty()) continue;
    for (const Mount* mount : newcomers) {
      if (auto move = find_move(folder, place, *mount)) moves.push_back(std::move(*move));
    }
  }
  for (const auto& [leaver, from, to] : moves) {
    if (find_directory(from) == 0) continue;
    exchange_directories(from, to);
    // It stays if it has what the group stored under the other name earlier.
    store().remove_directory(find_directory(directory_of(from)), last_name_of(from),
                             host.clocks.real());
    std::erase(held, leaver);
    held.push_back(to);
    without_limit([&] { volume::record_data_folders(store(), held); });
    notice("{} leads to the same place as {} did, and has its files", to, from);
  }
}

void admit_data_folder(Thread& thread, const Mount& mount) {
  if (volume::lies_in(volume::data_folders(store()), mount.volume_path)) return;
  const Inode stored = find_directory(mount.volume_path);
  const bool has_stored_files = stored != 0 && volume_has_files_in(stored);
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
  if (covered && !covered->is_log() && volume_has_files_in(covered->inode())) {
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
