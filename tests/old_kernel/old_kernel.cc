// old-kernel COMMAND...: runs a command, and all that it starts, as on Linux 6.1 on AMD.
//
// Whatever Linux has added since fails as it does there, by number range where that is possible, so
// that a feature which the code starts to use is refused without being listed. A filter cannot read
// flags that are passed in memory, such as UFFDIO_API's, nor undo a change of behaviour. Those show
// only on the real kernel, which ./real-kernel boots.
#include <asm/prctl.h>
#include <netinet/in.h>
#include <seccomp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

namespace {

constexpr int kFirstNewCall = 451;
constexpr int kLastPlausibleCall = 511;

scmp_arg_cmp is(unsigned argument, uint32_t value, uint32_t mask = UINT32_MAX) {
  return {argument, SCMP_CMP_MASKED_EQ, mask, value};
}

void must(int result) {
  if (result >= 0) return;
  std::fprintf(stderr, "old-kernel: cannot filter system calls: %s\n", std::strerror(-result));
  std::exit(EXIT_FAILURE);
}

void refuse_what_is_new(scmp_filter_ctx filter) {
  const auto refuse = [&](int call, int error, std::vector<scmp_arg_cmp> tests) {
    must(seccomp_rule_add_exact_array(filter, SCMP_ACT_ERRNO(error), call, tests.size(),
                                      tests.data()));
  };
  const auto refuse_range = [&](int call, int error, unsigned argument, uint32_t first,
                                uint32_t last, std::vector<scmp_arg_cmp> tests = {}) {
    tests.emplace_back();
    for (uint32_t value = first; value <= last; ++value) {
      tests.back() = is(argument, value);
      refuse(call, error, tests);
    }
  };
  const auto refuse_flags = [&](int call, int error, unsigned argument, uint32_t flags) {
    for (uint32_t bit = 1; bit != 0; bit <<= 1) {
      if (flags & bit) refuse(call, error, {is(argument, bit, bit)});
    }
  };

  refuse(SYS_arch_prctl, ENODEV, {is(0, ARCH_SET_CPUID)});
  for (int call = kFirstNewCall; call <= kLastPlausibleCall; ++call) refuse(call, ENOSYS, {});
  refuse_range(SYS_madvise, EINVAL, 2, 26, 40);
  refuse_range(SYS_madvise, EINVAL, 2, 102, 110);  // Guard regions.
  refuse_range(SYS_prctl, EINVAL, 0, 65, 95);
  for (const int call : {SYS_setsockopt, SYS_getsockopt}) {
    refuse_range(call, ENOPROTOOPT, 2, 38, 60, {is(1, IPPROTO_TCP)});  // TCP_RTO_MIN_US is 45.
    refuse_range(call, ENOPROTOOPT, 2, 51, 60, {is(1, IPPROTO_IP)});
    refuse_range(call, ENOPROTOOPT, 2, 76, 100, {is(1, SOL_SOCKET)});
  }
  refuse(SYS_ioctl, ENOTTY, {is(1, 0xc060'6610)});     // PAGEMAP_SCAN
  refuse(SYS_ioctl, ENOTTY, {is(1, 0xc068'6611)});     // PROCMAP_QUERY
  refuse(SYS_ioctl, EINVAL, {is(1, 0xaa05, 0xffff)});  // UFFDIO_MOVE
  refuse(SYS_ioctl, EINVAL, {is(1, 0xaa08, 0xffff)});  // UFFDIO_POISON
  refuse(SYS_mmap, EINVAL, {is(3, 0x08, 0x0f)});       // MAP_DROPPABLE
  refuse_flags(SYS_memfd_create, EINVAL, 1, 0x18);     // MFD_NOEXEC_SEAL, MFD_EXEC
  refuse_flags(SYS_pidfd_open, EINVAL, 1, 0x80);       // PIDFD_THREAD
  refuse_flags(SYS_fallocate, EOPNOTSUPP, 1, 0x80);    // FALLOC_FL_WRITE_ZEROES
  refuse_flags(SYS_preadv2, EOPNOTSUPP, 5, 0xffe0);    // RWF_NOAPPEND and later
  refuse_flags(SYS_pwritev2, EOPNOTSUPP, 5, 0xffe0);
}

}  // namespace

int main(int count, char** arguments) {
  if (count < 2) {
    std::fputs("usage: old-kernel COMMAND...\n", stderr);
    return EXIT_FAILURE;
  }
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  must(seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ALLOW));
  must(seccomp_attr_set(filter, SCMP_FLTATR_CTL_NNP, geteuid() != 0));  // Root needs no such vow.
  refuse_what_is_new(filter);
  must(seccomp_load(filter));
  execvp(arguments[1], arguments + 1);
  std::perror(arguments[1]);
  return EXIT_FAILURE;
}
