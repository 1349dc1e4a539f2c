#include "cli/coverage.h"

#include <sys/stat.h>

#include "base/aliases.h"
#include "base/codec.h"
#include "base/paths.h"
#include "base/set_aside.h"
#include "gateway/routes.h"
#include "view/aside.h"
#include "view/covers.h"

namespace understudy::cli {
namespace {

constexpr const char* kRecordEnding = ".covered";

// One that is running old entries again may know only an earlier list.
bool knows_folders(const Answer& answer) {
  return field<bool>(answer.reply, "in_step") && field<Json>(answer.reply, "data").is_array();
}

bool is_formed(const Answer& answer) {
  return field<bool>(answer.reply, "formed");
}

bool is_empty(const Answer& answer) {
  return answer && !is_formed(answer);
}

bool has_been_covered(const Path& folder) try {
  return has_files_aside(beneath_covers(folder).location);
} catch (const SystemError&) {
  return false;
}

std::set<Path> read_record(const Path& file) try {
  struct stat status {};
  if (lstat(file.c_str(), &status) != 0 || status.st_uid != 0) return {};
  const auto folders = decode<std::vector<std::string>>(read_file(file));
  return {folders.begin(), folders.end()};
} catch (const Error&) {
  return {};  // It is written again.
}

void write_record(const Path& file, const std::set<Path>& folders) {
  if (folders == read_record(file)) return;
  if (!folders.empty())
    return replace_file(file, encode(std::vector<std::string>(folders.begin(), folders.end())));
  must(unlink(file.c_str()), "cannot remove {}", file.string());
  sync_directory(file.parent_path());
}

}  // namespace

std::vector<Answer> ask_for_folders(const Cluster& cluster, const config::Member& member) {
  const Json request = {{"op", "files"}};
  std::vector<Answer> answers =
      cluster.ask_all({{&member.node(), member.group.name, request}}, Cluster::kAnswerTimeout);
  if (!knows_folders(answers.front())) answers = cluster.ask_replicas({&member.group}, request);
  return answers;
}

std::set<Path> folders_to_cover(const std::vector<Answer>& answers, const config::Member& member,
                                const Path& state, const std::set<Path>& on_record,
                                const std::set<Path>& covered, bool was_uncovered) {
  // A folder may have left the file, for a restart that is yet to come.
  std::set<Path> known = on_record;
  known.insert(member.group.server.data.begin(), member.group.server.data.end());
  const auto answer = std::ranges::find_if(answers, knows_folders);
  if (answer == answers.end()) {
    // Also if every replica is empty: the host's own files are from before `init`.
    if (!covered.empty()) return covered;
    // The record may have gone with the state folder's disk.
    const bool was_formed = has_files(state) || std::ranges::any_of(answers, is_formed) ||
                            !on_record.empty() ||
                            (!was_uncovered && std::ranges::any_of(known, has_been_covered));
    return was_formed ? known : covered;
  }
  // Root mounts nowhere on a replica's word alone.
  std::set<Path> folders;
  for (const Path folder : field<std::vector<std::string>>(answer->reply, "data")) {
    for (const std::set<Path>* each : {&covered, &std::as_const(known)}) {
      const auto own = std::ranges::find(*each, tidy(folder), tidy);
      if (own == each->end()) continue;
      folders.insert(*own);
      break;
    }
  }
  return folders;
}

CoverRecord::CoverRecord(const Path& config, const std::string& replica, const Path& state)
    : file_(tidy(state.empty() ? Path(kPackagedStates) / replica : absolute(state)) +=
            kRecordEnding),
      second_(absolute(config).replace_filename(replica + kRecordEnding)) {}

std::vector<CoverRecord> CoverRecord::all(const Path& config) {
  std::vector<CoverRecord> records;
  for (const Path& folder : {Path(kPackagedStates), absolute(config).parent_path()}) {
    std::error_code no_folder;
    for (const Path& file : std::filesystem::directory_iterator(folder, no_folder)) {
      if (file.extension() == kRecordEnding) records.emplace_back(config, file.stem());
    }
  }
  return records;
}

std::string CoverRecord::remember(const std::set<Path>& folders) const {
  std::string problem;
  try {
    write_record(second_, folders);
  } catch (const Error& error) {
    problem = fmt::format("{}, so a boot may not find which folders to cover", error.what());
  }
  write_record(file_, folders);
  return problem;
}

std::set<Path> CoverRecord::recall() const {
  std::set<Path> folders = read_record(file_);
  folders.merge(read_record(second_));
  return folders;
}

bool has_files(const Path& state) {
  return exists(state / "volume/manifest");
}

bool is_settled(const config::Member& member, const Path& state, const std::set<Path>& covered) {
  const std::vector<std::string>& configured = member.group.server.data;
  return has_files(state) && covered == std::set<Path>(configured.begin(), configured.end());
}

bool lead_to_same_files(const Disks& disks, const Path& one, const Path& other) {
  const Path one_place = place_of(one);
  const Path other_place = place_of(other);
  const auto lies_in = [&](const Path& inner, const Path& outer) {
    return std::ranges::any_of(disks.names_of(inner),
                               [&](const Alias& alias) { return is_within(alias.name, outer); });
  };
  return lies_in(other_place, one_place) || lies_in(one_place, other_place);
}

Groups rivals_for(const config::Config& config, const config::Member& member, const Path& folder) {
  const auto is_beside = [&](const config::Node& node) {
    const Ipv4 own = member.node().address.address;
    if (node.address == Endpoint()) return false;  // It is placed, and has not been found here.
    return node.address.address == own ||
           (gateway::is_local(own) && gateway::is_local(node.address.address));
  };
  const Disks disks;
  const auto overlaps = [&](const Path& other) { return lead_to_same_files(disks, folder, other); };
  Groups rivals;
  for (const config::Group& group : config.groups) {
    if (group.name != member.group.name && std::ranges::any_of(group.server.data, overlaps) &&
        std::ranges::any_of(group.replicas, is_beside)) {
      rivals.push_back(&group);
    }
  }
  return rivals;
}

std::optional<bool> Rivals::are_formed(const Cluster& cluster, const Groups& groups) {
  Groups asked = groups;
  std::erase_if(asked, [&](const config::Group* group) { return formed_.contains(group->name); });
  if (asked.empty()) return true;
  const std::vector<Answer> answers = cluster.ask_replicas(asked, {{"op", "files"}});
  std::optional<bool> verdict = true;
  for (size_t i = 0; i < asked.size(); ++i) {
    const auto own = std::span(answers).subspan(i * kReplicas, kReplicas);
    if (std::ranges::any_of(own, is_formed)) {
      formed_.insert(asked[i]->name);
    } else if (std::ranges::all_of(own, is_empty)) {
      verdict = false;
    } else if (verdict == true) {
      verdict.reset();
    }
  }
  return verdict;
}

std::string describe_rivalry(const config::Config& config, const config::Member& member,
                             const Path& folder) {
  const Groups rivals = rivals_for(config, member, folder);
  if (rivals.empty()) return "";
  return fmt::format(
      "groups \"{}\" and \"{}\" both have files at {} on this host, so it shows neither: back "
      "each up through `understudy mount --group`",
      member.group.name, rivals.front()->name, folder.string());
}

std::string why_not_shown(const config::Config& config, const config::Member& member,
                          const Path& folder) {
  if (std::string rivalry = describe_rivalry(config, member, folder); !rivalry.empty()) {
    return rivalry;
  }
  const std::string service = "understudy-cover@" + member.node().name;
  for (const Cover& cover : list_covers()) {
    if (cover.folder != folder || !cover.has_original) continue;
    const auto is_its_owner = [&](const config::Node& node) { return node.name == cover.replica; };
    if (std::ranges::none_of(member.group.replicas, is_its_owner)) {
      return fmt::format(
          "{} is covered for replica \"{}\", of another group: back this one up through "
          "`understudy mount --group`",
          folder.string(), cover.replica);
    }
    if (view::is_served(cover)) return view::describe_unmovable(cover.point);
    return fmt::format("{} is covered, but shows nothing: start {}", folder.string(), service);
  }
  return fmt::format(
      "{} is not covered, so once the group is formed, backups and edits here reach only a stale "
      "copy: start {}, or see its log",
      folder.string(), service);
}

}  // namespace understudy::cli
