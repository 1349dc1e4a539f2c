#include "machine/minder.h"

#include <condition_variable>

#include "base/report.h"
#include "fleet/directory.h"

namespace understudy::machine {
namespace {

using Stage = fleet::Assignment::Stage;

constexpr Duration kInterval = 1s;
// The next repair waits for this one.
constexpr Duration kIntervalAmidAChange = 250ms;
// That calls every machine.
constexpr Duration kSearchInterval = 10s;

constexpr std::string_view kLeftOut = "its group has gone on by a `trust` that left it out";

}  // namespace

bool rest(const std::stop_token& stop, Duration time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

Minder::Minder(Ledger& ledger, const fleet::MachineFolder& folder, std::string name,
               std::unique_ptr<Runner> runner)
    : ledger_(ledger),
      folder_(folder),
      name_(std::move(name)),
      runner_(std::move(runner)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Minder::run(const std::stop_token& stop) {
  do {
    std::string trouble;
    is_changing_ = false;
    try {
      trouble = turn();
    } catch (const std::exception& error) {
      trouble = error.what();
    }
    if (has_ended_) return;
    ledger_.note_troubles(name_, repair_.obstacle(), trouble);
  } while (rest(stop, is_changing_ ? kIntervalAmidAChange : kInterval));
}

std::string Minder::turn() {
  if (folder_.promoted_group(name_)) {
    runner_->stop();
    ledger_.let_go(name_);
    has_ended_ = true;
    return "";
  }
  const std::shared_ptr<const Ledger::File> file = ledger_.file();
  const fleet::Assignment assignment = ledger_.replica(name_).assignment;
  const config::Group* group = file->placed(assignment.group);
  if (!file->wants(assignment)) {
    // The applied file may have been lost, and the machine's own may be of any age.
    if (file->edition.number > 0)
      return keep_stopped(group == nullptr ? "the file lacks its group"
                                           : "a later group has its name");
    ledger_.note_sight(name_, std::nullopt);
    repair_ = {};
    return "no file with its group has been applied";
  }
  if (is_left_out_) return keep_stopped(kLeftOut);

  is_stopped_ = false;
  Calls calls(file->keys, *group);
  std::optional<Sight> sight = calls.look(assignment.slot, assignment.address());
  if (sight) sight->whereabouts.founding = assignment.seats.founding;
  ledger_.note_sight(name_, sight);
  const Ledger::Replica replica = ledger_.replica(name_);
  const bool has_lapsed =
      replica.assignment.stage == Stage::kWaiting && Clock::now() > replica.expected_until;
  const bool is_unwanted = replica.is_released || has_lapsed;
  if (is_unwanted && ledger_.is_empty(replica)) {
    discard(replica, "it has not joined its group");
    return "";
  }
  sight ? tell_news(calls, assignment, file) : runner_->keep_running();
  repair_.turn(file->config, *group, assignment.home, sight.value_or(Sight()), calls, Clock::now());
  is_changing_ = repair_.awaits_a_newcomer() || (replica.assignment.stage != Stage::kHolding &&
                                                 Clock::now() < replica.expected_until);
  if (sight && sight->whereabouts.is_led) {
    led_or_sought_at_ = Clock::now();
  } else if (const std::optional<Sight> primary = find_primary(calls, *file)) {
    if (is_displaced(replica.assignment, *primary, group->replace_after,
                     may_take_lost_seat(*file, *group, *primary))) {
      return leave(replica, *primary);
    } else if (is_unwanted && replica.assignment.stage == Stage::kWaiting &&
               primary->whereabouts.moves.at(assignment.slot) <
                   assignment.seats.moves.at(assignment.slot)) {
      discard(replica, "it has not been given the seat");
    }
  }
  return refusal_;
}

void Minder::tell_news(const Calls& calls, const fleet::Assignment& assignment,
                       const std::shared_ptr<const Ledger::File>& file) {
  const uint64_t rate = ledger_.rate_of_a_copy();
  if (rate != 0 && ledger_.replica(name_).sight.value_or(Sight()).is_copying) {
    calls.ask_replica(assignment.slot, assignment.address(),
                      {{"op", "limit_copies"}, {"rate", rate}});
  }
  if (told_.lock() == file && refusal_.empty()) return;
  const fleet::Answer answer =
      calls.ask_replica(assignment.slot, assignment.address(), {{"op", "reread"}});
  if (!answer && !answer.refused) return;
  told_ = file;
  refusal_ = answer ? "" : "it keeps its old settings, since " + answer.failure;
}

std::string Minder::keep_stopped(std::string_view reason) {
  ledger_.note_sight(name_, std::nullopt);
  repair_ = {};
  if (!is_stopped_) runner_->stop();
  is_stopped_ = true;
  if (const Ledger::Replica replica = ledger_.replica(name_); ledger_.is_empty(replica)) {
    discard(replica, "it is stopped, and has no files");
    return "";
  }
  return fmt::format(
      "it is stopped, since {}. Its files stay in {} until you delete that, and `understudy "
      "export --state` reads them",
      reason, folder_.state_of(name_).string());
}

bool Minder::may_take_lost_seat(const Ledger::File& file, const config::Group& group,
                                const Sight& primary) const {
  const std::optional<Slot> lost = lost_seat(primary, group.replace_after);
  return lost && ledger_.takes_replicas() &&
         std::ranges::count(candidates_for(file.config, need_of(group.name, primary, *lost, 0)),
                            ledger_.self().name, &config::Node::name) > 0;
}

// Only the replica can say of which history its folder is.
std::string Minder::leave(const Ledger::Replica& replica, const Sight& primary) {
  if (ledger_.is_empty(replica) || (replica.sight && is_contained_in(*replica.sight, primary))) {
    discard(replica, "its seat has moved, and the group no longer needs its files");
    return "";
  }
  is_left_out_ = replica.sight && replica.sight->whereabouts.group != 0;
  if (is_left_out_) return keep_stopped(kLeftOut);
  return fmt::format(
      "its seat has moved, but it does not say what it has, so {} stays until you delete that",
      folder_.state_of(name_).string());
}

// After a long absence, every seat that this machine knew of may have moved.
std::optional<Sight> Minder::find_primary(const Calls& calls, const Ledger::File& file) {
  const Ledger::Replica replica = ledger_.replica(name_);
  if (replica.assignment.seats.group == 0) return std::nullopt;
  std::optional<Sight> primary = calls.look_for_primary(replica.whereabouts);
  if (primary || Clock::now() < led_or_sought_at_ + kSearchInterval) return primary;
  led_or_sought_at_ = Clock::now();
  const std::string& group = replica.assignment.group;
  fleet::Directory directory(file.config.file, file.applied);
  directory.consult(file.keys, [&](const config::Group& each) { return each.name == group; });
  const fleet::Whereabouts found = directory.whereabouts_of(group);
  if (found.group != replica.assignment.seats.group) return std::nullopt;
  ledger_.note_whereabouts(name_, found);
  return calls.look_for_primary(found);
}

void Minder::discard(const Ledger::Replica& replica, std::string_view reason) {
  if (!ledger_.begin_leaving(replica)) return;
  runner_->stop();
  ledger_.end_leaving(name_);
  has_ended_ = true;
  report_info("has deleted {}, since {}", name_, reason);
}

}  // namespace understudy::machine
