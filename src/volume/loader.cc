#include "volume/loader.h"

#include <algorithm>
#include "volume/knobs.h"

namespace understudy::volume {
namespace {

constexpr size_t kLongestRun = 64;
constexpr size_t kMostJobsInARow = 16;
constexpr size_t kManyReads = 12;

// A sweep reads stretches of kLongestRun, if it wants at least this much of each.
constexpr size_t kLeastWantedOfAStretch = kLongestRun / 4;
constexpr size_t kStretchesInFlight = 32;

}  // namespace

Loader::Loader(Store& store, Done done, Doubted doubted)
    : store_(store),
      seed_(store.tree().seed()),
      file_(store.file().open_again(Access::kReadExactly)),
      done_(std::move(done)),
      doubted_(std::move(doubted)) {
  for (size_t i = 0; i <= kWaiters; ++i) {
    Queue& queue = i == 0 ? fresh_ : started_;
    threads_.emplace_back([this, &queue](const std::stop_token& stop) { serve(queue, stop); });
  }
}

void Loader::begin(const Portion& portion, Manner manner) {
  Job job{portion, reaches_of(portion), manner};
  for (uint32_t reach = 0; reach < job.reaches.size(); ++reach) {
    find_leads(job, reach, store_.tree().top(), {.height = kRootHeight});
  }
  std::unique_lock lock(mutex_);
  if (manner == Manner::kSweep) {
    is_sweeping_ = true;
  } else {
    const auto [loading, is_new] = loading_.try_emplace(portion);
    loading->second |= manner == Manner::kTelling;
    if (!is_new) return;
    backlog_ += portion.count;
  }
  Queue& queue = manner == Manner::kSweep ? started_ : fresh_;
  queue.jobs.push_back(std::move(job));
  lock.unlock();
  queue.filled.notify_one();
}

Portion Loader::take_missed() {
  const std::lock_guard lock(mutex_);
  return std::exchange(missed_, {});
}

bool Loader::is_loading_any_of(const Portion& portion) const {
  const std::lock_guard lock(mutex_);
  return std::any_of(loading_.lower_bound({portion.kind, portion.object}),
                     loading_.lower_bound({portion.kind, portion.object, portion.end()}),
                     [&](const auto& other) { return other.first.overlaps(portion); });
}

// Goes as far as the tree is in memory. What lies below is stored, and does not change.
void Loader::find_leads(Job& job, uint32_t reach, const Slot& slot, const Place& place) {
  if (slot.is_empty() || place.height < job.reaches[reach].lowest) return;
  if (!slot.node) {
    if (!store_.is_in_memory(slot.pointer) && !store_.tree().is_lost(slot.pointer)) {
      job.leads.push_back({place, slot.pointer, reach});
    }
  } else if (place.height > job.reaches[reach].lowest) {
    const std::vector<Slot>& children = slot.node->children;
    job.reaches[reach].for_each_branch(place, children.size(), [&](size_t branch) {
      const Slot& child = children[branch];
      find_leads(job, reach, child, child_of(place, branch, child.pointer.height));
    });
  }
}

void Loader::serve(Queue& queue, const std::stop_token& stop) {
  std::array<uint8_t, kLongestRun * kBlockSize> buffer;
  while (!stop.stop_requested()) {
    std::vector<Portion> finished;
    for (Job& job : take(queue, stop)) {
      if (job.manner == Manner::kSweep) {
        sweep(job, buffer);
        continue;
      }
      advance(job, &queue == &started_, buffer);
      std::unique_lock lock(mutex_);
      if (job.leads.empty()) {
        backlog_ -= job.portion.count;
        const bool tells = loading_.extract(job.portion).mapped();
        lock.unlock();
        if (!job.unsound.empty()) {
          doubted_(std::vector<Portion>(tells ? 1 : 0, job.portion), std::move(job.unsound));
        } else if (tells) {
          finished.push_back(job.portion);
        }
        continue;
      }
      started_.jobs.push_back(std::move(job));
      lock.unlock();
      started_.filled.notify_one();
    }
    if (!finished.empty()) done_(std::move(finished), &queue == &fresh_);
  }
}

std::deque<Loader::Job> Loader::take(Queue& queue, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  queue.filled.wait(lock, stop, [&] { return !queue.jobs.empty(); });
  const size_t most = &queue == &fresh_ ? kMostJobsInARow : 1;
  std::deque<Job> taken;
  for (; !queue.jobs.empty() && taken.size() < most; queue.jobs.pop_front()) {
    taken.push_back(std::move(queue.jobs.front()));
  }
  return taken;
}

// Waits at most for the reads that have been started, and starts all that they lead to.
void Loader::advance(Job& job, bool may_wait, MutableBytes buffer) {
  for (std::vector<Lead> found = std::exchange(job.leads, {}); !found.empty(); may_wait = false) {
    std::vector<Lead> leads = std::exchange(found, {});
    std::ranges::sort(leads, {}, [](const Lead& lead) { return lead.pointer.address; });
    size_t started = 0;
    for (std::span<const Lead> rest = leads; !rest.empty();) {
      const Address first = rest.front().pointer.address;
      size_t count = 1;
      while (count < std::min(rest.size(), kLongestRun) &&
             rest[count].pointer.address == first + count) {
        ++count;
      }
      const Cached cached = read(first, blocks_of(buffer, 0, count), may_wait);
      if (cached == Cached::kNo && job.manner == Manner::kProbe && rest.front().place.height == 0) {
        const std::lock_guard lock(mutex_);
        missed_ = job.portion;
      }
      if (cached == Cached::kYes) {
        for (size_t i = 0; i < count; ++i) follow(job, rest[i], block_of(buffer, i), found);
      } else {
        job.leads.insert(job.leads.end(), rest.begin(), rest.begin() + count);
        if (++started == kManyReads && job.portion.kind == Portion::Kind::kContent) {
          scattered_ = job.portion.object;
        }
      }
      rest = rest.subspan(count);
    }
  }
}

void Loader::sweep(Job& job, MutableBytes buffer) {
  const MutableBytes block = block_of(buffer, 0);
  mark("sweep", job.portion.object);
  std::map<Address, size_t> wanted;  // By stretch.
  while (!job.leads.empty()) {
    std::vector<Lead> index;
    for (const Lead& lead : std::exchange(job.leads, {})) {
      if (lead.place.height == 0) {
        ++wanted[lead.pointer.address / kLongestRun * kLongestRun];
      } else {
        file_->start_reading(index.emplace_back(lead).pointer.address * kBlockSize, kBlockSize);
      }
    }
    for (const Lead& lead : index) {
      read(lead.pointer.address, block, true);
      follow(job, lead, block, job.leads);
    }
  }
  mark("indexed", wanted.size());
  std::deque<Address> in_flight;
  for (const auto& [first, count] : wanted) {
    if (count < kLeastWantedOfAStretch) continue;
    file_->start_reading(first * kBlockSize, kLongestRun * kBlockSize);
    in_flight.push_back(first + kLongestRun - 1);
    if (in_flight.size() < size_t(KNOB("flight", kStretchesInFlight))) continue;
    read(in_flight.front(), block, true);
    in_flight.pop_front();
  }
  mark("swept");
  scattered_ = 0;
  is_sweeping_ = false;
}

// Anything but kYes means that it has only started to.
Cached Loader::read(Address first, MutableBytes into, bool may_wait) {
  const uint64_t offset = first * kBlockSize;
  if (!may_wait) {
    const Cached cached = file_->read_cached(into, offset);
    if (cached != Cached::kYes) file_->start_reading(offset, into.size());
    return cached;
  }
  try {
    file_->read(into, offset);
  } catch (const SystemError&) {
    // Those that cannot be read fail their hashes.
    std::ranges::fill(into, 0);
    for (size_t i = 0; into.size() > kBlockSize && i < into.size() / kBlockSize; ++i) {
      read(first + i, block_of(into, i), true);
    }
  }
  return Cached::kYes;
}

void Loader::follow(Job& job, const Lead& lead, ByteView block, std::vector<Lead>& into) const {
  const Reach& reach = job.reaches[lead.reach];
  if (!is_sound(block, lead.pointer, seed_)) {
    return job.unsound.push_back({lead.place, lead.pointer.hash});
  }
  if (lead.place.height <= reach.lowest) return;
  const std::vector<Pointer> children = decode_index(block, lead.pointer, seed_).value();
  reach.for_each_branch(lead.place, children.size(), [&](size_t branch) {
    const Pointer& child = children[branch];
    if (child.address == 0 || child.address == kBlank || child.height < reach.lowest) return;
    into.push_back({child_of(lead.place, branch, child.height), child, lead.reach});
  });
}

}  // namespace understudy::volume
