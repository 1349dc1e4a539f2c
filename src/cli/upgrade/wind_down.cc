#include "cli/upgrade/wind_down.h"

#include <sys/wait.h>

#include <regex>

#include "base/codec.h"
#include "base/error.h"
#include "base/process.h"
#include "base/report.h"
#include "cli/restart.h"
#include "cli/upgrade/meeting.h"
#include "cli/upgrade/old_processes.h"

namespace understudy::cli {
namespace {

// Anything that the old group can put right by itself, it begins on within this time.
constexpr Duration kHopeless = 5s;
// For the server to work off the input that it was given.
constexpr Duration kQuiet = 1s;
constexpr Duration kAskAgain = 3s;
// The `restart` of 0.2 kills after 10 s.
constexpr Duration kKillAgain = 15s;

Json server_of(const Json& replica) {
  return field<Json>(replica, "server");
}

bool is_alive(const Json& replica) {
  return field<bool>(server_of(replica), "alive");
}

uint64_t starts_of(const Json& replica) {
  return field<uint64_t>(server_of(replica), "starts");
}

Index checkpoint_of(const Json& replica) {
  return field<Index>(field<Json>(replica, "checkpoint"), "index");
}

std::string complaint(const Json& replica) {
  if (field<bool>(replica, "reachable")) {
    return fmt::format("{}: {}", text(replica, "name"), text(replica, "why"));
  }
  return fmt::format("{} does not take part: stop its replica, and run `understudy upgrade` there",
                     text(replica, "name"));
}

// The old release names this command whenever it cannot choose between copies of the server.
bool is_disputed(const Json& replica) {
  return text(replica, "why").find("restart --force") != std::string::npos;
}

// The first entry whose writes the old release says that a forced restart would lose.
std::optional<Index> first_entry_at_stake(const Json& replica) {
  const std::string why = text(replica, "why");
  std::smatch found;
  if (!std::regex_search(why, found, std::regex(fmt::format("{} (\\d+)", kAcceptLossOption)))) {
    return std::nullopt;
  }
  return std::stoull(found[1]);
}

// Their old replicas would never link up.
void require_one_release(const Json& replicas) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const auto version = [&](Slot step) {
      return text(replicas.at((slot + step) % kReplicas), "version");
    };
    if (version(0) == version(1) || version(0) == version(2)) continue;
    throw Error(
        "{0} runs release {1}, and {2} runs {3}: a folder is empty, or an earlier upgrade did not "
        "finish. Move the folder of {0} aside, put an empty one in its place, and name the "
        "programs of {3} there with --old-programs. That drops only what {0} has served alone",
        text(replicas.at(slot), "name"), version(0),
        text(replicas.at((slot + 1) % kReplicas), "name"), version(1));
  }
}

bool is_end_of_stand_in(std::string_view end) {
  return end == describe_exit(W_EXITCODE(127, 0));
}

// Shells and Java give a signal's number in their status.
bool is_death_by(int signal, std::string_view end) {
  return end == describe_exit(W_EXITCODE(0, signal)) ||
         end == describe_exit(W_EXITCODE(128 + signal, 0));
}

}  // namespace

bool has_come_to_rest(const Json& replica) {
  return field<bool>(replica, "counts") && field<Index>(replica, "executed") > 0 &&
         !is_alive(replica);
}

WindDown::WindDown(OldGroup& old, const config::Member& member, Consent consent, int signal,
                   Path record)
    : old_(old), member_(member), consent_(consent), signal_(signal), record_(std::move(record)) {}

// The end of a later start is that of the program that stands in for the server.
void WindDown::report_end_of_server(const Json& replica) const {
  const std::string end = text(server_of(replica), "last_exit");
  if (exists(record_) && !earlier_signal(replica)) {
    return report_info(
        "the old release no longer knows how the server ended: its output is in "
        "logs/output.log, in the state folder");
  }
  if (end.empty()) return;
  if (end == "exited with status 0") return report_info("the server {}", end);
  report_warning("the server's first process {}{}", end,
                 old_.release() == Release::k02 ? ", and any others were killed with it" : "");
}

