#include "replica/group/log_survey.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"

namespace understudy::replica {
namespace {

constexpr size_t kKillsRemembered = 16;
// An earlier runtime takes each Kill that it is given to be in force.
constexpr uint32_t kLooksAheadSince = 8;

}  // namespace

runtime::Entry content_of(const log::Entry& entry, uint32_t version) {
  return entry.payload.empty() ? runtime::Entry{}
                               : decode<runtime::Entry>(entry.payload, {}, version);
}

bool awaits_commit(const runtime::Entry& entry) {
  return entry.find<runtime::Kill>() || entry.find<runtime::Abandon>() ||
         entry.find<runtime::Switch>();
}

bool needs_room(const runtime::Kill& kill) {
  return kill.process > runtime::kWholeServer && kill.from.moment == 0 && !kill.is_largest;
}

std::string describe_kill(const runtime::Kill& kill) {
  const std::string victim = kill.process == runtime::kWholeServer ? "the whole server"
                             : kill.is_largest
                                 ? "the server's largest process"
                                 : fmt::format("the server's process {}", kill.process);
  return fmt::format("the group killed {} in log entry {}, because {}", victim, kill.from.entry,
                     kill.why);
}

LogSurvey::LogSurvey(const CheckpointNote& checkpoint)
    : checkpoint_(checkpoint.base.position.index),
      end_(checkpoint.base),
      vouched_(checkpoint_),
      starts_(checkpoint.starts),
      program_(checkpoint.program) {}

const runtime::Kill* LogSurvey::read(const log::Base& base, const runtime::Entry& entry) {
  const Index index = base.position.index;
  INVARIANT(index == end_.position.index + 1);
  end_ = base;
  time_ = std::max(time_, entry.monotonic_time);
  for (const runtime::Control& control : entry.controls) {
    std::visit(Overloaded{
                   [&](const runtime::Start&) { ++starts_; },
                   [&](const runtime::Abandon& abandon) { abandons_[index] = abandon; },
                   [&](const runtime::Kill& kill) { add(kill); },
                   [&](const runtime::Switch&) { switch_at_ = index; },
                   [&](const runtime::LoggedDigest& logged) {
                     vouched_ = std::max(vouched_, logged.value.index);
                   },
                   [](const auto&) {},
               },
               control);
  }
  return last_kill() == index ? &kills_.back() : nullptr;
}

void LogSurvey::add(const runtime::Kill& kill) {
  kills_.push_back(kill);
  if (kill.process == runtime::kNoProcess) return;
  in_a_row_ = kill.process == runtime::kWholeServer ? 0 : kills_in_a_row() + 1;
  killed_at_ = time_;
}

void LogSurvey::start_from(const CheckpointNote& checkpoint) {
  const Index index = checkpoint.base.position.index;
  if (index < checkpoint_ || index > end_.position.index) *this = LogSurvey(checkpoint);
  checkpoint_ = index;
  program_ = checkpoint.program;
  if (switch_at_ <= index) switch_at_.reset();
  vouched_ = std::max(vouched_, index);
  abandons_.erase(abandons_.begin(), abandons_.upper_bound(index));
  while (kills_.size() > kKillsRemembered && kills_.front().until <= index) {
    kills_.erase(kills_.begin());
  }
}

std::vector<runtime::Kill> LogSurvey::kills_in(Index index) const {
  std::vector<runtime::Kill> found;
  if (index > last_kill()) return found;
  std::ranges::copy_if(kills_, std::back_inserter(found), [&](const runtime::Kill& kill) {
    return kill.rewrites(index) || index == kill.until;
  });
  return found;
}

std::vector<runtime::Kill> LogSurvey::kills_to_pass(Index index) const {
  std::vector<runtime::Kill> found = kills_in(index);
  if (index > last_kill() || program_.version < kLooksAheadSince) return found;
  std::ranges::copy_if(kills_, std::back_inserter(found), [&](const runtime::Kill& kill) {
    return kill.from.entry > index && needs_room(kill);
  });
  return found;
}

bool LogSurvey::is_rewritten(Index index) const {
  return std::ranges::any_of(
      kills_, [&](const runtime::Kill& kill) { return kill.rewrites(index) && !kill.forced; });
}

bool LogSurvey::needs_memory() const {
  const runtime::Point next{checkpoint_ + 1, 0};
  return std::ranges::none_of(kills_in(next.entry), [&](const runtime::Kill& kill) {
    return kill.process == runtime::kWholeServer && kill.from <= next;
  });
}

}  // namespace understudy::replica
