// A simulated disk that serves the log's requests as log::Store does, and fails as disks do.
#pragma once

#include <deque>

#include "log/protocol/trust.h"
#include "log/requests.h"
#include "tests/simulation/world/machine.h"

namespace understudy::simulation {

// What is durable. Copy it to keep an old disk.
struct DiskImage {
  void apply(const log::Record& record);
  log::Recovered recover() const;
  // As log::Store does, if it had room to keep no entry.
  void fall_back(const log::Base& checkpoint) {
    promise = promise.giving_up(last());
    apply(log::Reset{checkpoint});
  }
  log::Holdings holdings(const std::optional<log::Base>& checkpoint) const;
  Position at(Index index) const {
    return index == base.position.index ? base.position
                                        : entries.at(index - base.position.index - 1).position;
  }
  Position last() const { return entries.empty() ? base.position : entries.back().position; }

  log::Promise promise;
  Bytes note;
  log::Base base;
  std::deque<log::Entry> entries;
};

class Disk {
 public:
  using Callback = std::function<void(const log::DiskResult&)>;

  Disk(Machine& machine, Callback on_result)
      : machine_(machine), world_(machine.world()), on_result_(std::move(on_result)) {}

  void submit(log::DiskRequest request);
  // Keeps some prefix of the unfinished records.
  void lose_power();
  // What log::Store makes of damage in the middle of the log.
  void damage();
  void stick(Duration span) { stuck_until_ = world_.now() + span; }
  // Of the entries that wait in memory to be written.
  uint64_t queued_bytes() const { return queued_bytes_; }
  // Returns how long that takes. Meanwhile the log has half of the disk.
  Duration in_background(uint64_t bytes);

  DiskImage image;
  Index unreadable = 0;  // For peers.
  Duration latency = 200us;
  uint64_t bytes_per_second = 0;  // Zero for no limit.
  std::function<void(const log::Record&)> on_durable;

 private:
  Duration next_delay(uint64_t bytes = 0);
  void store(const log::Record& record);
  void write_queued();
  log::ReadBack read(const log::Read& read) const;

  Machine& machine_;
  World& world_;
  Callback on_result_;
  std::deque<log::Write> queued_;
  uint64_t queued_bytes_ = 0;
  Duration stuck_until_{};
  Duration shared_until_{};
};

}  // namespace understudy::simulation