bool WindDown::has_lasted(std::string_view what, Duration time) {
  const Instant since = found_now_[what] = found_since_.emplace(what, Clock::now()).first->second;
  return Clock::now() - since >= time;
}

bool WindDown::is_due(std::string_view what, Duration interval) {
  if (Clock::now() < next_time_[what]) return false;
  next_time_[what] = Clock::now() + interval;
  return true;
}

std::string WindDown::step(const Json& replicas) {
  found_since_ = std::exchange(found_now_, {});
  forestall_kill(replicas);
  // The old release soon forgets it, whether or not all three take part.
  for (const Json& replica : replicas) {
    if (text(replica, "role") == "primary" && has_come_to_rest(replica)) record_end(replica);
  }
  const Json* primary = nullptr;
  for (const Json& replica : replicas) {
    if (!field<bool>(replica, "reachable")) return await_absent(replicas, replica);
    if (text(replica, "role") == "primary") primary = &replica;
  }
  require_one_release(replicas);
  if (primary == nullptr) return await_primary(replicas);
  // A request lives in the primary's memory until it is logged.
  if (const auto epoch = field<Epoch>(*primary, "epoch"); std::exchange(epoch_, epoch) != epoch) {
    signalled_ = false;
    replayed_by_.reset();
    ended_by_.reset();
  }
  if (std::exchange(starts_, starts_of(*primary)) != starts_of(*primary)) ended_by_.reset();
  if (is_disputed(*primary)) return settle_dispute(*primary);
  require_no_kill(*primary);
  if (!is_alive(*primary)) return await_checkpoints(replicas, *primary);
  ended_by_.reset();
  if (!field<bool>(*primary, "serving")) return await_replay(*primary);
  saw_no_stop_ |= text(server_of(*primary), "stopping").empty();
  if (!consent_.kill && !signalled_ && !has_had_signal(*primary)) {
    if (std::string wait = count_server(replicas, *primary); !wait.empty()) return wait;
  }
  if (has_lasted("a server", kQuiet / 2) && !watched_start_) watched_start_ = starts_;
  if (!signalled_ && !has_lasted("a server", kQuiet)) return "the server is working off its input";
  return stop_server(*primary);
}

// Once two runtimes have died twice, the old group logs a kill that nothing takes back. A peer that
// has gone may have done so for this reason.
void WindDown::forestall_kill(const Json& replicas) {
  const auto has_died = [](const Json& one) { return field<uint64_t>(one, "runtime_deaths") > 0; };
  const auto is_out = [&](const Json& one) {
    return has_died(one) || !field<bool>(one, "reachable");
  };
  const Json& own = replicas.at(member_.slot);
  if (consent_.kill || consent_.force || !has_died(own) ||
      std::ranges::count_if(replicas, is_out) < 2) {
    return;
  }
  if (ended_by_) return;
  old_.stop_replica(SIGKILL);
  throw Error(
      "the old runtime has died here, as upgrade/old-replica.log in the state folder tells, and if "
      "that went on the old release would kill the server. Run the upgrade with as much memory and "
      "as high limits as the replicas had; or add --kill on all three, and lose what the server "
      "has not saved");
}

void WindDown::require_no_kill(const Json& primary) const {
  const Json server = server_of(primary);
  const bool was_killed = field<uint64_t>(server, "kills") > 0 ||
                          (!is_alive(primary) && !earlier_signal(primary) &&
                           text(server, "last_exit") == describe_exit(W_EXITCODE(0, SIGKILL)));
  if (!was_killed || consent_.kill || consent_.force) return;
  throw Error(
      "the old release has killed a process of the server's, which lost what it had not saved: see "
      "upgrade/old-replica.log in the state folder. To go on with the files as they are, add "
      "--kill "
      "on all three");
}

