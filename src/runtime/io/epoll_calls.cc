// epoll_create, epoll_ctl and the ways to wait.
#include "runtime/io/calls.h"
#include "runtime/io/timeouts.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/epoll.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/signals.h"

namespace understudy::runtime {
namespace {

constexpr uint32_t kAllowedIfExclusive =
    EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLWAKEUP | EPOLLET | EPOLLEXCLUSIVE;

Epoll& find_epoll(Thread& thread, int fd) {
  File& file = file_for_call(thread, fd);
  if (typeid(file) != typeid(Epoll)) fail(EINVAL);
  return static_cast<Epoll&>(file);
}

Result wait(Thread& thread, int fd, Address events, int most, std::optional<Duration> timeout) {
  if (most <= 0 || most > INT32_MAX / static_cast<int>(sizeof(epoll_event))) return -EINVAL;
  Epoll& epoll = find_epoll(thread, fd);
  const MutableBytes room = guest::reachable(events, most * sizeof(epoll_event), PROT_WRITE);
  if (room.size() < sizeof(epoll_event) && epoll.ready(thread) != 0) return -EFAULT;
  const int count = epoll.collect(thread, room);
  if (count > 0 || timed_out(thread, timeout)) return count;
  return block_on(thread, epoll.readers(), kBlockedNoRestart);
}

}  // namespace

Result sys_epoll_create(Thread& thread, int size) {
  return size > 0 ? sys_epoll_create1(thread, 0) : -EINVAL;
}

Result sys_epoll_create1(Thread& thread, int flags) {
  if ((flags & ~EPOLL_CLOEXEC) != 0) return -EINVAL;
  return install_file(thread, make<Epoll>(), flags != 0);
}

Result sys_epoll_ctl(Thread& thread, int epoll_fd, int operation, int fd, Address event_at) {
  const auto event =
      operation == EPOLL_CTL_DEL ? epoll_event{} : guest::read<epoll_event>(event_at);
  File* const file = find_file(thread, fd);
  if (file == nullptr || find_file(thread, epoll_fd) == nullptr) return -EBADF;
  if (!file->is_pollable()) return -EPERM;
  Epoll& epoll = find_epoll(thread, epoll_fd);
  if (file == &epoll) return -EINVAL;
  if ((event.events & EPOLLEXCLUSIVE) != 0 &&
      (operation != EPOLL_CTL_ADD || (event.events & ~kAllowedIfExclusive) != 0)) {
    return -EINVAL;
  }

  Interest* const interest = epoll.find(*file, fd);
  if (operation == EPOLL_CTL_ADD) {
    if (interest) return -EEXIST;
    return may_make_objects() ? epoll.add(thread, *file, fd, event) : -ENOMEM;
  }
  if (operation != EPOLL_CTL_MOD && operation != EPOLL_CTL_DEL) return -EINVAL;
  if (interest == nullptr) return -ENOENT;
  if (operation == EPOLL_CTL_DEL) {
    epoll.remove(*interest);
    return 0;
  }
  if (interest->is_exclusive()) return -EINVAL;
  epoll.modify(thread, *interest, event);
  return 0;
}

Result sys_epoll_wait(Thread& thread, int fd, Address events, int most, int milliseconds) {
  return wait(thread, fd, events, most, timeout_of(milliseconds));
}

Result sys_epoll_pwait(Thread& thread, int fd, Address events, int most, int milliseconds,
                       Address mask, size_t mask_size) {
  use_signal_mask_for_call(thread, mask, mask_size);
  return wait(thread, fd, events, most, timeout_of(milliseconds));
}

Result sys_epoll_pwait2(Thread& thread, int fd, Address events, int most, Address timeout,
                        Address mask, size_t mask_size) {
  const std::optional<Duration> limit = timeout_at<timespec>(timeout);
  use_signal_mask_for_call(thread, mask, mask_size);
  return wait(thread, fd, events, most, limit);
}

}  // namespace understudy::runtime
