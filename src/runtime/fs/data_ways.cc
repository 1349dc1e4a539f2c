#include "runtime/fs/data_ways.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/originals.h"
#include "base/paths.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/store.h"
#include "runtime/host/host.h"
#include "volume/data_folders.h"
#include "volume/ways.h"

namespace understudy::runtime::fs {
namespace {

void take_permissions(const std::string& path, HostFacts& facts) {
  const volume::Ways ways = volume::recorded_ways(store());
  const auto known = ways.find(path);
  const bool is_known = known != ways.end() && S_ISDIR(known->second.mode);
  const volume::Way way = is_known ? known->second : volume::Way{S_IFDIR | 0755};
  facts.mode = way.mode;
  facts.uid = way.uid;
  facts.gid = way.gid;
  facts.access_acl = way.access_acl;
}

}  // namespace

HostFacts stand_in_for(const std::string& path) {
  HostFacts facts{.size = volume::kBlockSize};
  take_permissions(path, facts);
  return facts;
}

bool reconcile_way(WalkStep& step) {
  HostFacts& facts = step.facts;
  if (step.error != 0 || !(S_ISDIR(facts.mode) || S_ISLNK(facts.mode))) return false;
  if (host.server.data.empty()) return false;
  volume::Ways ways = volume::recorded_ways(store());
  const bool has_links =
      std::ranges::any_of(ways, [](const auto& way) { return S_ISLNK(way.second.mode); });
  const auto lies_beyond = [&](const Path& folder) {
    return understudy::is_within(tidy(folder), step.path) ||
           (has_links &&
            std::ranges::count(volume::names_on_way(ways, folder), Path(step.path)) > 0);
  };
  if (std::ranges::none_of(host.server.data, lies_beyond)) return false;
  if (is_placeholder(facts.mode, facts.uid)) {
    take_permissions(step.path, facts);
    return true;
  }
  ways[step.path] = {facts.mode, facts.uid, facts.gid,
                     S_ISLNK(facts.mode) ? copy_of(bytes_of(facts.target)) : facts.access_acl};
  without_limit([&] {
    if (volume::record_ways(store(), ways) == 0) return;
    notice("there are too many folders above those in `data` to record: make them on every host");
  });
  mounts().follow_ways();
  return true;
}

std::vector<Ref<Node>> bypassed_guards(const std::string& path, const std::string& place) {
  const volume::Ways ways = volume::recorded_ways(store());
  std::vector<Path> names = volume::names_on_way(ways, path);
  if (names.back() == place) return {};
  names.pop_back();
  std::vector<Ref<Node>> guards;
  for (const Path& name : names) {
    if (!understudy::is_within(place, name))
      guards.emplace_back(make<HostNode>(name, stand_in_for(name)));
  }
  return guards;
}

bool is_mere_way(const std::string& path) {
  return !volume::lies_in(volume::data_folders(store()), path) &&
         volume::looks_like_a_way(store(), find_directory(path));
}

Xattrs xattrs_on_host(Thread& thread, const std::string& path) {
  const Ref<HostNode> folder = host_cache().find_despite_errors(thread, path).node;
  return folder ? folder->facts().folder_xattrs.value : Xattrs();
}

void guard_ways_below(Thread& thread, const std::string& path) {
  const volume::Ways ways = volume::recorded_ways(store());
  volume::DataFolders folders = volume::data_folders(store());
  std::ranges::copy(volume::former_data_folders(store()), std::back_inserter(folders));
  for (const std::string& folder : folders) {
    if (!path_below(path, folder)) continue;
    for (std::string way(directory_of(folder)); way.size() > path.size();
         way = std::string(directory_of(way))) {
      if (find_directory(way) == 0 || !is_mere_way(way)) continue;
      volume::Way guard = volume::guard_of(ways, way, folder);
      // What is not known is closed to all but the server.
      if (guard == volume::kClosedWay) guard.uid = host.server.uid;
      for (const auto& [name, value] : xattrs_on_host(thread, way))
        copy_attribute(find_directory(way), name, value);
      set_ownership(find_directory(way), {guard.mode, guard.uid, guard.gid, guard.access_acl});
    }
  }
}

}  // namespace understudy::runtime::fs
