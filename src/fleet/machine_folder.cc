#include "fleet/machine_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.h"

namespace understudy::fleet {
namespace {

// The service is root's, and the replicas are not.
constexpr mode_t kOpenToRead = 0644;

template <class Value>
std::optional<Value> read(const Path& file) try {
  if (!exists(file)) return std::nullopt;
  return Json::parse(read_file(file)).get<Value>();
} catch (const Json::exception& error) {
  throw Error("{} is damaged: {}", file.string(), error.what());
}

}  // namespace

std::optional<Applied> read_applied(const Path& file) {
  return read<Applied>(file);
}

Path MachineFolder::file_of(const std::string& replica, std::string_view kind) const {
  return own() / fmt::format("{}.{}", replica, kind);
}

std::optional<Applied> MachineFolder::applied() const {
  return read_applied(own() / "applied");
}

std::optional<Assignment> MachineFolder::assignment(const std::string& replica) const {
  return read<Assignment>(file_of(replica, "seat"));
}

std::vector<std::string> MachineFolder::assigned_replicas() const {
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(own())) {
    if (file.path().extension() == ".seat") names.push_back(file.path().stem());
  }
  return names;
}

std::optional<GroupId> MachineFolder::promoted_group(const std::string& replica) const {
  return read<GroupId>(state_of(replica) / kPromotedFile);
}

std::vector<std::string> MachineFolder::folders_with_files() const {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(root_)) {
    if (has_files(entry.path().filename())) names.push_back(entry.path().filename());
  }
  return names;
}

// Whatever cannot be inspected may be there.
bool MachineFolder::has_checkpoint(const std::string& replica) const {
  std::error_code unknown;
  return exists(state_of(replica) / "volume/manifest", unknown) || unknown;
}

bool MachineFolder::has_files(const std::string& replica) const {
  std::error_code unknown;
  const Path volume = state_of(replica) / "volume";
  return (exists(volume, unknown) && !is_empty(volume, unknown)) || unknown;
}

std::vector<Path> MachineFolder::folders_aside() const {
  std::error_code none;
  return {std::filesystem::directory_iterator(own() / "aside", none), {}};
}

void MachineFolder::store(const Applied& applied, const Path& key_file) const {
  replace_file(own() / "applied", bytes_of(Json(applied).dump()));
  guard_applied_like(key_file);
}

// A service that is not root's cannot give it away, and its replicas have its own user.
void MachineFolder::guard_applied_like(const Path& key_file) const {
  struct stat key {};
  const Fd file(open((own() / "applied").c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || stat(key_file.c_str(), &key) != 0) return;
  const bool has_group = fchown(file.get(), -1, key.st_gid) == 0;
  fchmod(file.get(), S_IRUSR | S_IWUSR | (has_group ? key.st_mode & S_IRGRP : 0));
  std::ignore = fchown(file.get(), key.st_uid, -1);
  fsync(file.get());
}

void MachineFolder::store(const Assignment& assignment) const {
  replace_file(file_of(assignment.name, "seat"), bytes_of(Json(assignment).dump()), kOpenToRead);
  if (remove(state_of(assignment.name) / kPromotedFile)) sync_directory(state_of(assignment.name));
}

void MachineFolder::erase(const std::string& replica) const {
  remove_all(state_of(replica));
  forget(replica);
}

void MachineFolder::set_aside(const std::string& replica) const {
  const Path folder = own() / "aside";
  if (exists(state_of(replica))) {
    create_durable_folder(folder);
    Path place = folder / replica;
    for (int count = 2; exists(place); ++count)
      place = folder / fmt::format("{}.{}", replica, count);
    rename(state_of(replica), place);
    sync_directory(folder);
  }
  forget(replica);
}

// A state folder that came back without its record would be in the way for good.
void MachineFolder::forget(const std::string& replica) const {
  sync_directory(root_);
  remove(file_of(replica, "seat"));
  sync_directory(own());
}

}  // namespace understudy::fleet
