#include "runtime/io/pipe.h"

#include <sys/ioctl.h>

#include <bit>
#include <climits>
#include <map>
#include <set>

#include "runtime/host/host.h"
#include "runtime/io/byte_queue.h"
#include "runtime/io/calls.h"
#include "runtime/io/transfer.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"

namespace understudy::runtime {
namespace {

constexpr size_t kLargestPipe = 1 * kMiB;

struct Pipe;
std::map<ino_t, Pipe*> named_pipes;

// All who read a pipe, or all who write it.
struct Side {
  bool is_open() const { return !files.empty(); }
  void notify(uint32_t events) const {
    for (const Weak<File>& file : files) file.get()->notify(events);
  }

  std::set<Weak<File>> files;
  uint64_t openings = 0;
};

struct Pipe : Saved<Pipe, Object> {
  static constexpr std::string_view kKind = "pipe buffer";

  ~Pipe() override {
    if (place) named_pipes.erase(inode);
  }
  void restored() override {
    if (place) named_pipes[inode] = this;
  }

  size_t room() const { return capacity - bytes.size(); }
  void fields(auto& archive) {
    archive(bytes, capacity, reading, writing, place, inode, ownership, locks, last_writer);
  }

  ByteQueue bytes;
  size_t capacity = 64 * kKiB;
  Side reading;
  Side writing;
  Ref<File> place;  // Of a named pipe.
  ino_t inode = 0;
  StreamOwnership ownership;
  Locks locks;
  Pid last_writer = 0;
};

class PipeEnd : public Saved<PipeEnd, File> {
 public:
  static constexpr std::string_view kKind = "pipe";

  PipeEnd() = default;
  PipeEnd(Ref<Pipe> pipe, int flags) : Saved(flags), pipe_(std::move(pipe)) {
    const Side& others = other_side();
    others_missed_ = others.is_open() ? 0 : others.openings;
    for (const Weak<File>& other : others.files) other.get()->writers().wake_all();
    if (may_read()) join(pipe_->reading);
    if (may_write()) join(pipe_->writing);
  }

  ~PipeEnd() override {
    pipe_->locks.file_closed(id());
    pipe_->reading.files.erase(Weak<File>(*this));
    pipe_->writing.files.erase(Weak<File>(*this));
    if (may_write() && !pipe_->writing.is_open()) pipe_->reading.notify(POLLHUP);
    if (may_read() && !pipe_->reading.is_open()) pipe_->writing.notify(POLLERR);
  }

  // Whether the other side has been open at any time since this one was. Its opening wakes
  // writers().
  bool has_met_other_side() const { return other_side().openings > others_missed_; }
  void inherit_meetings_of(const PipeEnd& earlier) { others_missed_ = earlier.others_missed_; }

  Result read(Thread& thread, Buffers& into, Offset) override {
    if (into.empty()) return 0;
    if (pipe_->bytes.empty()) return pipe_->writing.is_open() ? -EAGAIN : 0;
    const bool was_full = pipe_->room() < PIPE_BUF;
    const size_t count = into.fill_from(pipe_->bytes.view());
    pipe_->bytes.pop(count);
    note_local_input(*thread.process, pipe_->last_writer);
    if (was_full) pipe_->writing.notify(kWritable);
    return static_cast<Result>(count);
  }

  Result write(Thread& thread, Buffers& from, Offset) override {
    if (from.empty()) return 0;
    if (!pipe_->reading.is_open()) {
      raise_broken_pipe(thread);
      return -EPIPE;
    }
    if (pipe_->room() < std::min<size_t>(from.size(), PIPE_BUF)) return -EAGAIN;
    if (!may_buffer(pipe_->bytes.size() + from.size())) return -ENOMEM;
    const size_t count = pipe_->bytes.push(from, pipe_->room());
    pipe_->last_writer = thread.process->pid;
    pipe_->reading.notify(kReadable);
    return static_cast<Result>(count);
  }

  uint32_t ready(const Thread&) const override {
    uint32_t events = 0;
    if (may_read() && !pipe_->bytes.empty()) events |= kReadable;
    if (may_read() && !pipe_->writing.is_open() && has_met_other_side()) events |= POLLHUP;
    if (may_write() && pipe_->room() >= PIPE_BUF) events |= kWritable;
    if (may_write() && !pipe_->reading.is_open()) events |= POLLERR;
    return events;
  }
  bool is_pollable() const override { return true; }
  size_t room() const override { return std::max<size_t>(pipe_->room(), PIPE_BUF); }

  Result ioctl(Thread& thread, uint32_t request, uint64_t argument) override {
    if (request != FIONREAD) return File::ioctl(thread, request, argument);
    guest::write(argument, static_cast<int>(pipe_->bytes.size()));
    return 0;
  }

  Result fcntl(Thread& thread, int command, uint64_t argument) override {
    if (command == F_GETPIPE_SZ) return static_cast<Result>(pipe_->capacity);
    if (command == F_SETPIPE_SZ) return resize(static_cast<uint32_t>(argument));
    return File::fcntl(thread, command, argument);
  }

