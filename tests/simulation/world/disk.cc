#include "tests/simulation/world/disk.h"

#include "base/overloaded.h"

namespace understudy::simulation {
namespace {

uint64_t bytes_of(const log::Write& write) {
  uint64_t bytes = 0;
  for (const log::Record& record : write.records) {
    if (const auto* entry = std::get_if<log::Entry>(&record)) bytes += entry->payload.size();
  }
  return bytes;
}

}  // namespace

void DiskImage::apply(const log::Record& record) {
  const Index first = base.position.index;
  std::visit(Overloaded{
                 [&](const log::Promise& stored) { promise = stored; },
                 [&](const log::Note& stored) { note = stored.bytes; },
                 [&](const log::Entry& entry) {
                   const Index index = entry.position.index;
                   INVARIANT(index > first && index <= last().index + 1);
                   entries.resize(index - first - 1);
                   entries.push_back(entry);
                 },
                 [&](const log::Reset& reset) {
                   base = reset.base;
                   entries.clear();
                 },
                 [&](const log::Trim& trim) {
                   const Index index = trim.base.position.index;
                   INVARIANT(index > first && index <= last().index);
                   entries.erase(entries.begin(),
                                 entries.begin() + static_cast<ptrdiff_t>(index - first));
                   base = trim.base;
                 },
             },
             record);
}

log::Recovered DiskImage::recover() const {
  log::Recovered recovered{promise, base, {}, {}, note};
  log::Base previous = base;
  for (const log::Entry& entry : entries) {
    previous = log::extend(previous, entry);
    recovered.entries.push_back(previous);
  }
  return recovered;
}

log::Holdings DiskImage::holdings(const std::optional<log::Base>& checkpoint) const {
  if (!checkpoint) return {base.position.index, last(), {}, base.position.epoch};
  const bool joins = checkpoint == base || std::ranges::count(recover().entries, *checkpoint) != 0;
  return {base.position.index, last(), joins ? last() : checkpoint->position, base.position.epoch};
}

Duration Disk::next_delay(uint64_t bytes) {
  const Duration work =
      world_.random.between(latency / 2, latency * 2) + time_for(bytes, bytes_per_second);
  return std::max(stuck_until_ - world_.now(), 0ns) + (world_.now() < shared_until_ ? 2 : 1) * work;
}

Duration Disk::in_background(uint64_t bytes) {
  const Duration span = time_for(bytes, bytes_per_second / 2);
  shared_until_ = std::max(shared_until_, world_.now() + span);
  return span;
}

void Disk::store(const log::Record& record) {
  image.apply(record);
  if (on_durable) on_durable(record);
}

void Disk::submit(log::DiskRequest request) {
  if (const auto* asked = std::get_if<log::Read>(&request)) {
    world_.count("log read back from disk");
    uint64_t bytes = 0;
    for (const log::Entry& entry : read(*asked).entries) bytes += entry.payload.size();
    machine_.post_after(next_delay(bytes), [this, asked = *asked] { on_result_(read(asked)); });
    return;
  }
  queued_.push_back(std::get<log::Write>(std::move(request)));
  queued_bytes_ += bytes_of(queued_.back());
  if (queued_.size() == 1) write_queued();
}

void Disk::write_queued() {
  world_.after(next_delay(queued_bytes_), [this, count = queued_.size(), life = machine_.life()] {
    if (life != machine_.life()) return;
    const uint64_t serial = queued_[count - 1].serial;
    for (size_t done = 0; done < count; ++done, queued_.pop_front()) {
      for (const log::Record& record : queued_.front().records) store(record);
      queued_bytes_ -= bytes_of(queued_.front());
    }
    machine_.post([this, serial] { on_result_(log::Written{serial}); });
    if (!queued_.empty()) write_queued();
  });
}

log::ReadBack Disk::read(const log::Read& read) const {
  if (read.may_fail && read.first <= unreadable && unreadable <= read.last) {
    world_.count("log found damaged for a peer");
    return {.serial = read.serial, .is_damaged = true};
  }
  log::ReadBack back{read.serial, {}};
  const Index base = image.base.position.index;
  for (Index index = read.first; index > base && index <= std::min(read.last, image.last().index);
       ++index) {
    back.entries.push_back(image.entries[index - base - 1]);
  }
  return back;
}

void Disk::lose_power() {
  size_t unfinished = 0;
  for (const log::Write& write : queued_) unfinished += write.records.size();
  size_t kept = world_.random.between(0, unfinished);
  if (kept < unfinished) world_.count(kept == 0 ? "unsynced writes lost" : "write torn");
  for (const log::Write& write : queued_) {
    for (size_t i = 0; i < write.records.size() && kept > 0; ++i, --kept) {
      store(write.records[i]);
    }
  }
  queued_.clear();
  queued_bytes_ = 0;
  stuck_until_ = shared_until_ = {};
}

void Disk::damage() {
  image.entries.resize(world_.random.between(0, image.entries.size()));
  const Epoch logged = image.last().epoch;
  const Epoch left = world_.random.between(logged, image.promise.epoch);
  // An earlier promise may be all that is left, but not one of an age that never was.
  const bool has_been =
      age_of(left) == age_of(logged) || age_of(left) == age_of(image.promise.epoch);
  image.promise.epoch = has_been ? left : logged;
  image.promise.floor = {};
  image.note = {};
  image.promise.incomplete = image.promise.group != 0;
}

}  // namespace understudy::simulation
