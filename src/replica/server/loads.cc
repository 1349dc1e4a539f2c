#include "replica/server/loads.h"

#include <utility>

namespace understudy::replica {
namespace {

// While no load at all ends, and while others do.
constexpr Duration kLongestSilence = 400ms;
constexpr Duration kLongestQueue = 5s;
// From here on all of it counts. A primary may bear a second, and promise 4 leaves no more.
constexpr Duration kStoppedDisk = 700ms;

}  // namespace

void Loads::delivered(Index index, const runtime::Loaded& logged) {
  logged_.emplace_back(index, logged.portions);
  runtime::raise_eras(logged_eras_, logged.eras);
  ask_for({});
}

void Loads::ask_for(const runtime::Eras& eras) {
  runtime::raise_eras(eras_, eras);
  std::erase_if(eras_,
                [this](const auto& asked) { return asked.second <= logged_eras_[asked.first]; });
}

void Loads::ran(const runtime::Ran& ran, Instant now) {
  for (; !logged_.empty() && logged_.front().first <= ran.digest.index; logged_.pop_front()) {
    for (const Portion& portion : logged_.front().second) {
      finished_.erase(portion);
      stop_waiting(portion);
    }
  }
  for (const Portion& portion : ran.wanted) {
    if (early_.contains(portion)) {
      finished_.insert(portion);
      is_awaited_ |= unlogged_.contains(portion);
    } else if (!excused_.contains(portion) && unfinished_.emplace(portion, now).second) {
      wanted_at_.insert(now);
    }
  }
  early_.clear();
}

void Loads::loaded(const runtime::Loaded& news, Instant now) {
  ask_for(news.eras);
  if (logs_) {
    lost_.insert(lost_.end(), news.lost.begin(), news.lost.end());
    found_.insert(found_.end(), news.found.begin(), news.found.end());
  }
  for (const Portion& portion : news.portions) {
    if (!news.were_cached) last_finish_ = now;
    early_.insert(portion);
    if (logs_) unlogged_.insert(portion);
    if (excused_.erase(portion) != 0 || stop_waiting(portion)) finished_.insert(portion);
    is_awaited_ |= logs_ && finished_.contains(portion);
  }
}

void Loads::excuse(const std::vector<Portion>& portions) {
  for (const Portion& portion : portions) {
    stop_waiting(portion);
    excused_.insert(portion);
  }
}

bool Loads::stop_waiting(const Portion& portion) {
  const auto waiting = unfinished_.extract(portion);
  if (waiting) wanted_at_.erase(wanted_at_.find(waiting.mapped()));
  return !waiting.empty();
}

void Loads::set_logging(bool logs) {
  logs_ = logs;
  is_awaited_ = logs && !finished_.empty();
  unlogged_.clear();
  lost_ = found_ = {};
  if (!logs) return;
  unlogged_ = finished_;
  unlogged_.insert(early_.begin(), early_.end());
}

std::optional<runtime::Loaded> Loads::take_news() {
  if (unlogged_.empty() && eras_.empty() && lost_.empty() && found_.empty()) return std::nullopt;
  runtime::Loaded news{{unlogged_.begin(), unlogged_.end()},
                       eras_,
                       std::exchange(lost_, {}),
                       std::exchange(found_, {})};
  unlogged_.clear();
  is_awaited_ = false;
  return news;
}

Duration Loads::overdue(Duration stalled, Instant now) const {
  const Instant oldest = wanted_at_.empty() ? now : *wanted_at_.begin();
  const Duration silence = std::max(stalled, now - std::max(oldest, last_finish_));
  const Duration excused = silence < kStoppedDisk ? kLongestSilence : 0ns;
  return std::max<Duration>({silence - excused, now - oldest - kLongestQueue, 0ns});
}

}  // namespace understudy::replica
