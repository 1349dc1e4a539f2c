// understudy init
#include <algorithm>
#include <list>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/init.h"
#include "cli/init_progress.h"
#include "cli/init_stale.h"
#include "cli/init_trusted.h"
#include "cli/machines.h"
#include "cli/progress.h"
#include "cli/survey.h"
#include "cli/table.h"
#include "volume/image.h"

namespace understudy::cli {
namespace {

constexpr Duration kLongestImport = 24h * 7;
constexpr Duration kProbation = 1200ms;
constexpr Duration kProbationAfterExit = 5s;
// A server that has been started this often without lasting is not going to.
constexpr uint64_t kHopelessStarts = 4;

// Asks again only of the groups that `obstacle` has not yet cleared. A copy that advances takes
// nothing from `limit`.
void wait_for_groups(
    const Cluster& cluster, Groups waiting, Duration limit,
    const std::function<std::string(const config::Group&, const Json&)>& obstacle) {
  std::map<std::string, uint64_t> most_fetched;
  Instant progress = Clock::now();
  const auto notice_progress = [&](const Json& seen) {
    for (const Json& replica : seen["replicas"]) {
      const auto fetched = field<uint64_t>(field<Json>(replica, "transfer"), "fetched");
      uint64_t& most = most_fetched[text(replica, "name")];
      if (fetched > most) progress = Clock::now();
      most = std::max(most, fetched);
    }
  };
  wait_until_clear(
      [&] {
        const std::vector<Answer> answers = cluster.ask_replicas(waiting, {{"op", "status"}});
        std::string first;
        auto next = answers.begin();
        for (const config::Group* group : std::exchange(waiting, {})) {
          const Json seen = judge_group(*group, {next, kReplicas});
          notice_progress(seen);
          const std::string found = obstacle(*group, seen);
          next += kReplicas;
          if (!found.empty()) waiting.push_back(group);
          if (first.empty()) first = found;
        }
        if (first.empty() || Clock::now() - progress <= limit) return first;
        throw Error("gave up waiting: {}", first);
      },
      kLongestImport);
}

std::string complaint(const Json& replica) {
  return fmt::format("replica \"{}\" at {}: {}", text(replica, "name"), text(replica, "address"),
                     text(replica, "why"));
}

// Only all three can show that a group is new, but one is enough to show that it is not.
// A group is formed on its first replica's runtime, which an earlier release may be unable to run.
void refuse_earlier_releases(const Json& replicas) {
  const std::string first = text(replicas.front(), "version");
  for (const Json& replica : replicas) {
    if (strverscmp(text(replica, "version").c_str(), first.c_str()) >= 0) continue;
    throw Error("\"{}\" runs an earlier release than \"{}\": restart it with {} before `init`",
                text(replica, "name"), text(replicas.front(), "name"), first);
  }
}

Groups find_empty_groups(const Cluster& cluster, const Groups& groups, Duration limit) {
  Groups empty;
  wait_for_groups(cluster, groups, limit, [&](const config::Group& group, const Json& seen) {
    if (have_no_files(seen["replicas"])) throw Error("{}: {}", group.name, kNoFiles);
    const auto is_formed = [](const Json& replica) { return field<bool>(replica, "formed"); };
    if (std::ranges::any_of(seen["replicas"], is_formed)) return std::string();
    std::string obstacle;
    for (const Json& replica : seen["replicas"]) {
      if (field<bool>(replica, "refused")) throw Error("{}", complaint(replica));
      if (field<bool>(replica, "files_without_log")) {
        throw Error("{}. Empty its state folder before `init`", complaint(replica));
      }
      if (!field<bool>(replica, "reachable")) obstacle = complaint(replica);
    }
    if (!obstacle.empty()) return obstacle;
    refuse_earlier_releases(seen["replicas"]);
    empty.push_back(&group);
    return obstacle;
  });
  return empty;
}

uint64_t room_for_files(const Cluster& cluster, const config::Group& group) {
  uint64_t room = group.server.volume_limit;
  for (const Answer& answer : cluster.ask_replicas({&group}, {{"op", "status"}})) {
    room = std::min(room, field<uint64_t>(answer.reply, "volume_room", room));
  }
  return room;
}

// What the server will not find, though the operator may think that the image has brought it back.
void account_for_image(const Json& reply, const std::string& image) {
  if (field<bool>(reply, "has_losses")) {
    report_warning("the image is not whole: its {} says what it lacks", volume::kLossesFile);
  }
  if (field<bool>(reply, "has_ended_handles"))
    fmt::print("NFS clients keep their mounts, but their programs must open their files again.\n");
  for (const std::string& folder : field<std::vector<std::string>>(reply, "rescued")) {
    report_warning(
        "{0} has rescued files whose names were lost. The group keeps them, and exports have them; "
        "the server sees them only if {0} is added to `data`",
        folder);
  }
  const auto named = field<std::vector<std::string>>(reply, "first_left_out");
  if (named.empty()) return;
  const auto unnamed = field<uint64_t>(reply, "left_out") - named.size();
  report_warning(
      "the image also has {}{}, which `data` does not, and so the group does not either. Keep the "
      "image: `understudy export --state {}` writes out all of it",
      fmt::join(named, ", "), unnamed > 0 ? fmt::format(" and {} more", unnamed) : "", image);
}

// A tree of files does not say under which name it was used.
void tell_host_name(const config::Group& group, const std::string& name) {
  if (name.empty() || !group.server.keeps_host_name) return;
  fmt::print(
      "{}: the server keeps the host name \"{}\"; set `host_name` if its files come from another\n",
      group.name, printable(name));
}

void form(const Cluster& cluster, const Groups& groups, const InitOptions& options,
          const Placed& placed) {
  std::map<std::string, std::string> remarks;  // On a room that is less for a neighbour's sake.
  std::vector<Question> questions;
  std::list<ImportProgress> imports;
  for (const config::Group* group : groups) {
    Json request = {{"op", "form"}};
    if (!options.accept_full_volume) request["room"] = room_for_files(cluster, *group);
    if (const auto own = placed.find(group->name);
        own != placed.end() && own->second.leeway.bytes < field<uint64_t>(request, "room")) {
      request["room"] = own->second.leeway.bytes;
      remarks[group->name] =
          fmt::format(". More than {} of files would leave {} no room",
                      format_bytes(own->second.leeway.bytes), own->second.leeway.neighbour);
    }
    if (!options.accept_stale_files) require_movable_originals(cluster, *group);
    if (options.image.empty()) {
      if (!options.accept_stale_files) require_current_files(cluster, options.config, *group);
      request["accept_stale_files"] = options.accept_stale_files;
      request["accept_new_inode_numbers"] = options.accept_new_inode_numbers;
      if (!group->server.data.empty()) imports.emplace_back(cluster, *group, false);
      request["trusted"] = supply_trusted_xattrs(cluster, *group, options.accept_lost_attributes);
    } else {
      imports.emplace_back(cluster, *group, true);
      request["image"] = std::filesystem::absolute(options.image);
      request["keep_file_handles"] = options.keep_file_handles;
    }
    questions.push_back({&group->replicas.front(), group->name, std::move(request)});
  }
  for (const config::Group* group : groups) {
    if (group->server.data.empty()) continue;
    fmt::print("{}: importing {} from {}{}\n", group->name,
               printable(fmt::format("{}", fmt::join(group->server.data, ", "))),
               options.image.empty() ? "" : "the image on ",
               describe_host(cluster.config(), group->replicas[0]));
  }
  std::fflush(stdout);
  std::jthread teller = tell_progress([&] {
    std::vector<std::string> lines;
    std::ranges::transform(imports, std::back_inserter(lines), &ImportProgress::describe);
    std::erase(lines, "");
    return fmt::format("{}", fmt::join(lines, "\n"));
  });
  const std::vector<Answer> answers = cluster.ask_all(questions, kLongestImport);
  teller = {};
  for (size_t i = 0; i < groups.size(); ++i) {
    if (!answers[i]) {
      throw Error("cannot form group \"{}\" on replica \"{}\": {}{}", groups[i]->name,
                  groups[i]->replicas[0].name, answers[i].failure, remarks[groups[i]->name]);
    }
    fmt::print("{}: formed with {} files, {}\n", groups[i]->name,
               field<uint64_t>(answers[i].reply, "files"),
               format_bytes(field<uint64_t>(answers[i].reply, "bytes")));
    if (const auto flagged = field<uint64_t>(answers[i].reply, "flagged")) {
      report_warning(
          "{} files, such as {}, are immutable or append-only, which the group's copies are not",
          flagged, text(answers[i].reply, "first_flagged"));
    }
    account_for_image(answers[i].reply, options.image);
    tell_host_name(*groups[i], text(answers[i].reply, "host_name"));
  }
  std::fflush(stdout);
}

void require_hope(const config::Group& group, const Json& replica) {
  const auto server = field<Json>(replica, "server");
  if (field<uint64_t>(server, "starts") < kHopelessStarts) return;
  throw Error(
      "group \"{}\" is formed, but its server {} and keeps doing so: see its output in "
      "the log of replica \"{}\", correct the configuration, and run `understudy restart`",
      group.name, text(server, "last_exit"), text(replica, "name"));
}

std::string why_not_ready(const config::Group& group, const Json& seen) {
  std::string obstacle = seen["primary"].is_null() ? group.name + " has no primary" : "";
  for (const Json& replica : seen["replicas"]) {
    if (field<bool>(replica, "ready")) continue;
    require_hope(group, replica);
    obstacle = complaint(replica);
    if (const auto transfer = field<Json>(replica, "transfer"); transfer.is_object()) {
      return fmt::format("{} ({} of {})", obstacle,
                         format_bytes(field<uint64_t>(transfer, "fetched")),
                         format_bytes(field<uint64_t>(transfer, "whole")));
    }
  }
  return obstacle;
}

// Many servers listen first, and only then find that they cannot work.
class Probation {
 public:
  void observe(const config::Group& group, const Json& seen) {
    for (const Json& replica : seen["replicas"]) {
      if (replica["name"] != seen["primary"] || !field<bool>(replica, "ready")) continue;
      const auto starts = field<uint64_t>(field<Json>(replica, "server"), "starts");
      if (starts == starts_) continue;
      if (starts_) require_hope(group, replica);
      starts_ = starts;
      over_at_ = Clock::now() + (starts > 1 ? kProbationAfterExit : kProbation);
    }
  }
  Instant over_at() const { return over_at_; }

