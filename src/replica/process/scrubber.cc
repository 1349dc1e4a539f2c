#include "replica/process/scrubber.h"

#include "base/disk_turns.h"
#include "base/report.h"
#include "replica/process/lenders.h"

namespace understudy::replica {
namespace {

// The log's writes wait behind at most one step.
constexpr uint64_t kStep = 256 * kKiB;
// Bytes a second.
constexpr double kSlowest = 4 * kMiB;
constexpr double kFastest = 64 * kMiB;
constexpr double kInHaste = 256 * kMiB;
constexpr Duration kIdleRest = 1s;
constexpr Duration kRestAfterFailure = 10s;
constexpr Duration kSaveInterval = 60s;
constexpr Duration kMendingRetry = 5s;
constexpr size_t kMostForTheRuntime = 128;
// Even an idle group replaces its log within an hour, so the volume's interval would miss it.
constexpr Duration kLongestLogRest = 5min;

Duration real_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

// However slow the disk, a scrub has it for at most half of the time.
Duration rest_after(uint64_t bytes, Duration took, double pace) {
  return std::max(took, std::chrono::duration_cast<Duration>(1s * (bytes / pace)) - took);
}

}  // namespace

Scrubber::Scrubber(EventLoop& loop, Core& core, log::Store& log, Path volume, Membership membership)
    : loop_(loop),
      core_(core),
      log_(log),
      volume_(std::move(volume)),
      membership_(std::move(membership)),
      scrub_(volume_),
      next_save_(Clock::now() + kSaveInterval),
      thread_([this](const std::stop_token& stop) { run(stop); }),
      log_thread_([this](const std::stop_token& stop) { run_on_log(stop); }) {}

void Scrubber::configure(Membership membership) {
  const std::lock_guard lock(mutex_);
  membership_ = std::move(membership);
}

void Scrubber::copy_met_damage() {
  loop_.post([this] { core_.replace_checkpoint(false); });
  hurry();
}

void Scrubber::hurry() {
  const std::lock_guard lock(mutex_);
  hurry_wanted_ = true;
  wake_.notify_all();
}

Scrubber::Figures Scrubber::figures() const {
  const std::lock_guard lock(mutex_);
  Figures figures = figures_;
  figures.blocks_mended += log_flaws_.mended;
  figures.blocks_damaged += log_flaws_.left;
  return figures;
}

Duration Scrubber::interval() const {
  const std::lock_guard lock(mutex_);
  return membership_.group().scrub_interval;
}

void Scrubber::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Duration rest = soundness_.load().own ? work(stop) : kIdleRest;
    std::unique_lock lock(mutex_);
    figures_.last_pass = scrub_.position().last_pass;
    figures_.progress = std::min(1.0, static_cast<double>(scrub_.position().blocks_checked) /
                                          std::max<uint64_t>(scrub_.blocks_stored(), 1));
    figures_.blocks_damaged = scrub_.flaws();
    wake_.wait_for(lock, stop, rest, [this] { return hurry_wanted_; });
    if (std::exchange(hurry_wanted_, false) && !std::exchange(hurrying_, true)) scrub_.rewind();
  }
}

Duration Scrubber::work(const std::stop_token& stop) {
  try {
    const size_t flaws = scrub_.flaws();
    const Duration rest = check();
    const bool found_more = scrub_.flaws() > flaws;
    if (found_more || (flaws > 0 && Clock::now() >= next_mending_)) mend(stop);
    if (found_more && scrub_.flaws() > flaws) {
      report_error("{} damaged blocks in {} could not be mended yet", scrub_.flaws(),
                   volume_.string());
    }
    return rest;
  } catch (const volume::Damaged& damage) {
    report_error("{}", damage.what());
    rebuild(damage.what());
    return kRestAfterFailure;
  } catch (const std::exception& error) {
    report_warning("cannot check the stored blocks: {}", error.what());
    return kRestAfterFailure;
  }
}

