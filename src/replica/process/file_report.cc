#include "replica/process/file_report.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/originals.h"
#include "base/paths.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

// None if this host lacks it. An access list may shut out anyone but the owner.
std::optional<struct stat> inspect(const Path& folder) {
  const Path location = beneath_covers(folder).location;
  struct stat status {};
  if (stat(location.c_str(), &status) != 0 || is_placeholder(status.st_mode, status.st_uid)) {
    return std::nullopt;
  }
  if (getxattr(location.c_str(), "system.posix_acl_access", nullptr, 0) > 0) status.st_mode &= 0700;
  return status;
}

// The folders above a link's target protect it too.
bool leads_behind_closed_folder(const Path& path) {
  const Path target = beneath_covers(path).name;
  for (Path above = target.parent_path(); !is_within(path, above); above = above.parent_path()) {
    const auto status = inspect(above);
    if (!status || (status->st_mode & S_IXOTH) == 0) return true;
  }
  return false;
}

}  // namespace

void FileReport::runtime_said(const runtime::Outcome& outcome) {
  const auto* ran = std::get_if<runtime::Ran>(&outcome);
  const auto* restored = std::get_if<runtime::Restored>(&outcome);
  if (restored != nullptr) ran = &restored->state;
  if (ran != nullptr && ran->data_folders) data_ = ran->data_folders;
  if (ran != nullptr && ran->files_changed) changes_.note(ran->digest.index, ran->changed_inodes);
  if (restored != nullptr) changes_.note(restored->state.digest.index, {});
  if (restored != nullptr || std::holds_alternative<runtime::CheckpointCommitted>(outcome)) {
    is_committing_ = false;
  }
}

json FileReport::describe(const Core& core, const Membership& membership, bool has_runtime) const {
  const Instant now = Clock::now();
  const Status status = core.status(now);
  const bool is_sound = core.soundness(now).own;
  return {{"formed", status.group != 0},
          {"role", status.role},
          {"epoch", status.epoch},
          {"serving", status.serving},
          {"sound", is_sound},
          {"lag_ms", to_milliseconds(status.lag)},
          {"in_step", is_sound && status.primary && status.lag < kReadyLag},
          {"stores_the_log", status.primary && status.disk_wait < kReadyLag},
          {"committed", status.committed},
          {"executed", status.executed},
          {"changed_at", changes_.last()},
          {"checkpoint", status.checkpoint.value_or(0)},
          {"committing", is_committing_ && has_runtime},
          {"data", data_folders(membership)}};
}

std::vector<std::string> FileReport::data_folders(const Membership& membership) const {
  return data_.value_or(membership.group().server.data);
}

json describe_folders(const std::vector<std::string>& data) {
  json above = json::object();
  for (const Path folder : data) {
    for (Path inner = folder; inner.has_relative_path(); inner = inner.parent_path()) {
      const auto status = inspect(inner.parent_path());
      if (!status) continue;
      json& known = above[inner.parent_path()];
      if (known.is_null()) {
        known = {
            {"mode", status->st_mode & ALLPERMS}, {"uid", status->st_uid}, {"gid", status->st_gid}};
      }
      if (leads_behind_closed_folder(inner)) known = {{"mode", 0700}, {"uid", 0}, {"gid", 0}};
    }
  }
  return {{"data", data}, {"above", above}};
}

}  // namespace understudy::replica
