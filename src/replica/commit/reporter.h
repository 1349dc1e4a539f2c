// Puts this replica's digests on its disk, and only then lets them count towards releasing output.
// So whatever a client has seen, two disks hold a digest that every later primary must match.
#pragma once

#include <optional>

#include "replica/context.h"

namespace understudy::replica {

class Reporter {
 public:
  explicit Reporter(const Context& context) : context_(context) {}

  // On a backup, sends the primary what the disk now holds. Then starts the next write.
  void turn(Instant now);
  void write_finished() { stored_ = std::exchange(writing_, std::nullopt).value_or(0); }
  // The primary may have dropped the reports so far.
  void report_again() { reported_ = 0; }

  // The last entry whose digest, from the present life of the runtime, is on the disk.
  Index stored() const { return stored_; }

 private:
  void report(Slot primary, Instant now);
  void store(Claim offer);

  Context context_;
  Claim offered_;                 // In the latest write.
  std::optional<Index> writing_;  // What that write will make of `stored_`.
  Index stored_ = 0;
  Index reported_ = 0;
};

}  // namespace understudy::replica
