// Brings blocks of a store that is in use into the host's page cache, many at a time, so that
// reading them later does not wait for the disk.
//
// It is only advice. It keeps nothing, pins nothing and passes over errors, and the blocks that it
// follows may meanwhile be freed and used again.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

#include "base/trial.h"
#include "volume/reach.h"
#include "volume/store.h"

namespace understudy::volume {

class Loader {
 public:
  // Called on the loader's threads. Each load() is followed by a call that names its portion.
  using Done = std::function<void(std::vector<Portion>)>;

  // Starts its threads.
  Loader(Store& store, Done done);

  // These are for the thread that uses the store. None of them reads.
  void load(const Portion& portion) { begin(portion, Manner::kTelling); }
  void load_quietly(const Portion& portion) { begin(portion, Manner::kQuiet); }
  // For a wide range of content that lies in no order: quietly reads, in the disk's own order, the
  // stretches that it fills much of. Only one may run at a time.
  void sweep(const Portion& portion) { begin(portion, Manner::kSweep); }
  // Quietly loads it. If that takes the disk for any content, it is what take_missed() next gives.
  void probe(const Portion& portion) { begin(portion, Manner::kProbe); }
  Portion take_missed();
  bool is_sweeping() const { return is_sweeping_; }
  // The last object of which a load has taken many reads, since the last sweep.
  Object scattered() const { return scattered_; }
  bool is_loading_any_of(const Portion& portion) const;
  // The portions under way, as a sum of their units.
  uint64_t backlog() const { return backlog_; }

 private:
  // The device's queue is filled without waiting, so these only notice that reads have ended. There
  // are several so that a slow read does not hide the end of others.
  static constexpr size_t kWaiters = 4;

  enum class Manner : uint8_t { kTelling, kQuiet, kProbe, kSweep };

  struct Lead {
    Place place;
    Pointer pointer;
    uint32_t reach = 0;
  };

  struct Job {
    Portion portion;
    Reaches reaches;
    Manner manner{};
    std::vector<Lead> leads;  // Not yet seen in the page cache.
    Instant asked = Clock::now(), started{};
  };

  struct Queue {
    std::deque<Job> jobs;
    std::condition_variable_any filled;
  };

  void begin(const Portion& portion, Manner manner);
  void sweep(Job& job, MutableBytes buffer);
  void find_leads(Job& job, uint32_t reach, const Slot& slot, const Place& place);
  void serve(Queue& queue, const std::stop_token& stop);
  std::deque<Job> take(Queue& queue, const std::stop_token& stop);
  void advance(Job& job, bool may_wait, MutableBytes buffer);
  Cached read(Address first, MutableBytes into, bool may_wait);
  void follow(const Job& job, const Lead& lead, ByteView block, std::vector<Lead>& into) const;

  Store& store_;
  const uint64_t seed_;
  const std::unique_ptr<DiskFile> file_;
  const Done done_;
  std::atomic<uint64_t> backlog_ = 0;
  std::atomic<bool> is_sweeping_ = false;
  std::atomic<Object> scattered_ = 0;
  mutable std::mutex mutex_;
  std::map<Portion, bool> loading_;  // And whether to tell of its end.
  Portion missed_;
  std::deque<std::pair<Instant, Portion>> due_;
  Queue fresh_;
  Queue started_;
  std::vector<std::jthread> threads_;
};

}  // namespace understudy::volume
