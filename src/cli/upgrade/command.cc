// understudy upgrade. journal/upgrade.md has the argument for its safety.
#include <sys/resource.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/process.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/restart.h"
#include "cli/state_owner.h"
#include "cli/survey.h"
#include "cli/upgrade/meeting.h"
#include "cli/upgrade/old_folder.h"
#include "cli/upgrade/wind_down.h"
#include "replica/group/messages.h"
#include "replica/process/state_folder.h"
#include "replica/process/state_version.h"
#include "volume/manifest.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

// Long enough for the other two to see what this one has seen, before it stops showing it.
constexpr Duration kLinger = 1s;
constexpr Duration kReminder = 3s;
constexpr Duration kWaitForConfirmation = 10s;
constexpr rlim_t kServiceFiles = 1 << 20;

struct Options {
  std::string config;
  std::string name;
  std::string state;
  std::string old_programs;
  std::string signal;
  Consent consent;
  double timeout_s = 3600;
};

// The packaged service has none of a shell's limits, and the server must replay and save as it
// would there. Whoever may not lift one keeps it.
void lift_limits() {
  for (const auto resource :
       {RLIMIT_NOFILE, RLIMIT_NPROC, RLIMIT_AS, RLIMIT_DATA, RLIMIT_FSIZE, RLIMIT_CPU}) {
    rlimit limit{};
    getrlimit(resource, &limit);
    const rlim_t wanted =
        std::max(limit.rlim_max, resource == RLIMIT_NOFILE ? kServiceFiles : RLIM_INFINITY);
    for (const rlim_t most : {limit.rlim_max, wanted}) {
      limit = {most, most};
      setrlimit(resource, &limit);
    }
  }
}

// What two propose, or else the first's.
GroupId choose(const std::array<Progress, kReplicas>& progress) {
  return progress[1].group == progress[2].group ? progress[1].group : progress[0].group;
}

bool answers(const Json& replica) {
  return field<bool>(replica, "reachable");
}

class Upgrade {
 public:
  Upgrade(const Options& options, const Cluster& cluster, Path state)
      : options_(options),
        cluster_(cluster),
        member_(cluster.config().replica(options.name)),
        signal_(options.signal.empty() ? member_.group.server.stop_signal
                                       : parse_signal(options.signal)),
        state_(std::move(state)),
        program_(find_old_program(options.old_programs, state_)),
        was_empty_(replica::who_wrote(state_) == replica::WrittenBy::kNobody),
        found_(fs::directory_iterator(state_), {}),
        folder_(state_),
        old_(program_, cluster.config(), member_, state_, OldFolder::work_folder(state_), signal_,
             seconds(options.timeout_s)) {}

  void run() {
    std::optional<Announcer> announcer;
    while (!folder_.new_group()) {
      announcer.reset();
      if (!folder_.proposal()) prepare();
      announcer.emplace(cluster_, member_, Progress{*folder_.proposal()});
      if (const std::optional<GroupId> group = agree()) {
        switch_to(*group);
      } else {
        folder_.hand_to_old_replica();
      }
    }
    if (!announcer) announcer.emplace(cluster_, member_, Progress{});
    announcer->announce({*folder_.new_group(), true});
    if (see_peers_through()) fs::remove_all(OldFolder::work_folder(state_));
    fmt::print("{}: upgraded; start its replica\n", options_.name);
  }

 private:
  const std::string& name_of(Slot slot) const { return member_.group.replicas.at(slot).name; }

