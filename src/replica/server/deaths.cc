#include "replica/server/deaths.h"

#include <utility>

namespace understudy::replica {
namespace {

constexpr size_t kDeathsRemembered = 3;
// The first may have been the doing of an entry that ran meanwhile.
constexpr int kDeadlyCuts = 3;

bool are_alike(const Death& one, const Death& other) {
  return one.process == other.process && one.restoring == other.restoring &&
         one.blameless == other.blameless;
}

}  // namespace

void Deaths::died(Death death, bool in_entry) {
  const bool blamed_a_cut = std::exchange(blames_a_cut_, false);
  if (blamed_a_cut && is_retrying() && in_entry && --deadly_cuts_ == 0) in_cut_.reset();
  if (!is_retrying()) {
    goal_ = 0;
    record_ = {};
    while_idle_ = in_entry || death.blameless ? Death() : death;
  }
  goal_ = std::max(goal_, death.at.entry - (in_entry ? 0 : 1));
  if (in_entry && !death.blameless && death.at > record_.at) record_ = death;
  if (!death.restoring && death.message == record_.message) {
    death.furthest = record_.at.entry;
    death.furthest_process = record_.process;
  }
  if (in_entry && death.process != runtime::kWholeServer && are_alike(death, while_idle_) &&
      death.message == while_idle_.message && while_idle_.at.entry > death.furthest) {
    death.furthest = while_idle_.at.entry;
    death.furthest_process = death.process;
  }
  death.since = is_retrying() ? in_runs_.back().since : std::max(death.since, death.at.entry);
  in_runs_.push_back(std::move(death));
  if (in_runs_.size() > kDeathsRemembered) in_runs_.pop_front();
}

void Deaths::died_while_cutting(Death death, Instant now) {
  if (death.at.entry >= kill_) kill_ = 0;
  if (in_cut_) death.since = in_cut_->since;
  death.cuts = ++deadly_cuts_;
  in_cut_ = std::move(death);
  blames_a_cut_ = true;
  cuts_.failed(now);
}

void Deaths::failed(Index entry) {
  failed_in_ = std::max(failed_in_, entry);
  failures_ = std::min(failures_ + 1, 2);
}

void Deaths::ran(Index index) {
  if (index >= failed_in_) failures_ = 0;
  if (is_retrying() && index >= goal_) in_runs_.clear();
}

void Deaths::checkpoint_committed() {
  in_cut_.reset();
  deadly_cuts_ = 0;
  blames_a_cut_ = false;
  cuts_.forgive();
}

// It may follow a Kill that cured the cuts. If not, a peer can cut, so the log does not grow for
// ever, and the waits between this replica's own cuts go on growing.
void Deaths::copied_checkpoint(Index index) {
  copied_ = index;
  if (!in_cut_ || index <= in_cut_->since) return;
  if (kill_ > in_cut_->since) return checkpoint_committed();
  in_cut_.reset();
  deadly_cuts_ = std::min(deadly_cuts_, kDeadlyCuts - 1);
  blames_a_cut_ = false;
}

// One more death shows that it was no cure. A checkpoint from before it is no better than it was.
bool Deaths::kill_logged(Index index) {
  kill_ = index;
  if (is_retrying() && in_runs_.back().surveyed >= index) return false;
  while (in_runs_.size() > 1 && !in_runs_.back().restoring) in_runs_.pop_front();
  cuts_.forgive();
  return true;
}

// An object that is spared keeps its port or its locks, so chance must not name one.
Death Deaths::confirmed(Death death) const {
  if (std::ranges::count(in_runs_, death.object, &Death::object) < 2) death.object = {};
  return death;
}

// An accident among them must not get an innocent process killed.
std::optional<Death> Deaths::stuck() const {
  for (auto death = in_runs_.rbegin(); death != in_runs_.rend(); ++death) {
    if (death->at.entry <= copied_) return std::nullopt;
    const auto is_like_it = [&](const Death& earlier) { return are_alike(earlier, *death); };
    if (std::any_of(death + 1, in_runs_.rend(), is_like_it)) return confirmed(*death);
  }
  if (in_runs_.size() < kDeathsRemembered) return std::nullopt;
  Death death = confirmed(in_runs_.back());
  death.blameless = std::ranges::any_of(in_runs_, &Death::blameless);
  return death;
}

std::optional<Death> Deaths::last() const {
  return is_retrying() ? std::optional(confirmed(in_runs_.back())) : std::nullopt;
}

std::optional<Death> Deaths::cannot_cut() const {
  return deadly_cuts_ >= kDeadlyCuts ? in_cut_ : std::nullopt;
}

bool Deaths::may_cut(Index index, bool caught_up, Instant now) const {
  if (index == kill_) return true;
  return !is_retrying() && (deadly_cuts_ == 0 || (caught_up && now >= cuts_.next_attempt()));
}

}  // namespace understudy::replica
