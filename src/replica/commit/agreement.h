// A primary's tally of the digests that its backups report.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "replica/commit/digest_book.h"
#include "replica/group/provenance.h"

namespace understudy::replica {

class Agreement {
 public:
  void add(Slot backup, Index first, const std::vector<uint64_t>& digests);
  // Reports must not outlive the process that made them, whose disk may be gone.
  void forget(Slot backup);
  // Compares whatever this replica has now run too. Backups in `voiceless` can dissent, but confirm
  // only what the other backup does.
  void compare(const DigestBook& book, Slots voiceless = 0);

  // The highest entry after which some backup had the same digest.
  Index matched() const { return matched_; }
  // The highest whose digest two replicas have stored. Backups report only what they have.
  Index on_two_disks(Index stored_here) const;
  // Where a backup first differed, if its latest report still does.
  const std::optional<DigestAt>& dissent(Slot backup) const { return backups_.at(backup).dissent; }
  // Where both backups agree with each other and not with this replica.
  std::optional<Index> outvoted_at() const;

 private:
  struct Backup {
    std::deque<DigestAt> waiting;
    std::optional<DigestAt> dissent;
    Index last = 0;
    Index same = 0;
    Index matched = 0;  // As much of that as counts.
  };

  std::array<Backup, kReplicas> backups_;
  Index matched_ = 0;
};

}  // namespace understudy::replica
