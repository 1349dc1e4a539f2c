// What this replica alone does to have blocks in its page cache before the server reads them. None
// of it is replicated or saved, and the server learns of it only through the log. See parking.h.
#pragma once

#include <memory>

#include "runtime/fs/warm_up.h"
#include "volume/loader.h"

namespace understudy::runtime::fs {

class Loads final : private volume::ReadWatch {
 public:
  explicit Loads(volume::Store& store);
  // From now on it notices misses, and tells the replica, which must have heard Restored.
  void watch_reads();
  volume::Store& blocks() const { return store_; }

  // A thread waits for it.
  void load(const Portion& portion);
  // One may soon. Nothing is done if it is warm or on its way, or if the disk is far behind.
  void read_ahead(const Portion& portion);
  // The file is being read in order at that block. If it was written in no order, a wide range
  // around it is read as it lies. Returns whether that is under way.
  bool sweeps(volume::Inode file, uint64_t block);
  // The primary has loaded it, and an entry that has yet to run says so.
  void will_be_logged(const Portion& portion);
  void was_logged(const Portion& portion);
  // For a replica that is behind, and has found that it lacks what the group takes to be warm.
  void warm_up(bool is_behind);

  // Now and then tries a warm block, to learn of evictions before the server waits for one.
  void probe();

  // If a part of it turns out to be missing, all of it is asked for at once.
  void will_read(const Portion& content) { reading_ = content; }

 private:
  void may_wait(const volume::Place& first, size_t blocks, volume::Cached cached) override;
  void has_read() override;
  void found_unsound(volume::Address address) override;
  void doubt(const Portion& missing);
  Portion& slot_for(const Portion& portion);

  volume::Store& store_;
  volume::Loader loader_;
  std::vector<Portion> begun_{4096};  // Some of those that have not been logged since, by hash.
  Portion reading_;
  std::deque<std::pair<Portion, Instant>> swept_;  // Lately, and when.
  Eras asked_eras_;
  WarmUp warm_up_;
  Instant warm_up_from_;
  uint64_t probes_ = 0;
  Duration probed_at_{};
};

void start_loads(volume::Store& store);
Loads& loads();

}  // namespace understudy::runtime::fs
