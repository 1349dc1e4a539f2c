#include "runtime/io/lock_calls.h"

#include <sys/file.h>

#include "runtime/io/calls.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostRangesPerFile = 65536;
constexpr int kLongestDeadlock = 10;  // Linux looks no further.

// struct flock, with its padding named so that it is copied back unchanged.
struct LockRequest {
  int16_t type;
  int16_t whence;
  int32_t padding;
  int64_t start;
  int64_t length;
  int32_t pid;
  int32_t end_padding;
};
static_assert(sizeof(LockRequest) == sizeof(struct flock));

struct LockWait {
  Pid thread = 0;
  uint64_t ticket = 0;
  Pid holder = 0;
};

std::map<Pid, LockWait> waits;  // The latest of each process. It may be over.

bool is_over(const LockWait& wait) {
  const Thread* thread = find_thread(wait.thread);
  return !thread || !thread->blocked || thread->ticket != wait.ticket;
}

bool would_deadlock(Pid waiter, Pid holder) {
  for (int hops = 0; hops < kLongestDeadlock && holder != waiter; ++hops) {
    const auto wait = waits.find(holder);
    if (wait == waits.end() || is_over(wait->second)) return false;
    holder = wait->second.holder;
  }
  return holder == waiter;
}

Result wait_for_range(Thread& thread, Locks& locks, Pid waiter, Pid holder) {
  if (waiter == 0 || holder == 0) return block_on(thread, locks.range_waiters());
  if (would_deadlock(waiter, holder)) return -EDEADLK;
  if (waits.size() > kernel.processes.size()) {
    std::erase_if(waits, [](const auto& wait) { return is_over(wait.second); });
  }
  const Result blocked = block_on(thread, locks.range_waiters());
  waits[waiter] = {thread.tid, thread.ticket, holder};
  return blocked;
}

LockType lock_type_of(const LockRequest& request) {
  if (request.type == F_RDLCK) return LockType::kShared;
  if (request.type == F_WRLCK) return LockType::kExclusive;
  if (request.type != F_UNLCK) fail(EINVAL);
  return LockType::kNone;
}

RangeLock range_of(const LockRequest& request, const File& file, LockOwner owner) {
  if (request.whence < SEEK_SET || request.whence > SEEK_END) fail(EINVAL);
  __int128 start = request.start;
  if (request.whence == SEEK_CUR) start += file.position();
  if (request.whence == SEEK_END) start += file.status().st_size;
  __int128 end = request.length == 0 ? RangeLock::kEndOfFile : start + request.length;
  if (start > INT64_MAX || end > RangeLock::kEndOfFile) fail(EOVERFLOW);
  if (end < start) std::swap(start, end);
  if (start < 0) fail(EINVAL);
  return {owner, lock_type_of(request), static_cast<uint64_t>(start), static_cast<uint64_t>(end)};
}

LockRequest describe_conflict(LockRequest request, const RangeLock* held) {
  request.type = F_UNLCK;
  if (!held) return request;
  request.type = held->type == LockType::kShared ? F_RDLCK : F_WRLCK;
  request.whence = SEEK_SET;
  request.start = held->start;
  request.length = held->end == RangeLock::kEndOfFile ? 0 : held->end - held->start;
  request.pid = held->owner.process != 0 ? held->owner.process : -1;
  return request;
}

Result set_lock(Thread& thread, File& file, const RangeLock& wanted, bool wait) {
  if (wanted.type == LockType::kShared && !file.may_read()) return -EBADF;
  if (wanted.type == LockType::kExclusive && !file.may_write()) return -EBADF;
  if (wanted.type != LockType::kNone) checked(file.lock_error());
  Locks& locks = file.locks();
  if (const RangeLock* held = locks.conflict_with(wanted)) {
    if (!wait) return -EAGAIN;
    thread.call.file = Ref<Object>(&file);
    std::tie(thread.call.progress, thread.call.messages) = std::tie(wanted.start, wanted.end);
    return wait_for_range(thread, locks, wanted.owner.process, held->owner.process);
  }
  if (wanted.type != LockType::kNone &&
      (locks.range_count() >= kMostRangesPerFile || !may_make_objects())) {
    return -ENOLCK;
  }
  locks.set_range(wanted);
  return 0;
}

bool is_ofd_command(int command) {
  return command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW;
}

}  // namespace

bool is_lock_command(int command) {
  return command == F_GETLK || command == F_SETLK || command == F_SETLKW || is_ofd_command(command);
}

Result run_lock_command(Thread& thread, File& file, int command, Address argument) {
  const auto request = guest::read<LockRequest>(argument);
  if (is_ofd_command(command) && request.pid != 0) return -EINVAL;
  const LockOwner owner = is_ofd_command(command) ? LockOwner{.file = file.id()}
                                                  : LockOwner{.process = thread.process->pid};
  // The file's size and offset may change during a wait, and the range may not.
  const CallState& call = thread.call;
  const RangeLock wanted =
      call.is_partway() ? RangeLock{owner, lock_type_of(request), call.progress, call.messages}
                        : range_of(request, file, owner);
  if (command != F_GETLK && command != F_OFD_GETLK) {
    return set_lock(thread, file, wanted, command == F_SETLKW || command == F_OFD_SETLKW);
  }
  if (wanted.type == LockType::kNone) return -EINVAL;
  guest::write(argument, describe_conflict(request, file.locks().conflict_with(wanted)));
  return 0;
}

Result sys_flock(Thread& thread, int descriptor, int operation) {
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return -EINVAL;
  const LockType type = kind == LOCK_UN   ? LockType::kNone
                        : kind == LOCK_SH ? LockType::kShared
                                          : LockType::kExclusive;
  File& file = file_for_call(thread, descriptor);
  Locks& locks = file.locks();
  if (locks.try_whole(file.id(), type)) return 0;
  return operation & LOCK_NB ? -EWOULDBLOCK : block_on(thread, locks.whole_waiters());
}

void save_lock_waits(Writer& writer) {
  writer(waits);
}

void load_lock_waits(Reader& reader) {
  reader(waits);
}

}  // namespace understudy::runtime
