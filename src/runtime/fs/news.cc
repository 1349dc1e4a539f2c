#include "runtime/fs/news.h"

#include "base/paths.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/store.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

uint64_t told_changes = 0;
size_t told_mounts = SIZE_MAX;

}  // namespace

bool take_change() {
  const uint64_t changes = store().changes();
  return std::exchange(told_changes, changes) != changes;
}

// Each start takes all the mounts away, and each data folder is then admitted as it is mounted.
std::optional<std::vector<std::string>> take_data_folders() {
  const size_t count = mounts().all().size();
  if (host.server.command.empty() || std::exchange(told_mounts, count) == count)
    return std::nullopt;
  std::vector<std::string> folders;
  for (const std::string& folder : host.server.data) {
    if (mounts().holds_data(tidy(folder))) folders.push_back(folder);
  }
  return folders;
}

}  // namespace understudy::runtime::fs
