// When the log's next write starts. It waits for the server to run its first entry, so that one
// write stores both the entry and its digest. journal/one-wait.md has the figures.
#pragma once

#include <optional>

#include "base/time.h"
#include "log/protocol/node.h"

#include "base/knob.h"
namespace understudy::replica {

class WriteTiming {
 public:
  // How far a server that keeps up has run, and how long its oldest entry has waited.
  struct Server {
    Index executed = 0;
    Duration lag{};
  };

  // Call it on every turn. `server` is empty if no digest is to be expected.
  bool is_due(const std::optional<log::Unwritten>& unwritten, const std::optional<Server>& server,
              Instant now) {
    if (!unwritten) return false;
    deadline_ = std::min(deadline_, now + kLongestWait);
    return now >= deadline_ || !unwritten->entries_only || unwritten->bytes >= kBulk * knob(7, 1) || !server ||
           server->executed >= unwritten->first || server->lag >= kLongestWait;
  }

  void written() { deadline_ = kNever; }
  Instant deadline() const { return deadline_; }

 private:
  static constexpr Duration kLongestWait = 2ms;
  // The disk and the server each take longer over this much than a digest's own write does.
  static constexpr uint64_t kBulk = 256 * kKiB;

  Instant deadline_ = kNever;
};

}  // namespace understudy::replica