std::string WindDown::await_primary(const Json& replicas) {
  const auto count = [&](const char* key) {
    return std::ranges::count_if(replicas, [&](const Json& one) { return field<bool>(one, key); });
  };
  const bool wants_trust = std::ranges::any_of(replicas, [](const Json& replica) {
    return text(replica, "why").find("understudy trust") != std::string::npos;
  });
  if (count("formed") == 0 && has_lasted("no group", kHopeless)) {
    throw Error("none of the three folders holds a group: check --state on each machine");
  }
  if (!wants_trust || !has_lasted("doubt", consent_.trust ? kQuiet : kHopeless)) {
    return "the old group has no primary yet";
  }
  if (!consent_.trust) {
    throw Error(
        "two folders are empty or have lost their logs, and the third may lack writes that clients "
        "were told are safe. Check --state on each machine. If they are really lost, add --trust "
        "on all three");
  }
  if (is_due("trust", kAskAgain)) old_.trust();
  return "the old group is taking its disks as they are";
}

// It may have refused, and left, before this one looked.
std::string WindDown::await_absent(const Json& replicas, const Json& absent) {
  const auto primary = std::ranges::find_if(
      replicas, [](const Json& one) { return text(one, "role") == "primary"; });
  try {
    if (primary != replicas.end() && is_disputed(*primary) && has_lasted("a dispute", kHopeless))
      require_consent(*primary);
  } catch (const Error& refusal) {
    throw Error("{}. If it has refused there too: {}", complaint(absent), refusal.what());
  }
  return complaint(absent);
}

void WindDown::require_consent(const Json& primary) const {
  if (const std::optional<Index> entry = first_entry_at_stake(primary);
      entry && *entry < consent_.may_lose_from.value_or(UINT64_MAX)) {
    throw Error(
        "no replica can replay its log. Give these machines what the server had before, and "
        "nothing is lost. Otherwise add --force {} {} on all three. The old release says of {}",
        kAcceptLossOption, *entry, complaint(primary));
  }
  if (!consent_.force) {
    throw Error(
        "no replica can repeat what the server did: it is not deterministic, or needs more than "
        "these machines give it. Add --force on all three to kill it and keep the files that it "
        "has on the primary, which may differ from what clients were told. The old release says "
        "of {}",
        complaint(primary));
  }
}

std::string WindDown::settle_dispute(const Json& primary) {
  if (!has_lasted("a dispute", kHopeless)) return complaint(primary);
  require_consent(primary);
  if (is_due("force", kAskAgain)) {
    report_warning("killing the server, and keeping its files on {}", text(primary, "name"));
    if (is_own(primary)) old_.kill_server(true, consent_.may_lose_from);
  }
  return complaint(primary);
}

// Release 0.2 signals only the first process, and kills the rest when that one ends. Nothing tells
// whether it will stop them first. The later ones signal all, but tell only how the first ended.
// Each machine counts in its own copy, once all are up to date. A checkpoint adds some for a while.
std::string WindDown::count_server(const Json& replicas, const Json& primary) {
  if (!replayed_by_) replayed_by_ = field<Index>(primary, "executed");
  for (const Json& replica : replicas) {
    if (field<Index>(replica, "executed") < *replayed_by_) return complaint(replica);
  }
  const std::vector<pid_t> carriers =
      carriers_of(field<int>(replicas.at(member_.slot), "runtime_pid"));
  if (carriers.size() < 2) {
    if (text(server_of(primary), "stopping").empty()) {
      std::filesystem::remove(record_of_several());
      std::filesystem::remove(record_of_programs());
    }
    return "";
  }
  const bool signals_all = old_.release() != Release::k02;
  if (!has_lasted("several processes", signals_all ? kHopeless : kQuiet))
    return "the server has several processes";
  if (signals_all) {
    if (!exists(record_of_programs()) && !run_one_program(carriers)) {
      replace_file(record_of_programs(), {});
    }
    if (!exists(record_of_several())) replace_file(record_of_several(), {});
    return "";
  }
  throw Error(
      "the server has several processes, as when it is started by a script or a wrapper, and the "
      "old release can signal only the first: any others are killed when that ends. If it stops "
      "them on SIG{} and waits for them, or they hold nothing unsaved, add --kill on all three. "
      "Otherwise first run the old release again, and have the server save by a command of its own",
      sigabbrev_np(signal_));
}

