#include "replica/process/local_storage.h"

#include "base/disk_turns.h"
#include "volume/stored.h"

namespace understudy::replica {
namespace {

// Reading a log at the start finds its damage early, which is worth a second on an ordinary disk.
constexpr uint64_t kMostLogRead = 384 * kMiB;

LogWait process_log_wait;

std::optional<log::Foothold> foothold_in(const StateFolder& state) {
  const std::optional<CheckpointNote> note = state.checkpoint();
  return note ? std::optional(log::Foothold{note->group, note->base}) : std::nullopt;
}

// Otherwise only a runtime frees space, and none runs without the log.
DiskShare make_room_for_log(const StateFolder& state) {
  if (DiskShare::measure(state.path()).free < kLeftForTheLog && state.checkpoint())
    volume::free_unused_attachments(state.volume());
  return DiskShare::measure(state.path());
}

}  // namespace

LocalStorage::LocalStorage(EventLoop& loop, Core& core, const Membership& membership,
                           const StateFolder& state)
    : core_(core),
      membership_(membership),
      state_(state),
      disk_(make_room_for_log(state)),
      store_(state.log(), loop, {.checkpoint = foothold_in(state), .most_read = kMostLogRead}),
      disk_watcher_(state.path(), measurer_of(disk_, loop)),
      scrubber_(loop, core, store_, state.volume(), membership),
      source_(loop, scrubber_, state.volume()),
      fetcher_(loop, core, scrubber_, state.volume()),
      examiner_(loop, core, state.volume()) {
  take_turns_with_log(&process_log_wait);
  if (const std::optional<Path>& folder = state.log_folder()) {
    logs_own_disk_ = DiskShare::measure(*folder);
    log_disk_watcher_.emplace(*folder, measurer_of(logs_own_disk_, loop));
    probe_.emplace(state.path());
  }
}

LocalStorage::~LocalStorage() {
  process_log_wait = Instant();
}

void LocalStorage::fall_back(const StateFolder& state) {
  log::Store::fall_back(state.log(), {.checkpoint = foothold_in(state)});
}

void LocalStorage::configure() {
  store_.set_room(log_room());
  scrubber_.configure(membership_);
}

void LocalStorage::hand_in_results() {
  std::vector<log::DiskResult> results;
  try {
    results = store_.take_results();
  } catch (const std::exception& error) {
    throw LogFailure("{}", error.what());
  }
  for (const log::DiskResult& result : results) core_.disk_finished(result);
}

void LocalStorage::turn(Instant now) {
  store_.set_checkpoint(core_.checkpoint());
  scrubber_.follow(core_.soundness(now));
  fetcher_.watch_source();
  const log::Node& node = core_.node();
  const Instant log_wait = lateness_.log_wait(node.oldest_unfinished_write(), node.write_latency(), now);
  process_log_wait = state_.log_folder() ? Instant() : log_wait;
  disk_watcher_.set_resting(core_.rests());
  if (log_disk_watcher_) log_disk_watcher_->set_resting(core_.rests());
  if (probe_) probe_->set_resting(core_.rests());
}

Instant LocalStorage::log_wait() {
  return process_log_wait;
}

log::Holdings LocalStorage::holdings() const {
  const log::Node& node = core_.node();
  return {node.first_index(), node.last(), node.has_state() ? node.last() : store_.fallback_end(),
          node.base_at(node.first_index()).position.epoch};
}

uint64_t LocalStorage::log_size() const {
  const config::Group& group = membership_.group();
  if (group.log_may_grow) return log_disk().fit_log(group.log_size);
  // A larger one would fill its device before it reached its limit.
  return state_.log_folder() ? std::min(group.log_size, log_disk().bytes() / 2) : group.log_size;
}

uint64_t LocalStorage::spare_log_room() const {
  return membership_.group().log_may_grow ? log_disk().spare_log_room() : 0;
}

uint64_t LocalStorage::log_room() const {
  return DiskShare::reserved_for_log(log_size()) + spare_log_room();
}

uint64_t LocalStorage::volume_room() const {
  return disk_.volume_room(state_.log_folder() ? 0 : log_size(),
                           membership_.group().server.memory_limit);
}

std::function<void(DiskShare)> LocalStorage::measurer_of(DiskShare& disk, EventLoop& loop) {
  return [&disk, &loop, this](const DiskShare& share) {
    loop.post([&disk, share, this] {
      disk = share;
      core_.disk_share_changed(log_size(), volume_room());
      store_.set_room(log_room());
    });
  };
}

std::optional<CheckpointNote> LocalStorage::stored_checkpoint() {
  fetcher_.release();
  return state_.checkpoint();
}

void LocalStorage::fetch_checkpoint(Slot peer, Index at_least) {
  fetcher_.fetch(membership_, peer, at_least);
}

std::optional<Duration> LocalStorage::time_left_to_copy() const {
  const std::optional<CheckpointFetcher::Progress> progress = fetcher_.progress();
  if (!progress || !progress->seconds_left) return std::nullopt;
  return 1s * static_cast<int64_t>(*progress->seconds_left);
}

// A checkpoint that could not be read at the start may have nothing wrong with it.
bool LocalStorage::mend_checkpoint() {
  if (!state_.is_marked_damaged()) {
    const std::optional<CheckpointNote> stored = state_.checkpoint();
    if (!stored || stored->group != core_.node().group()) return false;
  }
  fetcher_.mend(membership_);
  return true;
}

std::vector<Index> LocalStorage::checkpoints_being_copied() const {
  return disk_.has_slack() ? source_.being_copied() : std::vector<Index>();
}

std::vector<Index> LocalStorage::checkpoints_being_read() const {
  return disk_.has_slack() ? source_.being_read() : std::vector<Index>();
}

}  // namespace understudy::replica
