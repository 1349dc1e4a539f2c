// Gateways send their large batches to all three replicas. A primary therefore sends a backup only
// a recipe for a large entry: literal pieces, and references into the backup's own copies.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>

#include "link/gateway/protocol.h"
#include "log/entry.h"
#include "tcp/stack.h"

namespace understudy::replica {

struct Reference {
  tcp::Route route = 0;
  uint64_t serial = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
};

struct Recipe {
  struct Step {
    Bytes literal;
    std::optional<Reference> then;
  };

  uint64_t hash = 0;
  std::vector<Step> steps;  // None if the entry is sent in full.
};

class BulkCopies {
 public:
  // A primary notes where the payloads of a batch lie. A backup keeps the batch.
  void take(tcp::Route route, const link::Inbound& inbound);
  void on_arrival(std::function<void()> arrived) { arrived_ = std::move(arrived); }

  Recipe describe(const log::Entry& entry, Slot backup) const;

  // Whether a copy that the recipe needs may still be on its way.
  bool awaits(const Recipe& recipe) const;
  // Empty if a piece is missing or the hash differs. Earlier copies are dropped.
  std::optional<log::Entry> assemble(Position position, const Recipe& recipe);

 private:
  struct Source {
    Reference reference;
    uint8_t holders = 0;
  };

  struct Copies {
    std::map<uint64_t, SharedBytes> by_serial;
    uint64_t latest = 0;
    size_t bytes = 0;

    void drop_first();
  };

  void note_sources(tcp::Route route, const link::Inbound& inbound);
  std::optional<ByteView> find(const Reference& reference) const;

  std::unordered_map<uint64_t, Source> sources_;  // By fingerprint.
  std::deque<uint64_t> noted_;
  std::map<tcp::Route, Copies> copies_;
  std::function<void()> arrived_;
};

}  // namespace understudy::replica
