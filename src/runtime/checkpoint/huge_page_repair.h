// Puts a server's dense memory on huge pages after a checkpoint.
//
// They make the next cut's fork many times quicker. But memory starts on small pages, since nobody
// knows how little of it will be touched, and the first write to a frozen huge page splits it for
// good. Only a process that shares the server's memory may join pages up unprivileged, and the
// server's own has no time to.
#pragma once

#include <array>
#include <vector>

#include "runtime/carrier/carrier.h"
#include "runtime/carrier/page_map.h"
#include "runtime/carrier/shared_futex.h"

namespace understudy::runtime {

// Of its 512. So huge pages add a fifteenth to the server's memory at most.
inline constexpr size_t kLeastPagesForHuge = 480;

class HugePageRepair {
 public:
  // In the server's carrier. Starts the helper process, which waits.
  explicit HugePageRepair(const Carrier& frozen);
  HugePageRepair(const HugePageRepair&) = delete;
  HugePageRepair& operator=(const HugePageRepair&) = delete;
  // Waits for the helper, which must have been told to begin.
  ~HugePageRepair();

  // Each is joined up if it is dense when its turn comes. The server cannot tell, whatever it has
  // done with those addresses since.
  void begin(std::vector<Address> huge_pages);

 private:
  enum State : uint32_t { kWaiting, kWorking, kDone };

  static int run_helper(void* repair);

  pid_t supervisor_;
  Fd frozen_;  // A pidfd.
  PageMap page_map_;
  FutexWord state_ = kWaiting;
  std::vector<Address> huge_pages_;
  alignas(16) std::array<uint8_t, 16 * kKiB> stack_;
};

}  // namespace understudy::runtime
