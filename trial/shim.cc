#include <dlfcn.h>
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdlib>
#include <ctime>
#include <algorithm>
extern "C" int io_uring_submit(io_uring* ring) {
  static const auto kSubmit = reinterpret_cast<int (*)(io_uring*)>(dlsym(RTLD_NEXT, "io_uring_submit"));
  static volatile int* c = (int*)mmap(0,4096,PROT_READ,MAP_SHARED,open(getenv("SLOW_CTL"),O_RDONLY|O_CLOEXEC),0);
  static long long busy=0;
  io_uring_sqe* first = &ring->sq.sqes[(ring->sq.sqe_tail - 1) & *ring->sq.kring_mask];
  if ((!c[0] && !c[1]) || first->opcode!=IORING_OP_WRITE) return kSubmit(ring);
  timespec t; clock_gettime(CLOCK_MONOTONIC,&t); long long now=t.tv_sec*1000000000LL+t.tv_nsec;
  busy=std::max(busy,now)+(c[1]?first->len*1000LL/c[1]:0);
  long long d=busy-now+c[0]*1000000LL;
  if (c[2]) { long long p=now/1000000%1000; if (p<c[2]) d+=(c[2]-p)*1000000LL; }
  __kernel_timespec delay{d/1000000000,d%1000000000};
  *io_uring_get_sqe(ring) = *first;
  io_uring_prep_timeout(first, &delay, 0, IORING_TIMEOUT_ETIME_SUCCESS);
  io_uring_sqe_set_flags(first, IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS);
  return kSubmit(ring);
}
