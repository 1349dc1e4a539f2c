#include "base/free_memory.h"

#include <malloc.h>

#include <csignal>
#include <thread>

#include "base/buffer_pool.h"
#include "base/time.h"

namespace understudy {

void start_returning_free_memory() {
  // The thread must not be the one to take a signal that the process reads from a descriptor.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([] {
    for (;;) {
      process_pool().make_huge_pages_until(Clock::now() + 30s);
      malloc_trim(0);
      process_pool().sweep();
    }
  }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace understudy
