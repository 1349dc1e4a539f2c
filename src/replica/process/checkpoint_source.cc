#include "replica/process/checkpoint_source.h"

#include "base/report.h"

namespace understudy::replica {
namespace {

constexpr size_t kMostKeptForReaders = 8;

}  // namespace

void CheckpointSource::accept(link::Link link) {
  const uint64_t caller = ++next_caller_;
  auto source = std::make_shared<volume::Source>(volume_);
  if (link.is_mirrors()) source->give_only_files();
  link.set_handlers({
      .message =
          [=, this](ByteView message) {
            reader_.submit([=, this, request = copy_of(message), came_at = Clock::now()] {
              answer(caller, *source, request, came_at);
            });
          },
      .down = [caller, this](const std::string&) { callers_.erase(caller); },
  });
  callers_[caller].link = std::move(link);
}

std::vector<Index> CheckpointSource::being_copied() const {
  std::vector<Index> indices;
  for (const auto& [number, caller] : callers_) {
    if (caller.offered) indices.push_back(*caller.offered);
  }
  return indices;
}

std::vector<Index> CheckpointSource::being_read() const {
  std::vector<Index> indices;
  for (size_t rank = 0; rank < kMostKeptForReaders; ++rank) {
    for (const auto& [number, caller] : callers_) {
      if (rank >= caller.held.size() || indices.size() == kMostKeptForReaders) continue;
      if (std::ranges::count(indices, caller.held[rank]) == 0) indices.push_back(caller.held[rank]);
    }
  }
  return indices;
}

void CheckpointSource::hang_up_on_readers() {
  std::erase_if(callers_, [](const auto& each) { return !each.second.held.empty(); });
}

void CheckpointSource::answer(uint64_t caller, volume::Source& source, ByteView request,
                              Instant came_at) {
  try {
    const bool was_sound = !source.has_met_damage();
    Bytes answer = source.answer(request, came_at);
    if (was_sound && source.has_met_damage()) scrubber_.copy_met_damage();
    loop_.post([caller, this, answer = std::move(answer), offered = source.offered(),
                held = source.held()] {
      if (!callers_.contains(caller)) return;
      callers_.at(caller).offered = offered;
      callers_.at(caller).held = held;
      callers_.at(caller).link.send_bytes(answer);
    });
  } catch (const std::exception& error) {
    if (dynamic_cast<const volume::Damaged*>(&error) != nullptr) scrubber_.copy_met_damage();
    loop_.post([caller, this, message = std::string(error.what())] {
      if (callers_.erase(caller) != 0) report_warning("cannot serve a checkpoint: {}", message);
    });
  }
}

}  // namespace understudy::replica
