#include "runtime/fs/data_spellings.h"

#include <algorithm>

#include "runtime/fs/host_cache.h"
#include "runtime/fs/store.h"
#include "runtime/host/host.h"
#include "volume/data_folders.h"
#include "volume/spellings.h"

namespace understudy::runtime::fs {
namespace {

using Mount = Mounts::Mount;
using volume::Newcomer;
using volume::Respelling;
using volume::Spellings;

bool has_stored_files(const std::string& folder) {
  const Inode stored = find_directory(folder);
  return stored != 0 && has_files_below(stored);
}

void record(const volume::DataFolders& held, Spellings spellings) {
  std::erase_if(spellings, [](const auto& each) { return find_directory(each.folder) == 0; });
  without_limit([&] {
    volume::record_data_folders(store(), held);
    volume::record_spellings(store(), std::move(spellings));
  });
}

// Notes where it leads now. Returns whether it could have been renamed to anything.
bool follow_leaver(Spellings& spellings, const std::string& folder, const Resolve& resolve) try {
  const std::string place = resolve.for_server(folder);
  volume::note_spelling(spellings, {folder, {place}});
  volume::note_spelling(spellings, {folder, {resolve.on_host(place)}});
  return false;
} catch (const CallEnded& ended) {
  constexpr std::array kGone{ENOENT, ENOTDIR, ELOOP};
  const bool is_gone = std::ranges::count(kGone, -ended.result) > 0;
  if (!is_gone && ended.result != -EACCES && ended.result != -kCovered) throw;
  volume::note_spelling(spellings, {folder});
  return is_gone || spellings.front().places.empty();
}

void refuse_renaming(const std::vector<std::string>& leavers,
                     const std::vector<Newcomer>& newcomers, const std::vector<Respelling>& plan) {
  const auto leaver = std::ranges::find_if(leavers, [&](const std::string& folder) {
    return std::ranges::count(plan, folder, &Respelling::source) == 0 && has_stored_files(folder);
  });
  const auto empty = std::ranges::find_if(newcomers, [&](const Newcomer& newcomer) {
    const auto fills_it = [&](const Respelling& each) {
      return path_below(newcomer.folder, each.to.folder) && has_stored_files(each.from);
    };
    return std::ranges::none_of(plan, fills_it) && !has_stored_files(newcomer.folder);
  });
  if (leaver == leavers.end() || empty == newcomers.end()) return;
  notice(
      "{0} has left `data` with its files, and {1} would start empty. If that "
      "is its new name, make {0} a symbolic link to it, and restart; if not, restart with both in "
      "`data` first",
      *leaver, empty->folder);
  fail(ENOENT);
}

// An exchange takes along whatever lies inside either folder.
void carry_out(const std::vector<Respelling>& plan) {
  std::vector<std::pair<std::string, std::string>> exchanged;
  for (const Respelling& each : plan) {
    std::string from = each.from;
    for (const auto& [one, other] : exchanged) {
      if (const auto rest = path_below(one, from)) {
        from = other + std::string(*rest);
      } else if (const auto other_rest = path_below(other, from)) {
        from = one + std::string(*other_rest);
      }
    }
    if (from == each.to.folder || find_directory(from) == 0) continue;
    exchange_directories(from, each.to.folder);
    exchanged.emplace_back(from, each.to.folder);
  }
  // One stays if it has what the group stored under the other name earlier.
  for (auto each = exchanged.rbegin(); each != exchanged.rend(); ++each) {
    if (const Inode parent = find_directory(directory_of(each->first))) {
      store().remove_directory(parent, last_name_of(each->first), host.clocks.real());
    }
  }
}

FileTime last_change_in(const std::string& folder) {
  FileTime last = store().attributes(find_directory(folder)).changed;
  for_each_directory(find_directory(folder), [&](Inode directory) {
    store().list(directory, 0, [&](const volume::Listed& entry) {
      if (entry.name != "..") last = std::max(last, store().attributes(entry.inode).changed);
      return true;
    });
    return true;
  });
  return last;
}

}  // namespace

// An exchange marks both copies as changed at once, so it is not repeated.
void keep_latest_copies(const std::vector<Mount>& planned, const Resolve& resolve) {
  if (volume::recorded_data_folders(store())) return;
  const volume::DataFolders served = volume::data_folders(store());
  Spellings leavers;
  for (const std::string& folder : served) {
    if (!volume::lies_in(host.server.data, folder)) follow_leaver(leavers, folder, resolve);
  }
  std::vector<Newcomer> stayers;
  for (const Mount& mount : planned) {
    if (mount.kind == Mounts::Kind::kData && volume::lies_in(served, mount.volume_path)) {
      stayers.push_back({mount.volume_path, mount.leads_to});
    }
  }
  for (const Respelling& each : plan_respellings(leavers, stayers, host.server.data)) {
    const std::string& to = each.to.folder;
    if (find_directory(each.from) == 0 || find_directory(to) == 0) continue;
    if (last_change_in(each.from) <= last_change_in(to)) continue;
    exchange_directories(each.from, to);
    notice("{} leads to the same place as {} did, and has its files, which are newer", to,
           each.from);
  }
}

void follow_new_spellings(const std::vector<Mount>& planned, const Resolve& resolve) {
  const volume::DataFolders served = volume::data_folders(store());
  std::vector<Newcomer> newcomers;
  for (const Mount& mount : planned) {
    if (mount.kind == Mounts::Kind::kData && !volume::lies_in(served, mount.volume_path)) {
      newcomers.push_back({mount.volume_path, mount.leads_to});
    }
  }
  if (newcomers.empty()) return;
  // Nothing changes until the host has answered every question.
  Spellings spellings = volume::recorded_spellings(store());
  std::vector<std::string> vanished;
  std::vector<std::string> still_there;
  for (const std::string& folder : served) {
    if (volume::lies_in(host.server.data, folder)) {
      volume::note_spelling(spellings, {folder});
    } else {
      (follow_leaver(spellings, folder, resolve) ? vanished : still_there).push_back(folder);
    }
  }
  std::vector<Respelling> plan = plan_respellings(spellings, newcomers, host.server.data);
  refuse_renaming(vanished, newcomers, plan);
  // After a rename, a cover or a package may have made the old path anew.
  std::erase_if(newcomers, [&](const Newcomer& one) {
    return still_there.empty() || !resolve.is_empty_on_host(one.place);
  });
  refuse_renaming(still_there, newcomers, plan);
  std::erase_if(plan, [](const Respelling& each) { return find_directory(each.from) == 0; });
  const auto is_in_place = [](const Respelling& each) { return each.from == each.to.folder; };
  if (std::ranges::all_of(plan, is_in_place)) return;

  carry_out(plan);
  volume::DataFolders held = served;
  for (const Respelling& each : plan) {
    std::erase_if(spellings, [&](const volume::Spelling& old) {
      return old.folder == each.from && !is_in_place(each);
    });
    volume::note_spelling(spellings, each.to);
    if (is_in_place(each)) continue;
    notice("{} leads to the same place as {} did, and has its files", each.to.folder, each.from);
    // One that left at an earlier start has yet to be admitted, like any that is added again.
    if (std::ranges::count(served, each.source) == 0) continue;
    std::erase(held, each.source);
    held.push_back(each.to.folder);
  }
  record(held, std::move(spellings));
}

void record_served_folders(const std::vector<Mount>& mounted) {
  Spellings served;
  for (const Mount& mount : mounted) {
    if (mount.kind == Mounts::Kind::kData) served.push_back({mount.volume_path, {mount.leads_to}});
  }
  Spellings spellings = volume::recorded_spellings(store());
  volume::note_served(spellings, served);
  record(host.server.data, std::move(spellings));
}

}  // namespace understudy::runtime::fs
