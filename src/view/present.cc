#include "view/present.h"

#include <thread>

#include "base/report.h"

namespace understudy::view {
namespace {

constexpr Duration kLease = 500ms;
// The kernel counts in ticks, from when it has the reply.
constexpr Duration kLeaseMargin = 20ms;
// For this long after a failure, calls fail at once. A backup would otherwise wait for each file.
constexpr Duration kRestAfterFailure = 2s;

}  // namespace

std::shared_ptr<Version> Present::get() {
  if (version_ && Clock::now() < lease_end_) return version_;
  std::this_thread::sleep_until(lease_end_);
  tidy();
  // A file that is opened at a version which nobody keeps could fail halfway, so that is only a
  // last resort.
  const bool needs_next = !version_ || !is_kept_();
  if (needs_next || Clock::now() - as_of_ > max_age_ / 2) ask();
  if (needs_next && next_.valid()) take_next();
  tidy();
  if (version_) lease_end_ = Clock::now() + kLease;
  return version_;
}

std::shared_ptr<Version> Present::get_for(Inode inode) {
  return changed_.contains(inode) && !renew() ? nullptr : get();
}

// A checkpoint is put off until something is wanted that has changed. If nothing has, renewing
// takes none.
bool Present::catch_up() {
  if (has_arrived()) take_next();
  const auto changes = version_ && is_kept_() ? take_changes_() : std::nullopt;
  if (!changes) return renew();
  changed_.insert(changes->begin(), changes->end());
  changes_as_of_ = caught_up_at_ = Clock::now();
  const auto has_changed = [this](Inode inode) { return changed_.contains(inode); };
  return (!changed_.empty() && std::ranges::none_of(version_->above_top(), has_changed)) || renew();
}

bool Present::renew() {
  const Instant wanted = Clock::now();
  if (next_.valid()) take_next();
  ask();
  if (next_.valid()) take_next();
  caught_up_at_ = Clock::now();
  return as_of_ >= wanted;
}

void Present::require() {
  adopt(fetch());
}

Duration Present::lease() {
  if (Clock::now() < caught_up_at_ + kLease) return 0ns;
  remembered_until_ = lease_end_;
  return std::max<Duration>(lease_end_ - kLeaseMargin - Clock::now(), 0ns);
}

void Present::discard(const volume::FetchedFiles* overtaken) {
  if (version_ && &version_->fetched() == overtaken) version_.reset();
}

void Present::tidy() {
  if (Clock::now() < lease_end_) return;
  if (has_arrived()) take_next();
  if (!is_young(as_of_)) version_.reset();
}

bool Present::is_young(Instant as_of) const {
  return Clock::now() + kLease - as_of < max_age_;
}

bool Present::has_arrived() const {
  return next_.valid() && next_.wait_for(0s) == std::future_status::ready;
}

// A checkpoint that came too late is vouched for again at once, unless the files have changed.
Vouched Present::fetch() const {
  const Vouched first = supply_();
  return is_young(first.as_of) ? first : supply_();
}

void Present::ask() {
  if (next_.valid() || (!failure_.empty() && Clock::now() < failed_at_ + kRestAfterFailure)) return;
  next_ = std::async(std::launch::async, &Present::fetch, this);
}

void Present::adopt(const Vouched& vouched) {
  auto version = std::make_shared<Version>(vouched, top_);
  if (!version_ || !version->is_like(*version_)) std::this_thread::sleep_until(remembered_until_);
  if (!is_young(vouched.as_of)) throw Error("the group took too long to write a checkpoint");
  version_ = std::move(version);
  as_of_ = vouched.as_of;
  is_kept_ = vouched.is_kept;
  take_changes_ = vouched.take_changes;
  if (as_of_ >= changes_as_of_) changed_.clear();
}

void Present::take_next() try {
  adopt(next_.get());
  if (!std::exchange(failure_, {}).empty()) report_info("{} is shown again", top_.string());
} catch (const std::exception& error) {
  failed_at_ = Clock::now();
  if (std::exchange(failure_, error.what()) == failure_) return;
  report_warning("cannot bring {} up to date: {}", top_.string(), failure_);
}

}  // namespace understudy::view
