// understudy namespace move: gives one folder to another group. src/shares/README.md has the steps,
// and says why none of them can lose a write.
#include "base/paths.h"
#include "base/report.h"
#include "cli/group_reader.h"
#include "cli/job_caller.h"
#include "cli/namespace.h"
#include "cli/namespace_checks.h"
#include "cli/progress.h"
#include "shares/copy.h"
#include "shares/crossing_links.h"
#include "volume/closed_folders.h"

namespace understudy::cli {
namespace {

using Kind = shares::Item::Kind;
using volume::Inode;

// The folder is closed for about as long as the last pass before took. So passes go on while they
// take longer than this, and still become shorter.
constexpr Duration kShortPass = 1s;
// A checkpoint of a large server, or a group's return from an outage, can take minutes.
constexpr Duration kCheckpointTimeout = 10min;
constexpr int kReadAttempts = 4;
constexpr int kCountAttempts = 3;
// The target is asked how it fares after so much. The round trip then costs little.
constexpr uint64_t kWorkBetweenQuestions = 32 * kMiB;

double seconds_since(Instant start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

void tell_of_saves(uint64_t cut, const Agent& source) {
  if (cut == 0) return;
  report_warning("{} file(s) were being saved. {} keeps their old versions in .snapshots/rescued",
                 cut, source.group());
}

// Takes the folder from its holder as far as the target's having it.
class Transfer {
 public:
  Transfer(const Cluster& cluster, const shares::Description& description, std::string folder,
           Agent& source, Agent& target)
      : cluster_(cluster),
        protocol_(description.protocol),
        folder_(std::move(folder)),
        source_(source),
        target_(target),
        inode_(source.find(folder_)->inode),
        arrival_(Path(target.member().state) / shares::kWorkFolder / shares::kArrivals / folder_),
        checks_(cluster, description, source, target),
        reader_(cluster.config().file, source.group()),
        copy_(arrival_, std::bind_front(&Transfer::send, this)) {}

  // Returns when the folder was closed. It is still closed in the source, and open in the target.
  Instant run() {
    try {
      checks_.require_same_guards();
      const auto top = target_.ask<uint64_t>(shares::StartArrival{folder_});
      count_folder();
      await_locks();
      for (int attempt = 1; !copy_and_close(top); ++attempt) {
        if (attempt == kCountAttempts)
          throw Error("its files keep changing folders: try again later");
      }
      // First, or a file with several names would count for the copy's own name.
      target_.ask(shares::FinishArrival{folder_});
      copy_quotas();
    } catch (const Error& error) {
      give_up(error);
    }
    try {
      target_.ask(shares::Arrive{folder_});
    } catch (const AgentLost&) {
      throw;
    } catch (const Error& error) {
      give_up(error);  // The switch is that order's last call.
    }
    return closed_at_.value();
  }

 private:
  // The target has not taken the folder, and only this command could tell it to.
  [[noreturn]] void give_up(const Error& cause) {
    if (closed_at_) source_.ask(shares::Reopen{folder_});
    try {
      target_.ask(shares::Sweep{folder_});
    } catch (const Error&) {
      report_warning("{} keeps a part of the copy, until a move of that folder is run again",
                     target_.group());
    }
    throw Error(R"("{}" stays in {}: {})", folder_, source_.group(), cause.what());
  }

  void send(shares::Step step) {
    const auto* write = std::get_if<shares::Write>(&step);
    bytes_ += write ? write->bytes.size() : 0;
    work_ += volume::kBlockSize + (write ? write->bytes.size() : 0);
    target_.send(std::move(step));
    if (work_ >= kWorkBetweenQuestions) await_target();
  }

  void await_target() try {
    work_ = 0;
    if (!target_.ask<bool>(shares::HasRoom{}))
      throw Error("{} would be too full: raise its `volume_limit`", target_.group());
    checks_.require_same_people(copy_.owners());
  } catch (const Error& error) {
    throw shares::Unmovable("{}", error.what());
  }

  void await_locks() const {
    if (source_.ask<bool>(shares::AwaitLocks{folder_})) return;
    report_warning(
        "until `understudy restart --group {}`, a move cannot see NFS locks there. One that is "
        "held "
        "in the folder when it closes can be granted to a second client",
        source_.group());
  }

  // NFS clients follow links themselves, and so through referrals too.
  void require_no_crossing_link() {
    if (protocol_ != shares::Protocol::kSmb || has_checked_links_) return;
    if (const auto link = shares::find_crossing_link(*files_, inode_, source_.member().files,
                                                     target_.member().files)) {
      throw shares::Unmovable(
          "Samba could no longer follow the symbolic link {}. Remove it, or make it a relative one "
          "that neither enters nor leaves the folder",
          printable(*link));
    }
    has_checked_links_ = true;
  }

  void require_room() const {
    const auto& folders = files_->files().quotas().folders;
    if (folders.contains(inode_)) checks_.require_room_in_share(folders.at(inode_).quota.used);
  }

  // Closing goes by the quotas' counts, and this has them made, or made anew. It sets no limit.
  void count_folder() const {
    run_built_in(cluster_, cluster_.config().group(source_.group()),
                 {"quota", "folder", Path(source_.member().files) / folder_, "same", "same"});
  }

  // From a checkpoint that has every write that was confirmed before the call.
  shares::Copy::Pass pass() {
    for (int attempt = 1;; ++attempt) {
      try {
        files_ = reader_.latest({.timeout = kCheckpointTimeout}).fetched;
        if (!files_->has(inode_)) throw shares::Unmovable("it has been removed");
        require_no_crossing_link();
        if (!closed_at_) require_room();
        const shares::Copy::Pass done = copy_.pass(*files_, inode_);
        await_target();
        return done;
      } catch (const shares::Unmovable&) {
        throw;
      } catch (const AgentLost&) {
        throw;
      } catch (const Error& error) {
        if (attempt == kReadAttempts) throw;
        report_warning("{}; going on from another checkpoint", error.what());
      }
    }
  }

  void copy_while_open() {
    const std::jthread teller = tell_progress([this] { return "Sent " + format_bytes(bytes_); });
    int counts = 0;
    for (Duration before = Duration::max();;) {
      const Instant start = Clock::now();
      const shares::Copy::Pass done = pass();
      const Duration took = Clock::now() - start;
      fmt::print("{} files and folders; sent {} in {:.1f} s\n", done.files,
                 format_bytes(done.bytes), seconds_since(start));
      std::fflush(stdout);
      const bool has_settled = took < kShortPass || took > before - before / 4;
      before = took;
      const uint64_t miscounted = done.uncounted + done.strays;
      if (miscounted == 0 && has_settled) return;
      if (miscounted == 0) continue;
      std::this_thread::sleep_for(kShortPass);
      if (!files_->files().quotas().uncounted.empty()) continue;
      if (++counts > kCountAttempts)
        throw Error("{} of its files are damaged, or keep changing folders", miscounted);
      count_folder();
    }
  }

  // False if the folder is open again, because closing it had barred other files than its own.
  bool copy_and_close(uint64_t top) {
    copy_while_open();
    checks_.require_room_for_users(copy_.owners());
    const bool source_is_first = source_.group() < target_.group();
    const std::array both{source_is_first ? &source_ : &target_,
                          source_is_first ? &target_ : &source_};
    for (Agent* agent : both) agent->lock(kLayoutLock);
    for (Agent* agent : both) agent->survey();
    if (!source_.holds(folder_) || source_.find(folder_)->inode != inode_)
      throw Error("it has been renamed");
    checks_.require_same_guards();
    closed_at_.emplace();  // It may be closed even if that fails.
    tell_of_saves(source_.ask<uint64_t>(shares::Close{folder_, {target_.group(), top}}), source_);
    closed_at_ = Clock::now();
    const shares::Copy::Pass last = pass();
    const volume::ClosedFolders closed = volume::recorded_closed_folders(files_->files());
    if (last.uncounted + last.strays == 0 && closed.contains(inode_) &&
        closed.at(inode_) != volume::Closure::kDraining)
      return true;
    source_.ask(shares::Reopen{folder_});
    closed_at_.reset();
    for (Agent* agent : both) agent->ask(shares::Unlock{kLayoutLock});
    return false;
  }

  // Last, since a folder that is over its limit could not be copied under it.
  void copy_quotas() const {
    volume::FileSystem& files = files_->files();
    const Path top = files.path_of(inode_).value();
    for (const auto& [inode, folder] : files.quotas().folders) {
      const volume::Amount limit = folder.quota.limit;
      if (limit == volume::kUnlimited || !files.quotas().is_within(inode, inode_)) continue;
      const std::optional<std::string> path = files.path_of(inode);
      if (!path) continue;
      run_built_in(cluster_, cluster_.config().group(target_.group()),
                   {"quota", "folder",
                    tidy(arrival_ / shares::kArrivingTree / Path(*path).lexically_relative(top)),
                    std::to_string(limit.blocks), std::to_string(limit.files)});
    }
  }

  const Cluster& cluster_;
  const shares::Protocol protocol_;
  const std::string folder_;
  Agent& source_;
  Agent& target_;
  const Inode inode_;
  const Path arrival_;
  MoveChecks checks_;
  GroupReader reader_;
  shares::Copy copy_;
  std::shared_ptr<volume::FetchedFiles> files_;
  std::atomic<uint64_t> bytes_ = 0;
  uint64_t work_ = 0;
  bool has_checked_links_ = false;
  std::optional<Instant> closed_at_;
};

void leave(Agent& source, const std::string& folder, const Agent& target) try {
  tell_of_saves(source.ask<uint64_t>(shares::Leave{folder, target.host()}), source);
} catch (const AgentLost&) {
  throw;
} catch (const Error& error) {
  throw Error("{}. {} has the folder, but clients of {} wait in it until you run this again",
              error.what(), target.group(), source.group());
}

// Only the group that the folder was bound for can say whether it has taken it.
void settle_interrupted_move(const NamespaceOptions& options, Agents& agents, Agent& source) {
  const std::string& folder = options.folder;
  const shares::Departure departure = source.find(folder)->departure.value();
  const auto target = std::ranges::find(agents, departure.group, &Agent::group);
  const bool is_known = target != agents.end();
  const auto awaits = [&] {
    const auto arrival = target->shelf().arrivals.find(folder);
    return arrival != target->shelf().arrivals.end() && arrival->second == departure.arrival;
  };
  if (is_known && target->holds(folder) && target->find(folder)->inode == departure.arrival) {
    fmt::print("An earlier move had already given it to {}.\n", departure.group);
    leave(source, folder, *target);
  } else if ((is_known && awaits()) || options.accept_data_loss) {
    fmt::print("An earlier move had left it closed. It is open again.\n");
    source.ask(shares::Reopen{folder});
  } else {
    throw Error(
        R"("{}" is closed in {}, and users may have changed it in {}, which {}. To open it as it was, add --accept-data-loss)",
        folder, source.group(), departure.group,
        is_known ? "no longer has it under that name" : "the namespace's file lacks");
  }
  source.survey();
}

Agent& find_holder(Agents& agents, const std::string& folder) {
  std::vector<Agent*> holders;
  for (Agent& agent : agents) {
    if (agent.holds(folder)) holders.push_back(&agent);
  }
  if (holders.empty())
    throw Error(R"(no group has a folder "{}": `understudy namespace list` shows them all)",
                folder);
  if (holders.size() > 1) {
    throw Error(R"(both "{}" and "{}" have a folder "{}": rename one with `understudy exec`)",
                holders[0]->group(), holders[1]->group(), folder);
  }
  return *holders.front();
}

void check_ends(const Agent& source, const Agent& target, const std::string& folder) {
  if (!source.shelf().can_close) {
    throw Error(
        "the runtime of {0} cannot close a folder: `understudy restart --group {0}` moves it to "
        "the installed one",
        source.group());
  }
  // `apply` makes it last, so the group then has the settings and the accounts too.
  if (!target.find(folder) || target.find(folder)->kind != Kind::kLink)
    throw Error(R"({} has no link "{}" yet: run `understudy namespace apply` first)",
                target.group(), folder);
}

// So that no link, after the switch, needs room that a full share lacks.
void prepare_links(Agents& agents, const Agent& target) try {
  for (Agent& agent : agents) {
    if (&agent != &target) agent.ask(shares::MakeReferral{target.host()});
  }
} catch (const AgentLost&) {
  throw;
} catch (const Error& error) {
  throw Error("{}. Nothing has moved: raise that share's quota a little, and run this again",
              error.what());
}

}  // namespace

void move_folder(const NamespaceOptions& options) {
  const std::string& folder = options.folder;
  if (const std::string fault = shares::fault_in_name(folder); !fault.empty())
    throw Error(R"(the folder "{}" {})", folder, fault);
  const shares::Description description = load_description(options);
  description.member(options.group);
  const Cluster cluster(options.config);
  Agents agents;
  start_agents(agents, cluster, description);
  for (Agent& agent : agents) agent.lock(folder);
  for (Agent& agent : agents) agent.lock(kLayoutLock);
  for (Agent& agent : agents) agent.survey();
  for (Agent& agent : agents) {
    if (agent.holds(folder) && agent.find(folder)->departure)
      settle_interrupted_move(options, agents, agent);
  }
  for (Agent& agent : agents) agent.ask(shares::Unlock{kLayoutLock});

  Agent& source = find_holder(agents, folder);
  Agent& target = *std::ranges::find(agents, options.group, &Agent::group);
  try {
    if (&source != &target) {
      check_ends(source, target, folder);
      target.ask(shares::Sweep{folder});
      prepare_links(agents, target);
      const Instant closed_at = Transfer(cluster, description, folder, source, target).run();
      leave(source, folder, target);
      fmt::print("It was closed for {:.2f} s.\n", seconds_since(closed_at));
      for (Agent* agent : {&source, &target}) agent->ask(shares::Unlock{kLayoutLock});
    }
    for (Agent& agent : agents) {
      if (&agent == &target) continue;
      agent.lock(kLayoutLock);
      agent.survey();
      if (!agent.find(folder) || agent.find(folder)->host != target.host())
        agent.ask(shares::PutLink{folder, target.host()});
      agent.ask(shares::Unlock{kLayoutLock});
    }
    for (Agent& agent : agents) agent.ask(shares::Sweep{folder});
  } catch (const AgentLost& error) {
    throw Error("{}. Nothing is lost, but the folder may be closed until you run this again",
                error.what());
  }
  fmt::print("{} is in {}.\n", printable(folder), target.group());
}

}  // namespace understudy::cli
