#include "replica/service_watch.h"

#include "replica/progress.h"

namespace understudy::replica {
namespace {

// A freeze of this machine says nothing of any stage.
constexpr Duration kLongestLook = 150ms;
constexpr Duration kOutage = 1s;

std::optional<uint64_t> place_of(HoldUp::Cause stage, const Progress& progress) {
  const auto if_it_has_work = [](bool has_work, uint64_t place) {
    return has_work ? std::optional(place) : std::nullopt;
  };
  if (!progress.leads) return std::nullopt;
  switch (stage) {
    case HoldUp::Cause::kCommit:
      return if_it_has_work(progress.committed < progress.appended, progress.committed);
    case HoldUp::Cause::kServer:
      return if_it_has_work(progress.executed < progress.delivered, progress.executed);
    case HoldUp::Cause::kRelease:
      return if_it_has_work(progress.first_held != 0 && progress.first_held <= progress.committed,
                            progress.first_held);
    default:
      return if_it_has_work(progress.link_is_full, progress.packets_sent);
  }
}

}  // namespace

void ServiceWatch::look(const Progress& progress, Duration distance, Instant now) {
  const Duration step = std::min(now - std::exchange(looked_at_, now), kLongestLook);
  next_bytes_ = progress.next_bytes;
  for (Stage& stage : stages_) {
    const std::optional<uint64_t> place = place_of(stage.still.cause, progress);
    const bool stands = std::exchange(stage.at, place) == place && place;
    stage.waited = stands ? stage.waited + step : 0ns;
    stage.still.wait = std::max(stage.waited - distance, 0ns);
  }
}

bool ServiceWatch::has_stopped(const Stage& stage) const {
  return stage.still.wait >= kOutage + time_to_carry(next_bytes_);
}

bool ServiceWatch::is_outage() const {
  return std::ranges::any_of(stages_, [this](const Stage& stage) { return has_stopped(stage); });
}

HoldUp ServiceWatch::standstill() const {
  return std::ranges::max(stages_, {}, [](const Stage& stage) { return stage.still.wait; }).still;
}

}  // namespace understudy::replica
