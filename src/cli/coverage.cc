#include "cli/coverage.h"

#include <sys/stat.h>

#include "base/codec.h"
#include "base/paths.h"
#include "gateway/routes.h"
#include "view/covers.h"

namespace understudy::cli {
namespace {

// One that is running old entries again may know only an earlier list.
bool knows_folders(const Answer& answer) {
  return field<bool>(answer.reply, "in_step") && field<Json>(answer.reply, "data").is_array();
}

bool has_files(const Path& state) {
  return exists(state / "volume/manifest");
}

Path place_of(const Path& folder) try {
  return beneath_covers(folder).name;
} catch (const SystemError&) {
  return folder;  // A loop of links leads nowhere else.
}

}  // namespace

std::set<Path> folders_to_cover(const Cluster& cluster, const config::Member& member,
                                const Path& state, const std::set<Path>& covered) {
  const Json request = {{"op", "files"}};
  std::vector<Answer> answers =
      cluster.ask_all({{&member.node(), member.group.name, request}}, Cluster::kAnswerTimeout);
  if (!knows_folders(answers.front())) answers = cluster.ask_replicas({&member.group}, request);
  const std::vector<std::string>& configured = member.group.server.data;
  std::vector<std::string> folders;
  if (const auto answer = std::ranges::find_if(answers, knows_folders); answer != answers.end()) {
    // Root mounts nowhere on a replica's word alone.
    for (const std::string& folder : field<std::vector<std::string>>(answer->reply, "data")) {
      const auto is_it = [&](const Path& other) { return other == folder; };
      if (std::ranges::any_of(configured, is_it) || std::ranges::any_of(covered, is_it)) {
        folders.push_back(folder);
      }
    }
  } else {
    const auto is_formed = [](const Answer& each) { return field<bool>(each.reply, "formed"); };
    if (!has_files(state) && std::ranges::none_of(answers, is_formed)) return {};
    if (!covered.empty()) return covered;
    folders = configured;
  }
  return {folders.begin(), folders.end()};
}

CoverRecord::CoverRecord(const Path& state)
    : state_(state), file_(tidy(absolute(state)) += ".covered") {}

void CoverRecord::remember(const std::set<Path>& folders) {
  if (folders == written_ || !has_files(state_)) return;
  replace_file(file_, encode(std::vector<std::string>(folders.begin(), folders.end())));
  written_ = folders;
}

std::set<Path> CoverRecord::recall() const {
  struct stat status {};
  if (lstat(file_.c_str(), &status) != 0 || status.st_uid != 0 || !has_files(state_)) return {};
  const auto folders = decode<std::vector<std::string>>(read_file(file_));
  return {folders.begin(), folders.end()};
}

bool is_settled(const config::Member& member, const Path& state, const std::set<Path>& covered) {
  const std::vector<std::string>& configured = member.group.server.data;
  return has_files(state) && covered == std::set<Path>(configured.begin(), configured.end());
}

std::string describe_rivalry(const config::Config& config, const config::Member& member,
                             const Path& folder) {
  const auto is_beside = [&](const config::Node& node) {
    const Ipv4 own = member.node().address.address;
    return node.address.address == own ||
           (gateway::is_local(own) && gateway::is_local(node.address.address));
  };
  const auto overlaps = [&](const Path& other) {
    const Path one_place = place_of(folder);
    const Path other_place = place_of(other);
    return is_within(other_place, one_place) || is_within(one_place, other_place);
  };
  for (const config::Group& group : config.groups) {
    if (group.name == member.group.name || std::ranges::none_of(group.server.data, overlaps) ||
        std::ranges::none_of(group.replicas, is_beside)) {
      continue;
    }
    return fmt::format(
        "groups \"{}\" and \"{}\" both have files at {} on this host, so it shows neither: back "
        "each up through `understudy mount --group`",
        member.group.name, group.name, folder.string());
  }
  return "";
}

std::string why_not_shown(const config::Config& config, const config::Member& member,
                          const Path& folder) {
  if (std::string rivalry = describe_rivalry(config, member, folder); !rivalry.empty()) {
    return rivalry;
  }
  const std::string service = "understudy-cover@" + member.node().name;
  for (const Cover& cover : list_covers()) {
    if (cover.folder != folder || !cover.is_on_top || !cover.has_original) continue;
    const auto is_its_owner = [&](const config::Node& node) { return node.name == cover.replica; };
    if (std::ranges::none_of(member.group.replicas, is_its_owner)) {
      return fmt::format(
          "{} is covered for replica \"{}\", of another group: back this one up through "
          "`understudy mount --group`",
          folder.string(), cover.replica);
    }
    if (view::is_served(cover)) return "";
    return fmt::format("{} is covered, but shows nothing: start {}", folder.string(), service);
  }
  return fmt::format(
      "{} is not covered, so once the group is formed, backups and edits here reach only a stale "
      "copy: start {}, or see its log",
      folder.string(), service);
}

}  // namespace understudy::cli
