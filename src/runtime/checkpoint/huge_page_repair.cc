#include "runtime/checkpoint/huge_page_repair.h"

#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>

#include "runtime/carrier/carrier.h"
#include "runtime/carrier/raw_call.h"

namespace understudy::runtime {

HugePageRepair::HugePageRepair(const Carrier& frozen)
    : supervisor_(Carrier::supervisor().pid()),
      frozen_(static_cast<int>(syscall(SYS_pidfd_open, frozen.pid(), 0))) {
  const int flags = CLONE_VM | CLONE_FILES | CLONE_PARENT | SIGCHLD;
  if (!frozen_ || clone(run_helper, stack_.end(), flags, this) < 0) state_ = kDone;
}

HugePageRepair::~HugePageRepair() {
  while (state_ != kDone) usleep(1000);
}

void HugePageRepair::begin(std::vector<Address> huge_pages) {
  if (state_ == kDone) return;
  huge_pages_ = std::move(huge_pages);
  state_ = kWorking;
  wake_waiters(state_);
}

int HugePageRepair::run_helper(void* repair) {
  auto& self = *static_cast<HugePageRepair*>(repair);
  raw_call(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (raw_call(SYS_getppid) != self.supervisor_) return EXIT_FAILURE;
  while (self.state_ == kWaiting) {
    raw_call(SYS_futex, reinterpret_cast<Address>(&self.state_), FUTEX_WAIT, kWaiting);
  }
  // Until the frozen copy has ended, it shares every page.
  pollfd ended{.fd = self.frozen_.get(), .events = POLLIN};
  raw_call(SYS_poll, reinterpret_cast<Address>(&ended), 1, -1);
  for (const Address page : self.huge_pages_) {
    if (self.page_map_.count_unshared(page) < kLeastPagesForHuge) continue;
    for (const int advice : {MADV_HUGEPAGE, kMadviseCollapse, MADV_NOHUGEPAGE}) {
      raw_call(SYS_madvise, page, kHugePageSize, advice);
    }
  }
  Carrier::exit_after_storing(self.state_, kDone);
}

}  // namespace understudy::runtime
