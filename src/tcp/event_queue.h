// A leader's events on their way to the log, and when they must leave. They are gathered where
// their entry will lie: on the heap while they are few, and otherwise in a Buffer.
#pragma once

#include "base/buffer.h"
#include "tcp/messages.h"

namespace understudy::tcp {

class EventQueue {
 public:
  // How long an event that nobody is waiting for may wait for company.
  static constexpr Duration kLongestDelay = 10ms;

  explicit EventQueue(uint32_t version = kLatestVersion) : version_(version) {}

  void add(const Event& event, Instant due) {
    Writer{latest_, nullptr, version_}(event);
    hasten(due);
  }
  // For what an earlier runtime's group can do without.
  template <class Hint>
  void add_hint(StreamId id, const Hint& hint, Instant now) {
    if (version_ >= Hint::kSince) add({id, hint}, now + kLongestDelay);
  }
  void add_data(StreamId id, event::Data data, Instant due);
  void hasten(Instant due) { due_ = std::min(due_, due); }

  size_t size() const { return in_slab_ + latest_.size() - kHeadRoom; }
  Instant due() const { return due_; }

  Events take();

 private:
  // For an entry's clocks and its usual controls.
  static constexpr size_t kHeadRoom = 64;

  void move_to_slab(ByteView more);

  uint32_t version_;
  // The head room and the events are the slab's last `in_slab_` bytes, and then `latest_`.
  Buffer slab_;  // Holds one entry after another, each from a block boundary.
  size_t in_slab_ = 0;
  Bytes latest_ = Bytes(kHeadRoom);
  Instant due_ = kNever;
};

}  // namespace understudy::tcp