 private:
  std::optional<uint64_t> starts_;
  Instant over_at_;
};

void await_lasting_servers(const Cluster& cluster, const Groups& groups, Duration limit) {
  std::map<std::string, Probation> probations;
  for (Instant over_at;; std::this_thread::sleep_until(over_at)) {
    const Instant asked_at = Clock::now();
    wait_for_groups(cluster, groups, limit, [&](const config::Group& group, const Json& seen) {
      Probation& probation = probations[group.name];
      probation.observe(group, seen);
      over_at = std::max(over_at, probation.over_at());
      return why_not_ready(group, seen);
    });
    if (over_at <= asked_at) return;
  }
}

Groups named_groups(const Cluster& cluster, const InitOptions& options) {
  const bool may_be_several = options.image.empty() && !cluster.config().groups.empty();
  return may_be_several ? cluster.groups(options.group) : Groups{&cluster.one_group(options.group)};
}

void form_empty_groups(const Cluster& cluster, const InitOptions& options, const Placed& placed) {
  const Duration limit = seconds(options.timeout_s);
  Groups others = named_groups(cluster, options);
  Groups promoted;
  std::erase_if(others, [&](const config::Group* group) {
    const bool is_promoted = placed.contains(group->name) && placed.at(group->name).is_promoted;
    if (is_promoted) promoted.push_back(group);
    return is_promoted;
  });
  Groups groups = find_empty_groups(cluster, others, limit);
  if (groups.empty() && promoted.empty()) {
    throw Error("{} already formed, and nothing was changed: an empty replica joins by itself",
                options.group.empty() ? "every group is" : "the group is");
  }
  // Only placing heeds --from, and gives the new files an id of their own.
  for (const config::Group* group : groups) {
    if (group->is_placed && !placed.contains(group->name)) {
      throw Error(
          "the replicas of \"{}\" are being formed, or have only just been emptied: run this again",
          group->name);
    }
  }
  form(cluster, groups, options, placed);
  groups.insert(groups.end(), promoted.begin(), promoted.end());
  await_lasting_servers(cluster, groups, limit);
  for (const config::Group* group : groups) {
    fmt::print("{}: ready at {}\n", group->name,
               fmt::join(group->virtual_address.texts(), " and "));
  }
  std::set<std::string> folders;
  for (const config::Group* group : groups)
    folders.insert(group->server.data.begin(), group->server.data.end());
  if (folders.empty()) return;
  fmt::print(
      "\nThe server's files now live in the replicas' state folders. The host's copy of the\n"
      "data folders is never updated again. The packaged services cover it with a read-only view\n"
      "of the current files; without them, take backups with `understudy mount` or `export`.\n"
      "\nA backup with --one-file-system, or of a disk's snapshot, now LACKS these files.\n"
      "Each backup job must list these folders by name:\n");
  for (const std::string& folder : folders) fmt::print("  {}\n", printable(folder));
}

}  // namespace

void init(const InitOptions& options) {
  const Cluster cluster(options.config);
  cluster.config().require_ports();
  place_and_form(
      cluster, named_groups(cluster, options), options,
      [&](const Cluster& now, const Placed& placed) { form_empty_groups(now, options, placed); });
}

void add_init_options(CLI::App& command, InitOptions* options) {
  add_config_option(command, options->config);
  command
      .add_option("--image", options->image,
                  "Take the files from this image, on the first replica's host")
      ->type_name("DIR");
  command
      .add_option("--from", options->from,
                  "The machine that has a placed group's files, or `any` if all have the same")
      ->type_name("MACHINE");
  command
      .add_flag("--keep-file-handles", options->keep_file_handles,
                "Let NFS clients keep their open files; only if the image has all their writes")
      ->needs("--image");
  command.add_flag("--accept-silent-machines", options->accept_silent_machines,
                   "Place a group even if a machine that does not answer might have it already");
  command.add_flag("--accept-lost-attributes", options->accept_lost_attributes,
                   "Go on even if nobody can read the files' trusted.* attributes");
  command.add_flag("--accept-stale-files", options->accept_stale_files,
                   "Go on even if the host's files are stale, or will stay where a backup takes "
                   "them for current");
  command.add_flag("--accept-new-inode-numbers", options->accept_new_inode_numbers,
                   "Go on even if the server keeps records of its files by their inode numbers");
  command.add_flag("--accept-full-volume", options->accept_full_volume,
                   "Go on even if the files leave the server no room");
  add_timeout_option(command, options->timeout_s,
                     "How long to wait for replicas that make no progress");
}

void add_init_command(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = *app.add_subcommand("init", "Form each group whose three replicas are empty");
  add_group_option(command, options->group, "Only this group");
  add_init_options(command, options.get());
  command.callback([options] { init(*options); });
}

}  // namespace understudy::cli
