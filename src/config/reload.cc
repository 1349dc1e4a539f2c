#include "config/reload.h"

#include <algorithm>

#include "base/error.h"

namespace understudy::config {

void require_same_places(const Config& before, const Config& after) {
  for (const Group& old : before.groups) {
    auto group = std::ranges::find(after.groups, old.name, &Group::name);
    if (group == after.groups.end()) {
      group = std::ranges::find(after.groups, old.virtual_address, &Group::virtual_address);
    }
    if (group == after.groups.end()) continue;
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const std::string& name = old.replicas.at(slot).name;
      if (std::ranges::count(group->replicas, name, &Node::name) == 0) continue;
      if (group->name == old.name && group->replicas.at(slot).name == name) continue;
      throw Error("the group or place of {} has changed, which takes a restart", name);
    }
  }
}

}  // namespace understudy::config