std::optional<int> WindDown::earlier_signal(const Json& replica) const {
  if (!exists(record_)) return std::nullopt;
  const auto earlier = decode<Signalled>(read_file(record_));
  if (earlier.group != group_id_of(replica) || earlier.start != starts_of(replica)) {
    return std::nullopt;
  }
  return earlier.signal;
}

void WindDown::record_signal(const Json& primary) const {
  if (!earlier_signal(primary)) std::filesystem::remove(record_of_success());
  replace_file(record_of_waiting(), {});
  replace_file(record_, encode(Signalled{group_id_of(primary), starts_of(primary), signal_}));
}

// Many servers give up their save at a second one. From 0.3 on, `status` shows a stop in the log.
bool WindDown::has_had_signal(const Json& primary) const {
  if (old_.release() == Release::k02) return earlier_signal(primary) == signal_;
  return !text(server_of(primary), "stopping").empty() &&
         earlier_signal(primary).value_or(member_.group.server.stop_signal) == signal_;
}

// Under 0.2 it is always the same machine that signals, so that its record is the whole truth.
void WindDown::signal_server(const Json& primary, bool again) {
  signalled_ = true;
  const bool is_needed = again || !has_had_signal(primary);
  record_signal(primary);
  if (!is_needed) {
    report_info("waiting for the server, which has had SIG{}", sigabbrev_np(signal_));
    if (old_.release() != Release::k02 && is_own(primary)) old_.prolong_stop();
    return;
  }
  was_sent_ = true;
  std::filesystem::remove(record_of_doubt());
  report_info("stopping the server with SIG{}", sigabbrev_np(signal_));
  if (old_.release() == Release::k02 ? member_.slot == 0 : is_own(primary)) {
    old_.signal_server(!text(server_of(primary), "stopping").empty());
  }
}

// The old releases cannot tell a spin from a long computation that ended before, and a kill in that
// one undoes all that followed it.
std::string WindDown::await_replay(const Json& primary) {
  if (text(server_of(primary), "stuck").empty()) return complaint(primary);
  if (!consent_.kill || !consent_.force) {
    return "the replay is in a long computation of the server's. If that never ended before, add "
           "--kill and --force on all three; if it did, they lose every write that followed it";
  }
  if (has_lasted("a silent replay", member_.group.server.stop_timeout)) {
    kill_server(primary, "is silent in its replay, and losing any writes that followed");
  }
  return "the replay is in a long computation of the server's";
}

void WindDown::kill_server(const Json& primary, const std::string& why) {
  if (!is_due("kill", kKillAgain)) return;
  report_warning("killing the server, which {}", why);
  if (is_own(primary)) old_.kill_server(false);
}

