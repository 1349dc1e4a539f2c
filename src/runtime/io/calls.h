// The handlers that calls.def names.
#pragma once

#include <cstddef>

#include "runtime/kernel/call.h"

namespace understudy::runtime {

Result sys_close(Thread& thread, int fd);
Result sys_close_range(Thread& thread, uint32_t first, uint32_t last, uint32_t flags);
Result sys_dup(Thread& thread, int fd);
Result sys_dup2(Thread& thread, int fd, int new_fd);
Result sys_dup3(Thread& thread, int fd, int new_fd, int flags);
Result sys_flock(Thread& thread, int descriptor, int operation);
Result sys_fcntl(Thread& thread, int fd, int command, uint64_t argument);
Result sys_ioctl(Thread& thread, int fd, uint32_t request, uint64_t argument);

Result sys_read(Thread& thread, int fd, Address buffer, size_t size);
Result sys_write(Thread& thread, int fd, Address buffer, size_t size);
Result sys_pread64(Thread& thread, int fd, Address buffer, size_t size, uint64_t offset);
Result sys_pwrite64(Thread& thread, int fd, Address buffer, size_t size, uint64_t offset);
Result sys_readv(Thread& thread, int fd, Address iovecs, uint32_t count);
Result sys_writev(Thread& thread, int fd, Address iovecs, uint32_t count);
Result sys_preadv(Thread& thread, int fd, Address iovecs, uint32_t count, uint64_t offset);
Result sys_pwritev(Thread& thread, int fd, Address iovecs, uint32_t count, uint64_t offset);
Result sys_preadv2(Thread& thread, int fd, Address iovecs, uint32_t count, int64_t offset, uint64_t,
                   int flags);
Result sys_pwritev2(Thread& thread, int fd, Address iovecs, uint32_t count, int64_t offset,
                    uint64_t, int flags);
Result sys_lseek(Thread& thread, int fd, int64_t offset, uint32_t whence);
Result sys_sendfile(Thread& thread, int out_fd, int in_fd, Address offset_at, size_t size);

Result sys_pipe(Thread& thread, Address descriptors);
Result sys_pipe2(Thread& thread, Address descriptors, int flags);
Result sys_eventfd(Thread& thread, uint32_t count);
Result sys_eventfd2(Thread& thread, uint32_t count, int flags);
Result sys_timerfd_create(Thread& thread, int clock, int flags);
Result sys_timerfd_settime(Thread& thread, int fd, int flags, Address setting, Address old);
Result sys_timerfd_gettime(Thread& thread, int fd, Address setting);
Result sys_signalfd(Thread& thread, int fd, Address mask, size_t mask_size);
Result sys_signalfd4(Thread& thread, int fd, Address mask, size_t mask_size, int flags);

Result sys_epoll_create(Thread& thread, int size);
Result sys_epoll_create1(Thread& thread, int flags);
Result sys_epoll_ctl(Thread& thread, int epoll_fd, int operation, int fd, Address event_at);
Result sys_epoll_wait(Thread& thread, int fd, Address events, int most, int milliseconds);
Result sys_epoll_pwait(Thread& thread, int fd, Address events, int most, int milliseconds,
                       Address mask, size_t mask_size);
Result sys_epoll_pwait2(Thread& thread, int fd, Address events, int most, Address timeout,
                        Address mask, size_t mask_size);
Result sys_poll(Thread& thread, Address array, uint32_t size, int milliseconds);
Result sys_ppoll(Thread& thread, Address array, uint32_t size, Address timeout, Address mask,
                 size_t mask_size);
Result sys_select(Thread& thread, int end, Address in, Address out, Address urgent,
                  Address timeout);
Result sys_pselect6(Thread& thread, int end, Address in, Address out, Address urgent,
                    Address timeout, Address mask_and_size);

Result sys_socket(Thread& thread, int family, int type, int protocol);
Result sys_socketpair(Thread& thread, int family, int type, int protocol, Address descriptors);
Result sys_bind(Thread& thread, int fd, Address address, int size);
Result sys_listen(Thread& thread, int fd, uint32_t backlog);
Result sys_accept(Thread& thread, int fd, Address address, Address size);
Result sys_accept4(Thread& thread, int fd, Address address, Address size, int flags);
Result sys_connect(Thread& thread, int fd, Address address, int size);
Result sys_shutdown(Thread& thread, int fd, int how);
Result sys_getsockname(Thread& thread, int fd, Address address, Address size);
Result sys_getpeername(Thread& thread, int fd, Address address, Address size);
Result sys_setsockopt(Thread& thread, int fd, int level, int name, Address value, int size);
Result sys_getsockopt(Thread& thread, int fd, int level, int name, Address value, Address size);

Result sys_sendto(Thread& thread, int fd, Address buffer, size_t size, int flags, Address address,
                  int address_size);
Result sys_recvfrom(Thread& thread, int fd, Address buffer, size_t size, int flags, Address address,
                    Address address_size);
Result sys_sendmsg(Thread& thread, int fd, Address header, int flags);
Result sys_recvmsg(Thread& thread, int fd, Address header, int flags);
Result sys_sendmmsg(Thread& thread, int fd, Address headers, uint32_t count, int flags);
Result sys_recvmmsg(Thread& thread, int fd, Address headers, uint32_t count, int flags,
                    Address timeout);

}  // namespace understudy::runtime
