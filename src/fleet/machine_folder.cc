#include "fleet/machine_folder.h"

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

Path MachineFolder::file_of(const std::string& replica, std::string_view kind) const {
  return own() / fmt::format("{}.{}", replica, kind);
}

std::optional<Applied> MachineFolder::applied() const {
  return read<Applied>(own() / "applied");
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

void MachineFolder::store(const Applied& applied) const {
  replace_file(own() / "applied", bytes_of(Json(applied).dump()), kOpenToRead);
}

void MachineFolder::store(const Assignment& assignment) const {
  replace_file(file_of(assignment.name, "seat"), bytes_of(Json(assignment).dump()), kOpenToRead);
}

void MachineFolder::forget(const std::string& replica) const {
  remove(file_of(replica, "seat"));
  sync_directory(own());
}

}  // namespace understudy::fleet
