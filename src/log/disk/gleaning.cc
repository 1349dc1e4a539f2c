#include "log/disk/gleaning.h"

#include <algorithm>

#include "base/overloaded.h"

namespace understudy::log {

void Gleaning::add(const SegmentFile& file, const Frame& frame) {
  const uint64_t sequence = frame.header.sequence;
  const Location place{sequence, frame.header.offset};
  const auto take_promise = [&](const Promise& promise) {
    if (std::tie(promise.epoch, place) < std::tie(promise_.epoch, promised_at_)) return;
    promise_ = promise;
    promised_at_ = place;
  };
  const auto take_note = [&](const Note& note) {
    if (place < noted_at_) return;
    note_ = note;
    noted_at_ = place;
  };
  for (const Frame::Item& item : frame.items) {
    const auto take_entry = [&](const StoredEntry& entry) {
      if (entry.base.position.index <= checkpoint_.base.position.index) return;
      found_.emplace(entry.base.position.index, Found{entry, {sequence, item.payload}});
      segments_[sequence] = {file, frame.end()};
    };
    const auto take_opening = [&](const Opening& opening) {
      take_promise(opening.promise);
      take_note(opening.note);
    };
    std::visit(Overloaded{take_entry, take_promise, take_opening, take_note, [](const auto&) {}},
               item.record);
  }
}

// Entries that were replaced are found too, so there may be several chains.
std::vector<const Gleaning::Found*> Gleaning::latest_chain() const {
  struct Link {
    Base base;
    const Found* found = nullptr;
    size_t previous = 0;
  };
  std::vector<Link> links{{checkpoint_.base}};
  size_t latest = 0;
  for (const auto& [index, found] : found_) {
    const auto& [base, size, hash] = found.entry;
    for (size_t at = links.size(); at-- > 0 && links[at].base.position.index + 1 >= index;) {
      if (extend(links[at].base, base.position, size, hash) != base) continue;
      if (base.position >= links[latest].base.position) latest = links.size();
      links.push_back({base, &found, at});
      break;
    }
  }
  std::vector<const Found*> chain;
  for (; latest != 0; latest = links[latest].previous) chain.push_back(links[latest].found);
  std::ranges::reverse(chain);
  return chain;
}

Survey Gleaning::from_checkpoint() const {
  Catalog catalog;
  catalog.apply(Reset{checkpoint_.base});
  for (const Found* found : latest_chain()) catalog.apply(found->entry, found->payload);
  Promise promise = promise_;
  promise.group = checkpoint_.group;
  promise.epoch = std::max(promise.epoch, catalog.extent().last.epoch);
  catalog.apply(promise);
  catalog.apply(note_);
  return {.catalog = std::move(catalog), .segments = segments_};
}

void Gleaning::improve(Survey& survey) const {
  Survey gleaned = from_checkpoint();
  const Position last = gleaned.catalog.extent().last;
  if (gleaned.catalog.entries().empty() || last <= survey.catalog.extent().last) return;
  survey.catalog = std::move(gleaned.catalog);
  survey.segments = std::move(gleaned.segments);
}

}  // namespace understudy::log