std::string WindDown::stop_server(const Json& primary) {
  const char* name = sigabbrev_np(signal_);
  const Duration limit = member_.group.server.stop_timeout;
  if (!signalled_ && text(server_of(primary), "stuck").empty()) {
    // A stop that no upgrade began may be a save, or one that the server refused long ago.
    const bool is_others = !consent_.signal_again && has_had_signal(primary) &&
                           !earlier_signal(primary) && (is_own(primary) || !saw_no_stop_);
    if (is_others && !has_lasted("an earlier stop", limit)) return "the server may be stopping";
    signal_server(primary, consent_.signal_again || is_others);
  }
  const char* wait = !signalled_ ? "a stuck server" : was_sent_ ? "a new signal" : "an old signal";
  if (!has_lasted(wait, limit)) return "the server has yet to end";
  if (!consent_.kill) {
    // Only the primary's machine can take the stop back, and it then tells the others. One that
    // gave up before that could become the primary with nobody left to do it.
    if (signalled_ && old_.release() != Release::k02) {
      if (!is_own(primary)) return "the server has yet to end";
      old_.let_stop_lapse();
    }
    throw Error(
        "the server has not {} in {} s, and was left running. On all three, raise "
        "`stop_timeout`; or choose a --signal after which it does not wait for its clients, such "
        "as INT for PostgreSQL; or add --signal-again, if an earlier run's signal may have been "
        "lost or refused; or add --kill, and lose what it has not saved",
        signalled_ ? fmt::format("ended on SIG{}", name) : "made a system call", limit / 1s);
  }
  if (signalled_ && !was_sent_) {
    signal_server(primary, true);
    return "the server has yet to end";
  }
  kill_server(primary, fmt::format("has not ended in {} s", limit / 1s));
  return "the server is being killed";
}

void WindDown::record_end(const Json& replica) const {
  const std::optional<int> signal = earlier_signal(replica);
  const std::string end = text(server_of(replica), "last_exit");
  if (!signal || end.empty() || is_end_of_stand_in(end) || is_disputed(replica) ||
      exists(record_of_doubt()) || exists(record_of_success())) {
    return;
  }
  // A server's exit with 0 speaks for its own workers, but not for another program.
  const bool is_success = end == describe_exit(0);
  const bool is_ordinary = is_success || is_death_by(*signal, end);
  if (is_ordinary && !exists(is_success ? record_of_programs() : record_of_several()))
    return replace_file(record_of_success(), {});
  replace_file(record_of_doubt(),
               encode(fmt::format(
                   "after SIG{} the server's first process {}{}", sigabbrev_np(*signal), end,
                   is_ordinary ? ", and the old release does not tell how the others ended" : "")));
}

void WindDown::require_ordinary_end(const Json& replicas, const Json& primary) {
  // Another machine's signal may have ended it before this one came to record it.
  if (watched_start_ == starts_ && !earlier_signal(primary)) record_signal(primary);
  if (consent_.kill || consent_.force) return;
  // A checkpoint does not say how it ended, and the primary may have started from one.
  record_end(primary);
  for (const Json& replica : replicas) record_end(replica);
  if (exists(record_of_waiting()) && !exists(record_of_success()) && !exists(record_of_doubt())) {
    replace_file(record_of_doubt(),
                 encode(std::string("the old release no longer knows how the server ended")));
  }
  if (!exists(record_of_doubt())) return;
  throw Error(
      "{}, so it may have failed to save: its output is in logs/output.log, in the state folder. "
      "To go on with the files as they are, add --kill on all three",
      decode<std::string>(read_file(record_of_doubt())));
}

// One copy's end may be its machine's doing, so all three must have ended.
std::string WindDown::await_checkpoints(const Json& replicas, const Json& primary) {
  Index executed = 0;
  for (const Json& replica : replicas) {
    executed = std::max(executed, field<Index>(replica, "executed"));
    if (field<bool>(primary, "serving") && has_come_to_rest(replica) && !is_disputed(replica) &&
        starts_of(replica) == starts_of(primary)) {
      continue;
    }
    ended_by_.reset();
    return complaint(field<bool>(primary, "serving") ? replica : primary);
  }
  require_ordinary_end(replicas, primary);
  if (!ended_by_) ended_by_ = executed;
  if (checkpoint_of(replicas.at(member_.slot)) < *ended_by_ && is_due("checkpoint", kAskAgain)) {
    old_.write_checkpoint();
  }
  for (const Json& replica : replicas) {
    if (checkpoint_of(replica) >= *ended_by_) continue;
    return fmt::format("{} is writing its last checkpoint", text(replica, "name"));
  }
  return "";
}

}  // namespace understudy::cli
