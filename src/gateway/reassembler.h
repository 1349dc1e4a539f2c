// Joins fragments (RFC 791, 8200), in bounded memory. It does no I/O and reads no clock.
#pragma once

#include <list>
#include <map>

#include "base/time.h"
#include "tcp/packet.h"

namespace understudy::gateway {

class Reassembler {
 public:
  static constexpr size_t kMostBytes = kMiB;
  static constexpr size_t kMostPackets = 256;

  // Returns the whole packet once this fragment completes it.
  std::optional<Bytes> add(const tcp::Fragment& fragment, Instant now);
  size_t bytes() const { return bytes_; }

 private:
  struct Partial {
    tcp::Fragment::Key key;
    Instant began;
    std::map<size_t, Bytes> pieces;  // By offset. None overlap.
    size_t held = 0;
    std::optional<size_t> size;
    uint32_t overtaken = 0;  // By fragments of its sender's other packets, since its own last.

    bool take(const tcp::Fragment& fragment);
    size_t cost() const;
  };
  using Place = std::list<Partial>::iterator;

  Place find_or_begin(const tcp::Fragment::Key& key, Instant now);
  Place drop(Place partial);

  std::list<Partial> partials_;  // Oldest first.
  size_t bytes_ = 0;
};

}  // namespace understudy::gateway
