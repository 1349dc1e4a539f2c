// A simulated disk that serves the log's requests as log::Store does, and fails as disks do.
#pragma once

#include <deque>

#include "log/requests.h"
#include "tests/simulation/world/machine.h"

namespace understudy::simulation {

// What is durable. Copy it to keep an old disk.
struct DiskImage {
  void apply(const log::Record& record);
  log::Recovered recover() const;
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

  DiskImage image;
  Duration latency = 200us;
  std::function<void(const log::Entry&)> on_durable;

 private:
  Duration next_delay();
  void store(const log::Record& record);
  void write_queued();
  log::ReadBack read(const log::Read& read) const;

  Machine& machine_;
  World& world_;
  Callback on_result_;
  std::deque<log::Write> queued_;
  Duration stuck_until_{};
};

}  // namespace understudy::simulation
