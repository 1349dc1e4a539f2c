// System V shared memory. As on Linux, a segment outlives the server until it is removed.
#include <sys/shm.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/calls.h"
#include "runtime/memory/new_code.h"
#include "runtime/memory/shared_memory.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostSegments = 4096;
constexpr int kRead = 4;
constexpr int kWrite = 2;

struct Segment;
std::map<int32_t, Segment*> segments;

struct Segment : Saved<Segment, SharedMemory> {
  static constexpr std::string_view kKind = "System V segment";

  using Saved::Saved;
  ~Segment() override {
    if (segments.erase(number()) != 0) count_lasting_memory(-static_cast<int64_t>(size()));
  }

  void enter() {
    segments[number()] = this;
    count_lasting_memory(static_cast<int64_t>(size()));
  }

  std::string path() const override { return fmt::format("/SYSV{:08x} (deleted)", key); }
  void fields(auto& archive) { archive(key, mode, uid, gid, creator, length, keeper); }
  void restored() override { enter(); }
  bool outlives_processes() const override { return true; }

  bool is_owned_by(const Credentials& who) const {
    return who.uid.effective == uid || who.can(CAP_SYS_ADMIN);
  }

  bool permits(const Credentials& who, uint32_t access) const {
    const int shift = who.uid.effective == uid ? 6 : who.in_group(gid) ? 3 : 0;
    return (access & ~(mode >> shift)) == 0 || who.can(CAP_IPC_OWNER);
  }

  int32_t key = IPC_PRIVATE;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Pid creator = 0;
  uint64_t length = 0;  // As asked for; size() is in whole pages.
  Ref<Object> keeper;   // Itself, until it is removed. Then only its mappings keep it.
};

Segment& find_segment(int32_t number) {
  const auto found = segments.find(number);
  if (found == segments.end()) fail(EINVAL);
  return *found->second;
}

Result create_segment(const Thread& thread, int32_t key, uint64_t length, int flags) {
  if (length == 0 || length > kGuestEnd) return -EINVAL;
  // No process's death frees them, so they get no allowance for what is untouched.
  if ((flags & SHM_HUGETLB) != 0 || lasting_memory() + length > memory_size()) return -ENOMEM;
  if (segments.size() == kMostSegments) return -ENOSPC;
  checked(allow_shared_memory());

  const Ref<Segment> segment = make<Segment>(page_ceiling(length));
  segment->key = key;
  segment->mode = flags & 0777;
  segment->uid = thread.credentials.uid.effective;
  segment->gid = thread.credentials.gid.effective;
  segment->creator = thread.process->pid;
  segment->length = length;
  segment->keeper = segment;
  segment->enter();
  return segment->number();
}

uint64_t count_attachments(const Segment& segment) {
  uint64_t count = 0;
  for (const auto& [pid, process] : kernel.processes) {
    if (!process->memory) continue;
    charge_work(process->memory->regions().all().size());
    for (const auto& [start, region] : process->memory->regions().all()) {
      count += region.content.get() == &segment ? 1 : 0;
    }
  }
  return count;
}

void write_status(Address address, const Segment& segment) {
  shmid_ds status;
  std::memset(&status, 0, sizeof status);
  status.shm_perm.__key = segment.key;
  status.shm_perm.uid = status.shm_perm.cuid = segment.uid;
  status.shm_perm.gid = status.shm_perm.cgid = segment.gid;
  status.shm_perm.mode = segment.mode | (segment.keeper ? 0 : SHM_DEST);
  status.shm_segsz = segment.length;
  status.shm_cpid = segment.creator;
  status.shm_nattch = count_attachments(segment);
  guest::write(address, status);
}

}  // namespace

Result sys_shmget(Thread& thread, int32_t key, uint64_t length, int flags) {
  if (key == IPC_PRIVATE) return create_segment(thread, key, length, flags);
  for (const auto& [number, segment] : segments) {
    if (segment->key != key) continue;
    if ((flags & IPC_CREAT) != 0 && (flags & IPC_EXCL) != 0) return -EEXIST;
    if (length > segment->length) return -EINVAL;
    return segment->permits(thread.credentials, (flags >> 6 | flags >> 3 | flags) & 7) ? number
                                                                                       : -EACCES;
  }
  return (flags & IPC_CREAT) != 0 ? create_segment(thread, key, length, flags) : -ENOENT;
}

Result sys_shmat(Thread& thread, int32_t number, Address start, int flags) {
  Segment& segment = find_segment(number);
  const bool writable = (flags & SHM_RDONLY) == 0;
  if (!segment.permits(thread.credentials, kRead | (writable ? kWrite : 0))) return -EACCES;
  if ((flags & (SHM_EXEC | SHM_REMAP)) != 0) return unsupported(EINVAL, "shmat flags {:#o}", flags);

  AddressSpace& space = *thread.process->memory;
  if ((flags & SHM_RND) != 0) start = page_floor(start);
  if (start == 0) start = space.regions().find_gap(segment.size()).value_or(0);
  if (start == 0) return -ENOMEM;
  const AddressRange range{start, start + segment.size()};
  if (start % kPageSize != 0 || !is_guest_range(start, segment.size()) || !space.is_vacant(range)) {
    return -EINVAL;
  }
  const Region region{.range = range,
                      .protection = static_cast<uint8_t>(PROT_READ | (writable ? PROT_WRITE : 0)),
                      .shared = true,
                      .may_write = writable,
                      .locked = space.locks_new_mappings,
                      .content = Ref<Content>(&segment)};
  checked(allow_mapping(thread, region));
  space.map(region);
  prepare_code(space, region);
  return static_cast<Result>(start);
}

Result sys_shmdt(Thread& thread, Address start) {
  AddressSpace& space = *thread.process->memory;
  const Region* const first = space.regions().find(start);
  if (first == nullptr || first->range.start != start || first->offset != 0) return -EINVAL;
  const Ref<Content> segment = first->content;
  if (dynamic_cast<const Segment*>(segment.get()) == nullptr) return -EINVAL;
  for (const Region& part : space.regions().within({start, start + segment->size()})) {
    if (part.content == segment) space.unmap(part.range);
  }
  return 0;
}

Result sys_shmctl(Thread& thread, int32_t number, int command, Address status) {
  if (command != IPC_STAT && command != IPC_RMID) {
    return unsupported(EINVAL, "shmctl command {}", command);
  }
  const Ref<Segment> segment(&find_segment(number));
  if (command == IPC_STAT) {
    if (!segment->permits(thread.credentials, kRead)) return -EACCES;
    write_status(status, *segment);
    return 0;
  }
  if (!segment->is_owned_by(thread.credentials)) return -EPERM;
  segment->key = IPC_PRIVATE;
  segment->keeper = nullptr;
  return 0;
}

}  // namespace understudy::runtime
