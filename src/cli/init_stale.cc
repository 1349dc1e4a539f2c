#include "cli/init_stale.h"

#include "base/paths.h"
#include "base/report.h"
#include "cli/coverage.h"
#include "cli/group_reader.h"
#include "view/aside.h"
#include "volume/data_folders.h"
#include "volume/trusted_xattrs.h"

namespace understudy::cli {
namespace {

constexpr Duration kCheckpointTimeout = 55s;

constexpr std::string_view kAdvice =
    "Save the current ones with `understudy export`, and put them in a folder of their own, or "
    "use `init --image`. To import the old ones all the same, add --accept-stale-files";

// Each group's own folders, among those that it shares with this one on the first replica's host.
using Shared = std::map<std::string, std::set<std::string>>;

// The configuration shows those that have no cover.
void add_configured(const Cluster& cluster, const config::Member& first, Shared& shared) {
  for (const std::string& folder : first.group.server.data) {
    for (const config::Group* rival : rivals_for(cluster.config(), first, folder)) {
      const std::optional<bool> is_formed = Rivals().are_formed(cluster, {rival});
      if (!is_formed.has_value()) {
        throw Error(
            "cannot form group \"{}\": group \"{}\" does not answer, and has {} too. Start all its "
            "replicas, even if it is new. If it has ever been formed, the host has only the files "
            "from before that. {}",
            first.group.name, rival->name, folder, kAdvice);
      }
      if (is_formed != true) continue;
      for (const std::string& theirs : rival->server.data) {
        if (lead_to_same_files(Disks(), folder, theirs)) shared[rival->name].insert(theirs);
      }
    }
  }
}

void add_covered(const Cluster& cluster, const config::Member& first, Shared& shared) {
  const Json answer = cluster.ask(first, {{"op", "folders"}});
  for (const Json& cover : field<Json>(answer, "covers")) {
    const std::string replica = text(cover, "replica");
    const auto& groups = cluster.config().groups;
    const auto owner = std::ranges::find_if(groups, [&](const config::Group& group) {
      return std::ranges::count(group.replicas, replica, &config::Node::name) > 0;
    });
    if (owner == groups.end()) {
      throw Error(
          "{} is covered for replica \"{}\" of another cluster, so the host has only its files "
          "from before that one's `init`. {}",
          text(cover, "folder"), replica, kAdvice);
    }
    if (owner->name == first.group.name) {
      throw Error(
          "group \"{0}\" has been formed before, and the host has only the files of {1} from "
          "before "
          "that. Run `understudy cover --name {2} --remove` there, and then put a backup in their "
          "place, or leave them to go back to those. Or use `init --image`",
          owner->name, text(cover, "folder"), replica);
    }
    if (Rivals().are_formed(cluster, {&*owner}) == false) continue;
    shared[owner->name].insert(text(cover, "folder"));
  }
}

std::string why_stale(const std::string& config_file, const std::string& rival,
                      const std::set<std::string>& folders) try {
  GroupReader reader(config_file, rival);
  const auto fetched = reader.latest({.timeout = kCheckpointTimeout}).fetched;
  for (const std::string& folder : folders) {
    if (volume::is_as_imported(fetched->files(), tidy(folder))) continue;
    return fmt::format("group \"{}\" has changed the files of {}", rival, folder);
  }
  return "";
} catch (const Error& error) {
  return fmt::format("group \"{}\" may have changed the files of {} ({})", rival,
                     fmt::join(folders, ", "), error.what());
}

}  // namespace

void require_current_files(const Cluster& cluster, const std::string& config_file,
                           const config::Group& group) {
  if (group.server.data.empty()) return;
  const config::Member first = cluster.config().replica(group.replicas.front().name);
  Shared shared;
  add_configured(cluster, first, shared);
  add_covered(cluster, first, shared);
  for (const auto& [rival, folders] : shared) {
    const std::string why = why_stale(config_file, rival, folders);
    if (why.empty()) continue;
    throw Error("cannot form group \"{}\": {}, and the host has only those from before. {}",
                group.name, why, kAdvice);
  }
}

void require_movable_originals(const Cluster& cluster, const config::Group& group) {
  const std::vector<std::string>& data = group.server.data;
  if (data.empty()) return;
  const std::vector<Answer> answers = cluster.ask_replicas({&group}, {{"op", "folders"}});
  for (size_t i = 0; i < answers.size(); ++i) {
    if (!answers[i]) continue;  // Its host lacks a folder.
    const bool is_here =
        field<uint64_t>(answers[i].reply, "folders") == volume::identify_folders(data);
    const std::string why = is_here ? view::describe_unmovable_file_system(data, true)
                                    : text(answers[i].reply, "unmovable");
    if (why.empty()) continue;
    throw Error(
        "cannot form group \"{}\": on the host of \"{}\", {}. Put the files on a local disk that "
        "is mounted for writing, or unmount that part. If no backup reads that file system "
        "directly, add --accept-stale-files",
        group.name, group.replicas.at(i).name, why);
  }
}

}  // namespace understudy::cli
