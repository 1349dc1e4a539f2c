#include "log/disk/catalog.h"

#include "base/overloaded.h"

namespace understudy::log {

void Catalog::apply(const StoredRecord& record, Location payload) {
  std::visit(Overloaded{
                 [&](const Promise& promise) { promise_ = promise; },
                 [&](const Note& note) { note_ = note; },
                 [&](const StoredEntry& entry) { add(entry, payload); },
                 [&](const Trim& trimmed) { trim(trimmed.base); },
                 [&](const Reset& reset) {
                   entries_.clear();
                   base_ = reset.base;
                   last_ = base_.position.index;
                 },
                 [&](const Opening& opening) {
                   if (opening.last != last_) entries_.clear();
                   promise_ = opening.promise;
                   note_ = opening.note;
                   last_ = opening.last;
                   trim(opening.base);
                 },
             },
             record);
}

void Catalog::add(const StoredEntry& entry, Location payload) {
  const Index index = entry.base.position.index;
  if (index <= base_.position.index || index - 1 > last_) {
    throw DecodeError("entry {} is out of place", index);
  }
  while (!entries_.empty() && entries_.back().base.position.index >= index) entries_.pop_back();
  entries_.push_back({entry.base, payload, entry.size});
  last_ = index;
}

void Catalog::trim(const Base& base) {
  const Index through = base.position.index;
  if (through > last_) throw DecodeError("the log is trimmed beyond its end");
  while (!entries_.empty() && entries_.front().base.position.index <= through) entries_.pop_front();
  base_ = base;
}

const CatalogEntry* Catalog::find(Index index) const {
  if (index > last_ || last_ - index >= entries_.size()) return nullptr;
  return &entries_[entries_.size() - 1 - (last_ - index)];
}

const Base& Catalog::base_before(Index index) const {
  const CatalogEntry* previous = find(index - 1);
  INVARIANT(previous || index - 1 == base_.position.index);
  return previous ? previous->base : base_;
}

}  // namespace understudy::log
