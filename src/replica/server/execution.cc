#include "replica/server/execution.h"

namespace understudy::replica {

Execution::Execution(Runtime& runtime, const tcp::Stack::Options& options,
                     const CheckpointNote& checkpoint, const runtime::Ran& restored, Instant now)
    : runtime_(runtime),
      note_(checkpoint),
      effects_(options, checkpoint.base.position.index, restored) {
  // A group's first checkpoint holds only files, and no runtime has counted entries yet.
  INVARIANT(restored.digest.index == 0 || restored.digest.index == executed());
  absorb(restored, now);
}

void Execution::deliver(const log::Entry& entry, const runtime::Entry& content,
                        std::vector<runtime::Kill> kills) {
  const Index index = entry.position.index;
  INVARIANT(index == delivered() + 1);
  waiting_bytes_ += waiting_.emplace_back(entry.payload.size() + kBytesPerEntry);
  for (const runtime::Control& control : content.controls) {
    if (const auto* start = std::get_if<runtime::Start>(&control)) {
      note_.cpu = start->cpu;
      ++note_.starts;
      started_at_ = index;
      note_.moves = false;
      note_.retired_at = 0;
    } else if (const auto* stop = std::get_if<runtime::Stop>(&control)) {
      note_.moves = stop->moves;
      if (first_stop_at_ <= started_at_) first_stop_at_ = index;
      note_.stop_timeout = stop->timeout;
    } else if (std::holds_alternative<runtime::Retire>(control)) {
      if (note_.retired_at == 0) note_.retired_at = index;
    } else if (const auto* next = std::get_if<runtime::Switch>(&control)) {
      note_.program = next->to;
      note_.moves = false;
      note_.retired_at = 0;
      is_switching_ = true;
    } else if (const auto* abandon = std::get_if<runtime::Abandon>(&control)) {
      runtime_.abandon(abandon->after_calls);
    } else if (const auto* loaded = std::get_if<runtime::Loaded>(&control)) {
      loads_.delivered(index, *loaded);
    }
  }
  if (content.real_time != 0ns) {
    const Times times{content.real_time, content.monotonic_time};
    note_.haste.follow(std::exchange(note_.times, times), times);
    if (started_at_ == index) note_.haste = {};
    note_.hold = content.late().seen;
  }
  runtime_.command(runtime::Run{index, entry.payload, std::move(kills)});
  effects_.delivered(entry.payload, content);
}

void Execution::ran(const runtime::Ran& ran, Instant now) {
  waiting_bytes_ -= waiting_.front();
  bytes_run_ += waiting_.front() - kBytesPerEntry;
  waiting_.pop_front();
  const bool had_exited = has_exited();
  absorb(ran, now);
  const bool exits = ran.exit_status || (has_exited() && !had_exited);
  if (exits) exited_at_ = ran.digest.index;
  effects_.ran(ran, exits, now);
}

void Execution::absorb(const runtime::Ran& ran, Instant now) {
  loads_.ran(ran, now);
  server_alive_ = ran.server_alive;
  stopping_ = ran.stopping;
  volume_ = ran.volume;
  runnable_ = ran.runnable;
  std::vector<uint32_t>& times = times_.microseconds;
  if (times.size() >= kMostTurnTimes) times.clear();
  times.insert(times.end(), ran.turn_times.begin(), ran.turn_times.end());
  times_.last = ran.last_turn;
  for (const uint32_t time : ran.turn_times) worked_ += time * 1us;
  next_timer_ = ran.next_timer;
}

}  // namespace understudy::replica