  void prepare() {
    folder_.hand_to_old_replica();
    old_.start_replica(options_.consent.kill || options_.consent.force);
    WindDown wind_down(old_, member_, options_.consent, signal_,
                       OldFolder::work_folder(state_) / "signalled");
    Json own;
    std::string refusal;
    const auto step = [&](const Json& replicas) {
      try {
        return wind_down.step(replicas);
      } catch (const Error& error) {
        refusal = error.what();
        throw;
      }
    };
    try {
      wait_until_clear(
          [&] {
            const Json replicas = old_.survey();
            own = replicas.at(member_.slot);
            const std::string obstacle = step(replicas);
            return obstacle.empty() || peer_has_seen_it_through(replicas) ? "" : obstacle;
          },
          seconds(options_.timeout_s));
    } catch (const Error& error) {
      old_.outlast_primary([&](const Json& primary) { wind_down.take_stop_back(primary); });
      old_.stop_replica();
      if (!refusal.empty()) tell_peers(refusal);
      throw Error("{}. This folder is still {}", error.what(),
                  empty_again() ? "empty" : "the old release's");
    }
    old_.stop_replica();
    wind_down.report_end_of_server(own);
    folder_.prepare(group_id_of(own));
  }

  // One that has not seen the reason would wait for this machine. Its old replica runs until then.
  void tell_peers(const std::string& refusal) {
    const Announcer announcer(cluster_, member_, {.refusal = refusal});
    for (const Instant limit = Clock::now() + kWaitForConfirmation;
         Clock::now() < limit && std::ranges::any_of(old_.survey(), answers);) {
      std::this_thread::sleep_for(50ms);
    }
  }

  // Otherwise the old replica's stamp would keep this release's out of a folder that holds nothing.
  bool empty_again() const {
    if (!was_empty_ || exists(state_ / "volume/manifest")) return false;
    for (const Path& made : std::set<Path>(fs::directory_iterator(state_), {})) {
      if (!found_.contains(made)) fs::remove_all(made);
    }
    return true;
  }

  // A peer stops its old replica once it has seen all three last checkpoints. That is no news from
  // an earlier attempt, since this replica would not count without having heard from it.
  bool peer_has_seen_it_through(const Json& replicas) const {
    if (std::ranges::all_of(replicas, answers)) return false;
    const Json& own = replicas.at(member_.slot);
    const auto progress = ask_progress(cluster_, member_.group, group_id_of(own));
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      if (const std::string& refusal = progress.at(slot).refusal; !refusal.empty()) {
        throw Error("the upgrade of {} has stopped, and says: {}", name_of(slot), refusal);
      }
      if (!progress.at(slot).upgraded) continue;
      if (was_empty_ && std::ranges::count_if(replicas, answers) == answers(own)) {
        throw Error(
            "{} is upgraded already, and an empty folder needs no upgrade: start the replicas",
            name_of(slot));
      }
      throw Error(
          "{0} is upgraded, but this folder is empty, or a copy from before that, or has been run "
          "since. Two ways go on, and each drops what was written only on the other side. If the "
          "old release has served since, keep its writes: stop the replica of {0}, put an empty "
          "folder in the place of its state folder, and run `understudy upgrade` on all three. If "
          "this release has served since, keep those: put an empty folder in the place of this "
          "one, and start its replica. Either way, move the folder aside and do not delete it",
          name_of(slot));
    }
    return has_come_to_rest(own) &&
           std::ranges::any_of(progress, [](const Progress& peer) { return peer.group != 0; });
  }

  // Nothing if a peer has had to begin again, which it cannot do without this old replica.
  std::optional<GroupId> agree() {
    std::optional<GroupId> group;
    wait_until_clear(
        [&]() -> std::string {
          const auto progress = ask_progress(cluster_, member_.group, folder_.old_group());
          const auto upgraded = std::ranges::find(progress, true, &Progress::upgraded);
          const auto missing = std::ranges::find(progress, 0, &Progress::group);
          if (upgraded != progress.end() || missing == progress.end()) {
            group = upgraded != progress.end() ? upgraded->group : choose(progress);
            return "";
          }
          for (const Json& replica : old_.survey()) {
            if (field<bool>(replica, "reachable") && !field<bool>(replica, "counts")) return "";
          }
          return fmt::format("{} has not got this far; `understudy upgrade` must be running there",
                             name_of(missing - progress.begin()));
        },
        seconds(options_.timeout_s));
    return group;
  }

  void switch_to(GroupId group) {
    if (group != folder_.proposal()) {
      report_warning("the files here differ from a peer's, and the replica will copy those");
    }
    folder_.switch_to(group);
  }

  // A peer that is only prepared needs to hear from one that is upgraded, or from its replica.
  bool see_peers_through() const {
    std::array<bool, kReplicas> confirmed{};
    for (const Instant limit = Clock::now() + kWaitForConfirmation;
         !std::ranges::all_of(confirmed, std::identity()) && Clock::now() < limit;) {
      const auto progress = ask_progress(cluster_, member_.group, folder_.old_group());
      for (Slot slot = 0; slot < kReplicas; ++slot)
        confirmed.at(slot) |= progress.at(slot).upgraded;
      std::this_thread::sleep_for(50ms);
    }
    std::this_thread::sleep_for(kLinger);
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      if (confirmed.at(slot)) continue;
      report_warning(
          "{} has not said that it is upgraded. If it is not, start the replica here, and run "
          "`understudy upgrade` there again",
          name_of(slot));
    }
    return std::ranges::all_of(confirmed, std::identity());
  }

  const Options& options_;
  const Cluster& cluster_;
  config::Member member_;
  int signal_;
  Path state_;
  OldProgram program_;
  bool was_empty_;
  std::set<Path> found_;  // In the state folder, before this run.
  OldFolder folder_;
  OldGroup old_;
};

