// Decides which pages of a mapped memfd a process can reach, without splitting its mappings.
//
// It is a userfaultfd in the one form that needs no privilege. Touching a page that has not been
// shown, or storing to one that is protected, raises SIGBUS in the process itself. A host call that
// is given such a page fails with EFAULT instead.
#pragma once

#include "base/fd.h"
#include "runtime/carrier/layout.h"

namespace understudy::runtime {

// It concerns the process that made it, whichever asks. A fork inherits nothing of it.
class PageFaults {
 public:
  PageFaults();

  // Lasts until the range is mapped again.
  void catch_in(AddressRange range, bool stores_too);
  void stop_catching_in(AddressRange range);
  // The memfd must have these pages. Those that the process already has stay as they are.
  void show(AddressRange range);
  void set_protected(AddressRange range, bool is_protected);

 private:
  Fd faults_;
};

}  // namespace understudy::runtime