  Locks& locks() override { return pipe_->locks; }
  void descriptor_closed(Pid process) override { locks().descriptor_closed(process); }

  struct stat status() const override {
    if (pipe_->place) return pipe_->place->status();
    struct stat status = status_of_type(S_IFIFO, pipe_->ownership);
    status.st_ino = pipe_->id();
    return status;
  }
  StreamOwnership* stream_ownership() override {
    return pipe_->place ? nullptr : &pipe_->ownership;
  }
  std::string link_text() const override {
    return pipe_->place ? pipe_->place->link_text() : fmt::format("pipe:[{}]", pipe_->id());
  }

  Pipe& pipe() const { return *pipe_; }

  void fields(auto& archive) { archive(pipe_, others_missed_); }

 private:
  const Side& other_side() const { return may_read() ? pipe_->writing : pipe_->reading; }

  void join(Side& side) {
    side.files.emplace(*this);
    ++side.openings;
  }

  Result resize(size_t size) {
    if (size > kLargestPipe) return -EPERM;
    size = std::bit_ceil(std::max<size_t>(size, PIPE_BUF));
    if (size < pipe_->bytes.size()) return -EBUSY;
    pipe_->capacity = size;
    pipe_->writing.notify(kWritable);
    return static_cast<Result>(size);
  }

  Ref<Pipe> pipe_;
  uint64_t others_missed_ = 0;
};

Pipe& pipe_of(File& end) {
  return static_cast<PipeEnd&>(end).pipe();
}

Ref<Pipe> pipe_at(const Ref<File>& place) {
  const ino_t inode = place->status().st_ino;
  if (const auto found = named_pipes.find(inode); found != named_pipes.end()) {
    return Ref<Pipe>(found->second);
  }
  Ref<Pipe> pipe = make<Pipe>();
  pipe->place = place;
  pipe->inode = inode;
  named_pipes[inode] = pipe.get();
  return pipe;
}

}  // namespace

Ref<File> open_named_pipe(Thread& thread, const Ref<File>& place, int flags) {
  const bool may_wait = (flags & O_NONBLOCK) == 0;
  if (!thread.call.file) {
    const Ref<Pipe> pipe = pipe_at(place);
    if ((flags & O_ACCMODE) == O_ACCMODE) fail(EINVAL);
    if ((flags & O_ACCMODE) == O_WRONLY && !may_wait && !pipe->reading.is_open()) fail(ENXIO);
    thread.call.file = make<PipeEnd>(pipe, flags);
  }
  auto& end = static_cast<PipeEnd&>(*thread.call.file);
  if (may_wait && !end.has_met_other_side()) checked(block_on(thread, end.writers()));
  return Ref<File>(&end);
}

Ref<File> open_pipe_again(File& end, int flags) {
  const Ref<PipeEnd> again = make<PipeEnd>(Ref<Pipe>(&pipe_of(end)), flags);
  again->inherit_meetings_of(static_cast<PipeEnd&>(end));
  return again;
}

PipeEnds make_job_pipe() {
  const Ref<Pipe> pipe = make<Pipe>();
  pipe->capacity = kLargestPipe / 2;
  pipe->ownership = {0666, host.server.uid, host.server.gid};
  return {make<PipeEnd>(pipe, O_RDONLY), make<PipeEnd>(pipe, O_WRONLY)};
}

size_t fill_pipe(File& writer, ByteView bytes) {
  Pipe& pipe = pipe_of(writer);
  const size_t count = std::min(bytes.size(), pipe.room());
  pipe.bytes.push(bytes.first(count));
  if (count > 0) pipe.reading.notify(kReadable);
  return count;
}

size_t drain_pipe(File& reader, ByteQueue& into, size_t most) {
  Pipe& pipe = pipe_of(reader);
  const size_t count = std::min(most, pipe.bytes.size());
  into.push(pipe.bytes.view().first(count));
  pipe.bytes.pop(count);
  if (count > 0) pipe.writing.notify(kWritable);
  return count;
}

bool pipe_is_empty(File& reader) {
  return pipe_of(reader).bytes.empty();
}

bool pipe_has_writer(File& reader) {
  return pipe_of(reader).writing.is_open();
}

Result sys_pipe(Thread& thread, Address descriptors) {
  return sys_pipe2(thread, descriptors, 0);
}

Result sys_pipe2(Thread& thread, Address descriptors, int flags) {
  if ((flags & O_DIRECT) != 0) return unsupported(EINVAL, "pipes in packet mode");
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK)) != 0) return -EINVAL;
  const Ref<Pipe> pipe = make<Pipe>();
  pipe->ownership = {0600, thread.credentials.uid.file, thread.credentials.gid.file};
  const Ref<File> reader = make<PipeEnd>(pipe, O_RDONLY | (flags & O_NONBLOCK));
  const Ref<File> writer = make<PipeEnd>(pipe, O_WRONLY | (flags & O_NONBLOCK));
  return install_pair(thread, reader, writer, (flags & O_CLOEXEC) != 0, descriptors);
}

}  // namespace understudy::runtime
