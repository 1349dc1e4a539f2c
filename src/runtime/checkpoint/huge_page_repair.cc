#include "runtime/checkpoint/huge_page_repair.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>

#include "runtime/carrier/carrier.h"

namespace understudy::runtime {
namespace {

// The helper has the carrier's thread-local storage, so it must not set errno.
int64_t raw_call(int64_t number, uint64_t first = 0, uint64_t second = 0, uint64_t third = 0) {
  asm volatile("xor %%r10d, %%r10d; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third)
               : "rcx", "r10", "r11", "memory");
  return number;
}

}  // namespace

HugePageRepair::HugePageRepair() : supervisor_(Carrier::supervisor().pid()) {
  const int flags = CLONE_VM | CLONE_FILES | CLONE_PARENT | SIGCHLD;
  if (clone(run_helper, stack_.end(), flags, this) < 0) state_ = kDone;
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
  for (const Address page : self.huge_pages_) {
    for (const int advice : {MADV_HUGEPAGE, kMadviseCollapse, MADV_NOHUGEPAGE}) {
      raw_call(SYS_madvise, page, kHugePageSize, advice);
    }
  }
  Carrier::exit_after_storing(self.state_, kDone);
}

}  // namespace understudy::runtime
