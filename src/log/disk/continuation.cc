#include "log/disk/continuation.h"

#include "base/report.h"
#include "log/disk/read_back.h"
#include "log/disk/salvage.h"

namespace understudy::log {
namespace {

// Enough to be worth a round trip, and little to hold in memory until it is written.
constexpr uint64_t kPortion = 8 * kMiB;

}  // namespace

bool Continuation::is_found(const Base& end) const {
  const Index next = end.position.index + 1;
  return found_.catalog.find(next) != nullptr && found_.catalog.base_before(next) == end;
}

void Continuation::search(const Base& end) {
  found_ = {};
  for (const Path& kept : logs_set_aside(folder_)) {
    Survey survey = glean_log(kept, {.base = end}, Frames::kDamagedToo);
    if (survey.catalog.extent().last <= found_.catalog.extent().last) continue;
    source_ = kept;
    found_ = std::move(survey);
  }
}

std::vector<Entry> Continuation::after(const Base& end) {
  std::vector<Entry> entries;
  try {
    if (!is_found(end)) search(end);
    const Index last = found_.catalog.extent().last.index;
    for (Base reached = end; is_found(reached) && reached.bytes < end.bytes + kPortion;) {
      const Run run = locate(found_.catalog, found_.segments, reached.position.index + 1, last);
      if (run.entries.empty()) break;
      read_run(source_, run, entries);
      reached = run.entries.back().base;
    }
  } catch (const Error& error) {
    report_warning("cannot read any more of a damaged log: {}", error.what());
    found_ = {};
  }
  return entries;
}

}  // namespace understudy::log
