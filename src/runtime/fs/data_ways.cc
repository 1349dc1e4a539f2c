#include "runtime/fs/data_ways.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/originals.h"
#include "base/paths.h"
#include "runtime/fs/store.h"
#include "runtime/host/host.h"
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

void reconcile_way(WalkStep& step) {
  HostFacts& facts = step.facts;
  if (step.error != 0 || !(S_ISDIR(facts.mode) || S_ISLNK(facts.mode))) return;
  const auto lies_beyond = [&](const Path& folder) {
    return understudy::is_within(tidy(folder), step.path);
  };
  if (std::ranges::none_of(host.server.data, lies_beyond)) return;
  if (is_placeholder(facts.mode, facts.uid)) return take_permissions(step.path, facts);
  volume::Ways ways = volume::recorded_ways(store());
  ways[step.path] = {facts.mode, facts.uid, facts.gid, facts.access_acl};
  without_limit([&] { volume::record_ways(store(), ways); });
}

}  // namespace understudy::runtime::fs
