// The entries that continue the replica's checkpoint, after the log has begun again beyond it.
// Until a newer checkpoint has arrived, they and the old one are all that the disk could serve
// from.
#pragma once

#include "log/disk/catalog.h"

namespace understudy::log {

class Fallback {
 public:
  Fallback() = default;
  explicit Fallback(std::optional<Base> checkpoint) : checkpoint_(checkpoint) {}

  const std::optional<Base>& checkpoint() const { return checkpoint_; }
  // Nothing without a checkpoint.
  std::optional<Base> end() const {
    return stretches_.empty() ? checkpoint_ : stretches_.back().last;
  }
  // The same, or as far as a log that was set aside goes.
  std::optional<Position> reach() const {
    return checkpoint_ ? std::optional(std::max(end()->position, elsewhere_)) : std::nullopt;
  }
  bool has_entries() const { return !stretches_.empty(); }
  bool needs(uint64_t sequence) const;

  // Takes over what the catalog is about to drop for that record.
  void rescue_from(const Catalog& catalog, const Record& record);
  // The entry must follow end().
  void add(const CatalogEntry& entry);
  void add_elsewhere(Position last) { elsewhere_ = std::max(elsewhere_, last); }
  // Gives up the entries of its last segment.
  void shorten() { stretches_.pop_back(); }

 private:
  struct Stretch {
    uint64_t sequence = 0;
    Base last;
  };

  std::optional<Base> checkpoint_;
  std::vector<Stretch> stretches_;
  Position elsewhere_;
};

}  // namespace understudy::log
