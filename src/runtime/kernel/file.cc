#include "runtime/kernel/file.h"

#include <sys/ioctl.h>

#include "runtime/host/host.h"
#include "runtime/kernel/closing.h"
#include "runtime/kernel/epoll.h"
#include "runtime/kernel/kernel.h"
#include "tcp/stages.h"

namespace understudy::runtime {
namespace {

constexpr uint32_t kFinal = POLLERR | POLLHUP;

}  // namespace

File::File() = default;

File::File(int flags) : flags_(flags) {}

File::~File() {
  while (!interests_.empty()) interests_.back().epoll->remove(interests_.back());
}

Result File::read(Thread&, Buffers&, Offset) {
  return -EINVAL;
}

Result File::write(Thread&, Buffers&, Offset) {
  return -EINVAL;
}

Result File::seek(Thread&, int64_t, int) {
  return -ESPIPE;
}

Result File::ioctl(Thread&, uint32_t request, uint64_t) {
  const bool is_for_terminals = _IOC_TYPE(request) == 'T';
  return is_for_terminals ? -ENOTTY : unsupported(ENOTTY, "ioctl {:#x} on a {}", request, kind());
}

Result File::fcntl(Thread&, int command, uint64_t) {
  if (command == F_GETPIPE_SZ || command == F_SETPIPE_SZ) return -EBADF;
  if (command == F_GET_SEALS || command == F_ADD_SEALS) return -EINVAL;
  return unsupported(EINVAL, "fcntl command {} on a {}", command, kind());
}

Locks& File::locks() {
  if (!own_locks_) own_locks_ = make<OwnLocks>();
  return own_locks_->locks;
}

void File::descriptor_closed(Pid process) {
  if (own_locks_) own_locks_->locks.descriptor_closed(process);
}

struct stat File::status() const {
  return status_of_type(0, {});
}

struct stat File::status_of_type(mode_t type, const StreamOwnership& ownership) const {
  constexpr dev_t kAnonymousDevice = 14;
  struct stat status {};
  status.st_dev = kAnonymousDevice;
  status.st_ino = id();
  status.st_mode = type | ownership.permissions;
  status.st_nlink = 1;
  status.st_uid = ownership.uid;
  status.st_gid = ownership.gid;
  status.st_blksize = 4096;
  return status;
}

std::string File::link_text() const {
  return fmt::format("anon_inode:[{}]", kind());
}

void File::prefetch_interest() const {
  if (!interests_.empty()) tcp::prefetch(&interests_.front());
  if (was_waited_for_) readers_.prefetch_place();
}

void File::note_reader(const Thread& reader) {
  if (!interests_.empty()) interests_.back().epoll->note_reader(reader, interests_.back());
}

bool File::notify(uint32_t events) {
  const bool is_final = (events & kFinal) != 0;
  const bool has_input = is_final || (events & (kReadable | POLLRDHUP)) != 0;
  if (was_waited_for_ && has_input) readers_.wake_all();
  if (was_waited_for_ && (is_final || (events & kWritable) != 0)) writers_.wake_all();

  const bool woke =
      !interests_.empty() && !Closing::repeats(events, id()) && mark_interests(events);
  if ((flags_ & O_ASYNC) != 0 && has_input) signal_owner(SIGIO);
  return woke;
}

void File::mention_input() {
  for (Interest& interest : interests_) {
    if (!interest.wants(kReadable)) continue;
    interest.epoll->enqueue(interest);
    interest.epoll->mention_input();
  }
}

bool File::mark_interests(uint32_t events) {
  bool woke_any = false;
  bool exclusive_taken = false;
  for (Interest& interest : interests_) {
    if (!interest.wants(events) || (exclusive_taken && interest.is_exclusive())) continue;
    const bool woke = interest.epoll->mark_ready(interest);
    woke_any |= woke;
    exclusive_taken |= woke && interest.is_exclusive() && (events & kFinal) == 0;
  }
  return woke_any;
}

Process* File::owner() const {
  Process* const process = find_process(owner_.pid);
  return process && process->started == owner_.started ? process : nullptr;
}

void File::set_owner(const Thread& setter, const Process* owner) {
  const Credentials::Ids& user = setter.credentials.uid;
  owner_ = owner ? Owner{owner->started, owner->pid, user.real, user.effective} : Owner{};
}

void File::signal_owner(int number) const {
  Process* const process = owner();
  if (process && (owner_.setters_effective_user == 0 ||
                  process->takes_signals_from(owner_.setters_real_user) ||
                  process->takes_signals_from(owner_.setters_effective_user))) {
    send_signal(*process, {.number = number});
  }
}

}  // namespace understudy::runtime
