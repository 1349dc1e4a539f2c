#include "base/lineage.h"

#include <algorithm>
#include <tuple>

namespace understudy {
namespace {

// Every beat and every write of the log carries them. A disk from before that many uses of `trust`
// passes for foreign, which is safe.
constexpr size_t kMostHistories = 16;

}  // namespace

Lineage Lineage::at(Epoch epoch) const {
  if (age() == age_of(epoch)) return *this;
  Lineage unnamed;
  unnamed.begin({age_of(epoch)});
  return unnamed;
}

bool Lineage::descends_from(const Lineage& other) const {
  if (other.histories.empty()) return true;
  const History theirs = other.histories.back();
  return std::ranges::any_of(histories, [&](History own) {
    return own.age == theirs.age && (own.id == theirs.id || own.id == 0 || theirs.id == 0);
  });
}

void Lineage::follow(const Lineage& other) {
  const auto says = [](const Lineage& lineage) {
    const std::vector<History>& all = lineage.histories;
    return std::tuple(lineage.age(), !all.empty() && all.back().id != 0, all.size());
  };
  if (other.descends_from(*this) && says(other) > says(*this)) *this = other;
}

void Lineage::begin(History next) {
  if (next.age > age()) {
    if (histories.size() >= kMostHistories) histories.erase(histories.begin());
    histories.push_back(next);
  } else if (next.age == age() && !histories.empty() && histories.back().id == 0) {
    histories.back() = next;
  }
}

}  // namespace understudy