// A pass takes at most half of the interval, and the next starts half an interval after its end.
Duration Scrubber::check() {
  const volume::Scrub::Position& position = scrub_.position();
  const Duration half = interval() / 2;
  const uint64_t before = position.blocks_checked;
  // A clock that was set back must not put it off.
  const bool is_due = !position.last_pass || abs(real_time() - *position.last_pass) >= half;
  if (before == 0 && !is_due && !hurrying_) return std::min(kIdleRest, half);
  const DiskTurn turn(hurrying_ ? Urgency::kHurried : Urgency::kSpare, kStep);
  const Instant start = Clock::now();
  const bool ended = scrub_.advance(kStep / volume::kBlockSize, real_time());
  const Duration took = Clock::now() - start;
  if (start >= next_save_) {
    next_save_ = start + kSaveInterval;
    scrub_.save_position();
  }
  const double needed = scrub_.blocks_stored() * volume::kBlockSize / (half / 1.0s);
  // The server's writes to the file wait for each read of the device.
  const double fastest = soundness_.load().own_is_strained ? kSlowest : kFastest;
  const double pace = hurrying_ ? kInHaste : std::clamp(needed, kSlowest, fastest);
  hurrying_ &= !ended;
  const std::lock_guard lock(mutex_);
  figures_.passes += ended ? 1 : 0;
  figures_.bytes_checked = scrub_.blocks_read() * volume::kBlockSize;
  return rest_after(kStep, took, pace);
}

void Scrubber::mend(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const std::vector<volume::Lender> lenders{peers_as_lender(membership_, stop)};
  lock.unlock();
  const volume::Scrub::Mending mending = scrub_.mend(lenders);
  next_mending_ = Clock::now() + kMendingRetry;
  if (mending.mended > 0) {
    report_warning("mended {} damaged blocks in {} from a peer; check this disk", mending.mended,
                   volume_.string());
  }
  if (mending.needs_rebuild) rebuild(*mending.needs_rebuild);
  // The running server has what the block should hold.
  if (scrub_.has_flaw_in(volume::kAttachments)) {
    loop_.post([this] { core_.replace_checkpoint(true); });
  }
  std::vector<volume::BlockName> bad;
  for (const auto& [part, place, pointer] : scrub_.bad_blocks()) {
    if (part == volume::kFiles && bad.size() < kMostForTheRuntime)
      bad.push_back({place, pointer.hash});
  }
  loop_.post([this, bad] { bad_blocks_ = bad; });
  lock.lock();
  figures_.blocks_mended += mending.mended;
}

void Scrubber::rebuild(const std::string& reason) {
  const Soundness soundness = soundness_;
  if (!soundness.own || !soundness.of_a_peer) return;
  volume::mark_damage(volume_, reason);
  loop_.post([this, reason] { core_.checkpoint_is_damaged(reason, Clock::now()); });
}

// The replica read the whole log when it started.
void Scrubber::run_on_log(const std::stop_token& stop) {
  for (Duration rest = std::min(interval() / 2, kLongestLogRest);; rest = check_log()) {
    std::unique_lock lock(mutex_);
    if (wake_.wait_for(lock, stop, rest, [&] { return stop.stop_requested(); })) return;
  }
}

Duration Scrubber::check_log() try {
  const Instant start = Clock::now();
  const uint64_t bytes = log_.scrub();
  const Duration took = Clock::now() - start;
  const log::Flaws flaws = log_.flaws();
  const Duration between_passes = std::min(interval() / 2, kLongestLogRest);
  const std::lock_guard lock(mutex_);
  log_flaws_ = flaws;
  if (flaws.left == 0) return bytes > 0 ? rest_after(bytes, took, kSlowest) : between_passes;
  loop_.post([this] { core_.log_is_damaged(); });
  return kMendingRetry;
} catch (const std::exception& error) {
  report_warning("cannot check the stored log: {}", error.what());
  return kRestAfterFailure;
}

}  // namespace understudy::replica
