#include "log/disk/fallback.h"

#include <algorithm>

namespace understudy::log {

bool Fallback::needs(uint64_t sequence) const {
  return std::ranges::count(stretches_, sequence, &Stretch::sequence) != 0;
}

void Fallback::rescue_from(const Catalog& catalog, const Record& record) {
  const auto* trim = std::get_if<Trim>(&record);
  if (!checkpoint_ || (!trim && !std::holds_alternative<Reset>(record))) return;
  const Index first = end()->position.index + 1;
  if (!catalog.find(first) || catalog.base_before(first) != end()) return;
  const Index last = trim ? trim->base.position.index : catalog.extent().last.index;
  for (Index index = first; index <= last; ++index) add(*catalog.find(index));
}

void Fallback::add(const CatalogEntry& entry) {
  if (has_entries() && stretches_.back().sequence == entry.payload.sequence) shorten();
  stretches_.push_back({entry.payload.sequence, entry.base});
}

}  // namespace understudy::log
