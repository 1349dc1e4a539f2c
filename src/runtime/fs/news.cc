#include "runtime/fs/news.h"

#include "base/paths.h"
#include "runtime/fs/losses.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/store.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/kernel/run_queue.h"
#include "volume/data_folders.h"

namespace understudy::runtime::fs {
namespace {

uint64_t told_changes = 0;
uint64_t told_ticket = 0;
std::pair<size_t, size_t> told_mounts{SIZE_MAX, 0};

std::vector<std::string> read_data_folders() {
  // A start that is refused leaves the record as it was.
  if (std::optional<volume::DataFolders> recorded = volume::recorded_data_folders(store())) {
    return *recorded;
  }
  const volume::DataFolders held = volume::data_folders(store());
  std::vector<std::string> folders;
  for (const std::string& folder : host.server.data) {
    if (volume::lies_in(held, tidy(folder))) folders.push_back(folder);
  }
  return folders;
}

}  // namespace

std::optional<std::vector<volume::Inode>> take_changes() {
  const Aside aside;
  const uint64_t changes = store().changes();
  const bool has_changed = std::exchange(told_changes, changes) != changes;
  const bool has_run = std::exchange(told_ticket, run_queue.last_ticket) != run_queue.last_ticket;
  std::vector<volume::Inode> inodes = store().take_changed();
  if (has_changed && inodes.empty()) return inodes;
  const size_t listed = inodes.size();
  if (has_run) Mapping::list_unsettled(inodes);
  if (!has_changed && inodes.size() == listed) return std::nullopt;
  return inodes;
}

// Each start takes all the mounts away, and the data folders are recorded once all are back.
std::optional<std::vector<std::string>> take_data_folders() {
  const Aside aside;
  const std::pair count(mounts().all().size(), mounts().still_planned());
  if (host.server.command.empty() || std::exchange(told_mounts, count) == count)
    return std::nullopt;
  std::optional<std::vector<std::string>> folders;
  unless_damaged([&] { folders = read_data_folders(); });
  return folders;
}

}  // namespace understudy::runtime::fs
