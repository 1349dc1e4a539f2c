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
  if (std::exchange(leading_, leading) != leading) {
    first_unseen_ = 0;
    with_network_.clear();
  }
  for (auto each = open.lower_bound(first_unseen_); each != open.end(); ++each) {
    const auto& [id, request] = *each;
    first_unseen_ = id + 1;
    if (!host_.waits_for_network(request)) {
      questions_.try_emplace(id, Question{now});
    } else if (leading) {
      with_network_.insert(id);
      host_.ask_host(request);
    }
  }
  leading ? ask_as_primary(open, *leading, now) : try_slow_files(open, now);
}

void HostQuestions::forget() {
  questions_.clear();
  with_network_.clear();
  first_unseen_ = 0;
}

// A stuck file takes no place. Every other place goes to the newest, which may follow a crowd of
// files that will get stuck.
void HostQuestions::ask_as_primary(const Open& open, Epoch epoch, Instant now) {
  size_t busy = 0;
  std::vector<uint64_t> unasked;
  for (const auto& [id, question] : questions_) {
    if (!question.is_open) continue;
    if (question.asked_as_primary != epoch) {
      unasked.push_back(id);
    } else if (now - *question.asked < kStuck) {
      ++busy;
    }
  }
  for (auto first = unasked.begin(), end = unasked.end(); first != end && busy < kMostAtOnce;
       ++busy) {
    const uint64_t id = places_given_++ % 2 == 0 ? *first++ : *--end;
    Question& question = questions_.at(id);
    question = {question.seen, now, epoch};
    host_.ask_host(open.at(id));
  }
}

void HostQuestions::try_slow_files(const Open& open, Instant now) {
  size_t hanging =
      std::ranges::count_if(questions_, [](const auto& each) { return each.second.hangs(); });
  for (auto& [id, question] : questions_) {
    if (!question.is_open || question.asked || now - question.seen < kSlow) continue;
    if (++hanging > kMostAtOnce) return;
    question.asked = now;
    host_.ask_host(open.at(id));
  }
}

bool HostQuestions::answered(uint64_t id, std::optional<Epoch> leading) {
  if (with_network_.erase(id) > 0) return leading == leading_;
  const auto found = questions_.find(id);
  if (found == questions_.end()) return false;
  Question& question = found->second;
  return !std::exchange(question.is_answered, true) && question.is_open && leading &&
         question.asked_as_primary == leading;
}

Duration HostQuestions::wait(Instant now) const {
  Duration longest{};
  for (const auto& [id, question] : questions_) {
    if (question.hangs() && (leading_ || !question.is_open)) {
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
    if (question.is_answered && ids.size() < kMostAtOnce) ids.push_back(id);
  }
  return ids;
}

}  // namespace understudy::replica
