#include "cli/upgrade/wind_down.h"

#include <fstream>
#include <iterator>

#include "base/error.h"
#include "base/report.h"

namespace understudy::cli {
namespace {

// Anything that the old group can put right by itself, it begins on within this time.
constexpr Duration kHopeless = 5s;
// For the server to work off the input that it was given.
constexpr Duration kQuiet = 1s;
constexpr Duration kAskAgain = 3s;
// The old `restart` kills after 10 s.
constexpr Duration kKillAgain = 15s;

Json server_of(const Json& replica) {
  return field<Json>(replica, "server");
}

bool is_alive(const Json& replica) {
  return field<bool>(server_of(replica), "alive");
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

// A program that this host cannot show may be one too.
bool may_be_script(const config::Group& group) try {
  const Path program = config::resolve_server(group).command.at(0);
  std::string start = "#!";
  std::ifstream(program).read(start.data(), 2);
  return start == "#!" || program.filename() == "sh" || program.filename() == "bash" ||
         program.filename() == "dash";
} catch (const Error&) {
  return true;
}

// The old runtime has a child for each of the server's processes.
ptrdiff_t count_processes(const Json& replica) {
  std::ifstream children(
      fmt::format("/proc/{0}/task/{0}/children", field<int>(replica, "runtime_pid")));
  return std::distance(std::istream_iterator<int>(children), {});
}

}  // namespace

bool has_come_to_rest(const Json& replica) {
  return field<bool>(replica, "counts") && field<Index>(replica, "executed") > 0 &&
         !is_alive(replica);
}

void report_end_of_server(const Json& replica) {
  const std::string end = text(server_of(replica), "last_exit");
  if (end.empty()) return;
  if (end == "exited with status 0") return report_info("the server {}", end);
  report_warning("the server's first process {}, and any others were killed with it", end);
}

WindDown::WindDown(OldGroup& old, const config::Member& member, Consent consent, int signal)
    : old_(old), member_(member), consent_(consent), signal_(signal) {}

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
  const Json* primary = nullptr;
  for (const Json& replica : replicas) {
    if (!field<bool>(replica, "reachable")) return complaint(replica);
    if (text(replica, "role") == "primary") primary = &replica;
  }
  if (primary == nullptr) return await_primary(replicas);
  // A request lives in the primary's memory until it is logged.
  if (const auto epoch = field<Epoch>(*primary, "epoch"); std::exchange(epoch_, epoch) != epoch) {
    signalled_ = false;
    ended_by_.reset();
  }
  if (is_disputed(*primary)) return settle_dispute(*primary);
  if (!is_alive(*primary)) return await_checkpoints(replicas, *primary);
  ended_by_.reset();
  if (!field<bool>(*primary, "serving") && text(server_of(*primary), "stuck").empty()) {
    return complaint(*primary);
  }
  if (!has_lasted("a server", kQuiet)) return "the server is working off its input";
  if (!signalled_ && !consent_.kill) check_signal_reaches_server(replicas);
  return stop_server(*primary);
}

std::string WindDown::await_primary(const Json& replicas) {
  const auto count = [&](const char* key) {
    return std::ranges::count_if(replicas, [&](const Json& one) { return field<bool>(one, key); });
  };
  const bool wants_trust = std::ranges::any_of(replicas, [](const Json& replica) {
    return text(replica, "why").find("understudy trust") != std::string::npos;
  });
  if (count("formed") == 0 && has_lasted("no group", kHopeless)) {
    throw Error("none of the three folders holds a group: check --state, or else empty them");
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

std::string WindDown::settle_dispute(const Json& primary) {
  if (!has_lasted("a dispute", kHopeless)) return complaint(primary);
  if (!consent_.force) {
    throw Error(
        "the server is not deterministic, and no replica can repeat what it did. Add --force on "
        "all "
        "three to kill it and keep the files that it has on the primary, which may differ from "
        "what clients were told");
  }
  if (is_due("force", kAskAgain)) {
    report_warning("killing the server, and keeping its files on {}", text(primary, "name"));
    if (is_own(primary)) old_.kill_server(true);
  }
  return complaint(primary);
}

// The old runtime signals only the first process, and kills the rest when that one ends. It does
// not tell whether the signal will be passed on, but a shell does so only if it is told to.
void WindDown::check_signal_reaches_server(const Json& replicas) const {
  if (!may_be_script(member_.group) || count_processes(replicas.at(member_.slot)) < 2) return;
  throw Error(
      "the server seems to be started by a script, and the old release can signal only the first "
      "of its "
      "processes: any others are killed when that ends. If the script uses `exec` or passes SIG{} "
      "on, or the server holds nothing unsaved, add --kill on all three. Otherwise first run the "
      "old release again, and have the server save by a command of its own",
      sigabbrev_np(signal_));
}

std::string WindDown::stop_server(const Json& primary) {
  const char* name = sigabbrev_np(signal_);
  if (!signalled_) {
    signalled_ =
        !is_own(primary) || !field<bool>(primary, "serving") || old_.signal_server(signal_);
    if (signalled_) report_info("stopping the server with SIG{}", name);
  }
  const Duration limit = member_.group.server.stop_timeout;
  if (!has_lasted("a signalled server", limit)) return "the server has yet to end";
  if (!consent_.kill) {
    throw Error(
        "the server has not ended {} s after SIG{}, and was left running. On all three, raise "
        "`stop_timeout`; or choose a --signal after which it does not wait for its clients, such "
        "as INT for PostgreSQL; or add --kill, and lose what it has not saved",
        limit / 1s, name);
  }
  if (is_due("kill", kKillAgain)) {
    report_warning("killing the server, which has not ended {} s after SIG{}", limit / 1s, name);
    if (is_own(primary)) old_.kill_server(false);
  }
  return "the server is being killed";
}

// One copy's end may be its machine's doing, so all three must have ended.
std::string WindDown::await_checkpoints(const Json& replicas, const Json& primary) {
  Index executed = 0;
  for (const Json& replica : replicas) {
    executed = std::max(executed, field<Index>(replica, "executed"));
    if (field<bool>(primary, "serving") && has_come_to_rest(replica) && !is_disputed(replica) &&
        server_of(replica)["starts"] == server_of(primary)["starts"]) {
      continue;
    }
    ended_by_.reset();
    return complaint(field<bool>(primary, "serving") ? replica : primary);
  }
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