void upgrade(const Options& options) {
  const Cluster cluster(options.config);
  const Path state = fs::weakly_canonical(fs::absolute(options.state));
  lift_limits();
  become_owner_of(state);
  if (!OldFolder::is_finished(state)) return Upgrade(options, cluster, state).run();
  if (!exists(state / "volume")) {
    throw Error("{} is this release's, but holds no files: empty it, if it is to take part",
                state.string());
  }
  const config::Member member = cluster.config().replica(options.name);
  // A peer whose folder has been replaced since would wait for this one. A replica tells it itself.
  const std::optional<volume::Manifest> manifest = volume::load_manifest(state / "volume");
  if (const Fd lock = replica::StateFolder::try_lock(state); lock && manifest) {
    const auto note = replica::decode_note<replica::CheckpointNote>(manifest->checkpoint.note);
    const Announcer announcer(cluster, member, {note.group, true});
    std::this_thread::sleep_for(kReminder);
  }
  fmt::print("{}: already upgraded\n", member.node().name);
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "upgrade", "Convert a stopped replica's state folder from release 0.2, 0.3 or 0.4, in place");
  command.footer(
      "Run it for all three replicas of the group at the same time. It stops the server, whose "
      "connections end. If it is interrupted, run it again.");
  add_config_option(command, options->config);
  command.add_option("--name", options->name, "Which replica this is")
      ->type_name("NAME")
      ->required();
  command.add_option("--state", options->state, "Its state folder")->type_name("DIR")->required();
  command
      .add_option(
          "--old-programs", options->old_programs,
          "The folder with the old release's programs; default: where the package kept them")
      ->type_name("DIR");
  command.add_option("--signal", options->signal, "What stops the server; default: `stop_signal`")
      ->type_name("NAME");
  command.add_flag("--signal-again", options->consent.signal_again,
                   "Send it even if an earlier run has; a server may then give up its save");
  command.add_flag("--kill", options->consent.kill,
                   "Kill what the signal does not reach, or has not ended after `stop_timeout`; "
                   "go on if the server fails as it stops");
  command.add_flag("--trust", options->consent.trust,
                   "Go on from one folder, if the other two are lost; may lose data");
  CLI::Option* force = command.add_flag(
      "--force", options->consent.force,
      "Keep the primary's files, even though no other replica agrees with them; with "
      "--kill, also end a replay that spins");
  command
      .add_option(
          kAcceptLossOption, options->consent.may_lose_from,
          "If no replica of 0.4 can replay its log, drop acknowledged writes from this entry on")
      ->type_name("ENTRY")
      ->needs(force);
  add_timeout_option(command, options->timeout_s, "How long to wait for the other two");
  command.callback([options] { upgrade(*options); });
}

}  // namespace understudy::cli
