#include "service/stage_timer.h"

#include <fmt/format.h>

#include <utility>

#include "base/error.h"

namespace understudy::service {
namespace {

// Later arrivals join the last one, which overstates their wait.
constexpr size_t kMostArrivals = 4096;
// Once waits have been long for this time, that is reported before it ends.
constexpr Duration kEndless = 1s;

}  // namespace

StageTimer::StageTimer(std::span<const Stage> stages, Circumstances circumstances)
    : tracks_{{.stage = {"loop", "its own loop ran late"}}},
      ask_circumstances_(std::move(circumstances)) {
  for (const Stage& stage : stages) tracks_.push_back({.stage = stage});
}

void StageTimer::Track::follow(Span span, Instant now) {
  if (span.entered > std::exchange(entered, span.entered)) {
    if (waiting.size() < kMostArrivals) waiting.push_back({.at = now});
    waiting.back().through = entered;
  }
  wait = waiting.empty() ? 0ns : now - waiting.front().at;
  for (; !waiting.empty() && waiting.front().through <= span.left; waiting.pop_front()) {
    histogram.add(now - waiting.front().at);
  }
  while (!waiting.empty() && waiting.back().through > entered) waiting.pop_back();
}

std::optional<std::string> StageTimer::turn(std::span<const Span> spans, Instant now,
                                            Instant deadline) {
  INVARIANT(spans.size() + 1 == tracks_.size());
  Track& loop = tracks_.front();
  loop.wait = now > due_ ? now - due_ : 0ns;
  if (now > due_) loop.histogram.add(loop.wait);
  due_ = std::max(deadline, now);
  for (size_t i = 0; i < spans.size(); ++i) tracks_[i + 1].follow(spans[i], now);

  const Duration wait = find_peaks(now);
  if (wait < kPause / 2) {
    circumstances_.clear();
    in_pause_ = false;
  } else {
    for (std::string& text : ask_circumstances_()) circumstances_.insert(std::move(text));
  }
  if (wait > kPause) note_pause(wait, now);
  if (pauses_ == 0 || now < next_report_ || (in_pause_ && now < began_ + kEndless))
    return std::nullopt;
  next_report_ = now + kBetweenReports;
  return take_report();
}

// Returns the longest wait of all.
Duration StageTimer::find_peaks(Instant now) {
  const Duration longest = std::ranges::max_element(tracks_, {}, &Track::wait)->wait;
  for (Track& track : tracks_) {
    if (track.wait < track.peak && track.peak_at > now - longest) continue;
    track.peak = track.wait;
    track.peak_at = now;
  }
  return longest;
}

std::string_view StageTimer::blame() const {
  const auto weight = [](const Track& track) {
    return track.stage.blame.empty() ? 0ns : track.peak;
  };
  const Duration most = weight(*std::ranges::max_element(tracks_, {}, weight));
  const auto is_long = [&](const Track& track) { return weight(track) >= most / 2; };
  return std::ranges::find_if(tracks_, is_long)->stage.blame;
}

void StageTimer::note_pause(Duration length, Instant now) {
  if (pauses_ == 0) began_ = now - length;
  if (!std::exchange(in_pause_, true) || pauses_ == 0) ++pauses_;
  longest_ = std::max(longest_, length);
  causes_.insert(blame());
  unreported_circumstances_.insert(circumstances_.begin(), circumstances_.end());
  for (Track& track : tracks_) track.unreported = std::max(track.unreported, track.peak);
}

std::string StageTimer::take_report() {
  const int pauses = std::exchange(pauses_, 0);
  std::string line = fmt::format(
      "{} {} ms{}: {}", pauses == 1 ? "a pause of" : fmt::format("{} pauses of up to", pauses),
      std::exchange(longest_, {}) / 1ms, in_pause_ ? " so far" : "",
      fmt::join(std::exchange(causes_, {}), "; "));
  if (const auto also = std::exchange(unreported_circumstances_, {}); !also.empty()) {
    line += fmt::format(". Meanwhile {}", fmt::join(also, "; "));
  }
  std::vector<std::string> waits;
  waits.reserve(tracks_.size());
  for (Track& track : tracks_) {
    waits.push_back(
        fmt::format("{} {}", track.stage.name, std::exchange(track.unreported, {}) / 1ms));
  }
  return fmt::format("{}. Longest waits in ms: {}", line, fmt::join(waits, ", "));
}

StageHistograms StageTimer::histograms() const {
  StageHistograms all;
  for (const Track& track : tracks_) all.emplace_back(track.stage.name, track.histogram);
  return all;
}

}  // namespace understudy::service
