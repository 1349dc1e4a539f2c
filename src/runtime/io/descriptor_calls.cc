// Calls about descriptors themselves: close, dup, and the generic parts of fcntl and ioctl.
#include <linux/close_range.h>
#include <sys/ioctl.h>

#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/io/lock_calls.h"
#include "runtime/kernel/closing.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"

namespace understudy::runtime {
namespace {

constexpr int kChangeableFlags = O_APPEND | O_ASYNC | O_DIRECT | O_NOATIME | O_NONBLOCK;

bool is_possible_descriptor(const Thread& thread, uint32_t descriptor) {
  return descriptor <= INT32_MAX && descriptor < thread.process->limits[RLIMIT_NOFILE].soft;
}

Result change_flags(File& file, int mask, int values) {
  file.set_flags((file.flags() & ~mask) | (values & mask));
  return 0;
}

Pid owner_of(const File& file) {
  const Process* owner = file.owner();
  return owner ? owner->pid : 0;
}

Result set_owner(const Thread& thread, File& file, Pid owner) {
  if (owner < 0) return unsupported(EINVAL, "SIGIO for a process group");
  if (owner != 0 && !find_process(owner) && !find_thread(owner)) return -ESRCH;
  file.set_owner(thread, find_process(owner));
  return 0;
}

Result control_open_file(Thread& thread, File& file, int command, uint64_t argument) {
  switch (command) {
    case F_SETFL:
      if ((argument & O_DIRECT) != 0 && !file.is_seekable()) {
        return unsupported(EINVAL, "O_DIRECT on a {}", file.kind());
      }
      if ((argument & ~file.flags() & O_NOATIME) != 0 && !thread.credentials.can(CAP_FOWNER) &&
          thread.credentials.uid.file != file.status().st_uid) {
        return -EPERM;
      }
      return change_flags(file, kChangeableFlags, static_cast<int>(argument));
    case F_GETOWN:
      return owner_of(file);
    case F_GETOWN_EX:
      guest::write(argument, f_owner_ex{F_OWNER_PID, owner_of(file)});
      return 0;
    case F_SETOWN:
      return set_owner(thread, file, static_cast<Pid>(argument));
    default:
      if (is_lock_command(command)) return run_lock_command(thread, file, command, argument);
      return file.fcntl(thread, command, argument);
  }
}

}  // namespace

Result sys_close(Thread& thread, int fd) {
  if (find_file_or_path(thread, fd) == nullptr) return -EBADF;
  thread.process->descriptors.close(thread.process->pid, fd);
  return 0;
}

Result sys_close_range(Thread& thread, uint32_t first, uint32_t last, uint32_t flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) != 0) return -EINVAL;
  Process& process = *thread.process;
  if ((flags & CLOSE_RANGE_UNSHARE) != 0 && process.threads.size() > 1) {
    return unsupported(EINVAL, "a thread with descriptors of its own");
  }
  const Closing closing;
  for (int64_t fd = first; fd <= last && fd < process.descriptors.end(); ++fd) {
    if ((flags & CLOSE_RANGE_CLOEXEC) != 0) {
      process.descriptors.set_close_on_exec(static_cast<int>(fd), true);
    } else {
      process.descriptors.close(process.pid, static_cast<int>(fd));
    }
  }
  return 0;
}

Result sys_dup(Thread& thread, int fd) {
  File* const file = find_file_or_path(thread, fd);
  return file ? install_file(thread, Ref<File>(file), false) : -EBADF;
}

Result sys_dup2(Thread& thread, int fd, int new_fd) {
  if (fd != new_fd) return sys_dup3(thread, fd, new_fd, 0);
  return find_file_or_path(thread, fd) ? fd : -EBADF;
}

Result sys_dup3(Thread& thread, int fd, int new_fd, int flags) {
  if (fd == new_fd || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  Ref<File> file(find_file_or_path(thread, fd));
  if (!file || !is_possible_descriptor(thread, new_fd)) return -EBADF;
  thread.process->descriptors.close(thread.process->pid, new_fd);
  thread.process->descriptors.put(new_fd, std::move(file), flags != 0);
  return new_fd;
}

Result sys_fcntl(Thread& thread, int fd, int command, uint64_t argument) {
  File* const file = find_file_or_path(thread, fd);
  // The descriptor was closed during a wait for a lock. Only an OFD lock can outlive it.
  if (thread.call.file && thread.call.file.get() != file) {
    if (command != F_OFD_SETLKW) return -EBADF;
    return run_lock_command(thread, file_for_call(thread, fd), command, argument);
  }
  if (file == nullptr) return -EBADF;
  DescriptorTable& table = thread.process->descriptors;
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (!is_possible_descriptor(thread, argument)) return -EINVAL;
      return install_file(thread, Ref<File>(file), command != F_DUPFD, static_cast<int>(argument));
    case F_GETFD:
      return table.closes_on_exec(fd) ? FD_CLOEXEC : 0;
    case F_SETFD:
      table.set_close_on_exec(fd, (argument & FD_CLOEXEC) != 0);
      return 0;
    case F_GETFL:
      return file->flags();
    default:
      if ((file->flags() & O_PATH) != 0) return -EBADF;
      return control_open_file(thread, *file, command, argument);
  }
}

Result sys_ioctl(Thread& thread, int fd, uint32_t request, uint64_t argument) {
  File* const file = find_file(thread, fd);
  if (file == nullptr) return -EBADF;
  switch (request) {
    case FIOCLEX:
    case FIONCLEX:
      thread.process->descriptors.set_close_on_exec(fd, request == FIOCLEX);
      return 0;
    case FIONBIO:
      return change_flags(*file, O_NONBLOCK, guest::read<int>(argument) != 0 ? ~0 : 0);
    case FIOASYNC:
      return change_flags(*file, O_ASYNC, guest::read<int>(argument) != 0 ? ~0 : 0);
    default:
      return file->ioctl(thread, request, argument);
  }
}

}  // namespace understudy::runtime
