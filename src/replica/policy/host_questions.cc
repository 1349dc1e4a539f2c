#include "replica/policy/host_questions.h"

#include <algorithm>

namespace understudy::replica {
namespace {

constexpr size_t kMostAtOnce = 64;
constexpr Duration kSlow = 200ms;
constexpr Duration kOverdue = 700ms;
constexpr Duration kStuck = 1s;

}  // namespace

void HostQuestions::turn(const Open& open, std::optional<Epoch> leading, Instant now) {
  for (auto& [id, question] : questions_) question.is_open = open.contains(id);
  std::erase_if(questions_,
                [](const auto& each) { return !each.second.is_open && !each.second.hangs(); });
  for (const auto& [id, request] : open) {
    if (!questions_.contains(id)) questions_[id] = {host_.waits_for_network(request), now};
  }
  leads_ = leading.has_value();
  leading ? ask_as_primary(open, *leading, now) : try_slow_files(open, now);
}

void HostQuestions::ask_as_primary(const Open& open, Epoch epoch, Instant now) {
  // Counted apart, so that a dead name server does not hold up files. Nor does a stuck file.
  std::array<size_t, 2> counts{};
  for (const auto& [id, request] : open) {
    Question& question = questions_.at(id);
    const bool is_asked = question.asked_as_primary == epoch;
    if (is_asked && !question.is_network && now - *question.asked >= kStuck) continue;
    if (++counts.at(question.is_network) > kMostAtOnce || is_asked) continue;
    question = {question.is_network, question.seen, now, epoch};
    host_.ask_host(request);
  }
}

void HostQuestions::try_slow_files(const Open& open, Instant now) {
  size_t hanging =
      std::ranges::count_if(questions_, [](const auto& each) { return each.second.hangs(); });
  for (const auto& [id, request] : open) {
    Question& question = questions_.at(id);
    if (question.is_network || question.asked || now - question.seen < kSlow) continue;
    if (++hanging > kMostAtOnce) return;
    question.asked = now;
    host_.ask_host(request);
  }
}

bool HostQuestions::answered(uint64_t id, std::optional<Epoch> leading) {
  const auto found = questions_.find(id);
  if (found == questions_.end()) return false;
  Question& question = found->second;
  return !std::exchange(question.is_answered, true) && question.is_open && leading &&
         question.asked_as_primary == leading;
}

Duration HostQuestions::wait(Instant now) const {
  Duration longest{};
  for (const auto& [id, question] : questions_) {
    if (question.hangs() && (leads_ || !question.is_open)) {
      longest = std::max(longest, now - *question.asked);
    }
  }
  return longest;
}

std::vector<uint64_t> HostQuestions::overdue(Instant now) const {
  std::vector<uint64_t> ids;
  for (const auto& [id, question] : questions_) {
    if (question.is_open && question.hangs() && now - *question.asked >= kOverdue) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<uint64_t> HostQuestions::answerable() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, question] : questions_) {
    if (question.is_answered && !question.is_network && ids.size() < kMostAtOnce) ids.push_back(id);
  }
  return ids;
}

}  // namespace understudy::replica
