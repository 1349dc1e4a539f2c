#include "replica/process/new_folders.h"

#include <algorithm>

#include "base/error.h"
#include "base/originals.h"
#include "base/paths.h"
#include "volume/data_folders.h"

namespace understudy::replica {
namespace {

bool leads_into(const std::string& folder, const std::vector<std::string>& others) {
  const Path place = beneath_covers(folder).name;
  return std::ranges::any_of(others, [&](const std::string& other) {
    return is_within(place, beneath_covers(other).name);
  });
}

bool is_on_host(const std::string& folder) {
  std::error_code unreadable;
  return is_directory(beneath_covers(folder).location, unreadable);
}

bool has_files(const std::string& folder) {
  std::error_code unreadable;
  return !is_empty(beneath_covers(folder).location, unreadable) && !unreadable;
}

// As in the runtime's admit_data_folder() and refuse_renaming().
std::string objection_to(const std::string& folder, const std::vector<std::string>& served,
                         const std::vector<std::string>& data) {
  if (leads_into(folder, served)) return "";
  if (has_files(folder)) {
    return fmt::format(
        "{} has files that `init` did not import; take it out of `data` or empty it, and restart, "
        "or else export the group and form it again",
        folder);
  }
  for (const std::string& old : served) {
    if (leads_into(old, data) || (is_on_host(old) && !is_on_host(folder))) continue;
    return fmt::format(
        "{0} may have been renamed to {1}, which would start empty. If so, make {0} a symbolic "
        "link to it on each host, and restart; if not, restart with both in `data` first",
        old, folder);
  }
  return "";
}

}  // namespace

NewFolders find_new_folders(const std::vector<std::string>& served,
                            const std::vector<std::string>& data) {
  NewFolders found;
  for (const std::string& folder : data) {
    if (volume::lies_in(served, tidy(folder))) continue;
    std::string objection;
    try {
      objection = objection_to(folder, served, data);
    } catch (const std::exception&) {
      // A folder that cannot be inspected is admitted, as by the runtime.
    }
    found.all.push_back({folder, objection});
  }
  return found;
}

}  // namespace understudy::replica
