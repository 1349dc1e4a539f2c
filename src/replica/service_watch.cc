#include "replica/service_watch.h"

#include "replica/progress.h"

namespace understudy::replica {
namespace {

constexpr Duration kOutage = 1s;

std::optional<uint64_t> place_of(Cause stage, const Progress& progress) {
  const auto if_it_has_work = [](bool has_work, uint64_t place) {
    return has_work ? std::optional(place) : std::nullopt;
  };
  if (!progress.leads) return std::nullopt;
  switch (stage) {
    case Cause::kCommit:
      return if_it_has_work(progress.committed < progress.appended, progress.committed);
    case Cause::kServer:
      return if_it_has_work(progress.executed < progress.delivered, progress.executed);
    case Cause::kRelease:
      return if_it_has_work(progress.first_held != 0 && progress.first_held <= progress.committed,
                            progress.first_held);
    default:
      return if_it_has_work(progress.link_is_full, progress.packets_sent);
  }
}

}  // namespace

void ServiceWatch::look(const Progress& progress, Duration distance, Duration awake) {
  next_bytes_ = progress.next_bytes;
  for (Stage& stage : stages_) {
    const std::optional<uint64_t> place = place_of(stage.still.cause, progress);
    const bool stands = std::exchange(stage.at, place) == place && place;
    stage.waited = stands ? stage.waited + awake : 0ns;
    stage.still.wait = std::max(stage.waited - distance, 0ns);
  }
}

bool ServiceWatch::has_stopped(const Stage& stage) const {
  return stage.still.wait >= kOutage + time_to_carry(next_bytes_);
}

bool ServiceWatch::is_outage() const {
  return std::ranges::any_of(stages_, [this](const Stage& stage) { return has_stopped(stage); });
}

bool ServiceWatch::only_the_server_has_stopped() const {
  return std::ranges::all_of(stages_, [this](const Stage& stage) {
    return has_stopped(stage) == (stage.still.cause == Cause::kServer);
  });
}

Waits ServiceWatch::waits() const {
  Waits waits;
  for (const Stage& stage : stages_) waits[stage.still.cause] = stage.still.wait;
  return waits;
}

HoldUp ServiceWatch::standstill() const {
  return std::ranges::max(stages_, {}, [](const Stage& stage) { return stage.still.wait; }).still;
}

}  // namespace understudy::replica
