#include "replica/commit/agreement.h"

#include <algorithm>

namespace understudy::replica {

void Agreement::add(Slot backup, Index first, const std::vector<uint64_t>& digests) {
  const bool started_again = first <= backups_.at(backup).last;
  if (started_again) forget(backup);
  Backup& reporter = backups_.at(backup);
  for (const uint64_t digest : digests) reporter.waiting.push_back({first++, digest});
  reporter.last = first - 1;
}

void Agreement::forget(Slot backup) {
  backups_.at(backup) = {};
}

void Agreement::compare(const DigestBook& book, Slots voiceless) {
  for (Backup& backup : backups_) {
    for (; !backup.waiting.empty(); backup.waiting.pop_front()) {
      const DigestAt report = backup.waiting.front();
      if (report.index <= book.verified()) continue;
      const DigestBook::Verdict verdict = book.compare(report);
      if (verdict == DigestBook::Verdict::kNotYetRun) break;
      if (verdict == DigestBook::Verdict::kSame) {
        backup.dissent.reset();
        backup.same = report.index;
      } else if (!backup.dissent) {
        backup.dissent = report;
      }
    }
  }
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    Backup& backup = backups_.at(slot);
    const Index others = std::max(backups_.at((slot + 1) % kReplicas).same,
                                  backups_.at((slot + 2) % kReplicas).same);
    backup.matched = (voiceless & only(slot)) != 0 ? std::min(backup.same, others) : backup.same;
    matched_ = std::max(matched_, backup.matched);
  }
}

Index Agreement::on_two_disks(Index stored_here) const {
  std::array<Index, kReplicas> sorted{};
  std::ranges::transform(backups_, sorted.begin(), &Backup::matched);
  std::ranges::sort(sorted);
  return std::clamp(stored_here, sorted[1], sorted[2]);
}

std::optional<Index> Agreement::outvoted_at() const {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const auto& first = dissent(slot);
    if (first && first == dissent((slot + 1) % kReplicas)) return first->index;
  }
  return std::nullopt;
}

}  // namespace understudy::replica
