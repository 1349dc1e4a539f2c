// The userfaultfd with which the runtime pages mapped files.
#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/fd.h"

namespace understudy::runtime {

// Empty if the host refuses, with the reason in errno.
inline Fd open_userfault() {
  Fd faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  uffdio_api wanted{.api = UFFD_API,
                    .features = UFFD_FEATURE_SIGBUS | UFFD_FEATURE_MISSING_SHMEM |
                                UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  if (faults && ioctl(faults.get(), UFFDIO_API, &wanted) != 0) faults.reset();
  return faults;
}

}  // namespace understudy::runtime
