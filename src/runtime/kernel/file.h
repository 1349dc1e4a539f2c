// An open file description: what a descriptor names, and what dup and fork share.
//
// Methods return as a system call does: a value, a negative errno, or a kBlocked value. A file that
// is not ready returns -EAGAIN; its caller then parks the thread, unless O_NONBLOCK is set, and
// tries again after notify().
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <boost/intrusive/list.hpp>
#include <optional>
#include <string>

#include "runtime/kernel/buffers.h"
#include "runtime/kernel/locks.h"
#include "runtime/kernel/object.h"
#include "runtime/kernel/wait_queue.h"

namespace understudy::runtime {

class Socket;
struct Process;
struct Interest;

using LinkInFile =
    boost::intrusive::list_base_hook<boost::intrusive::tag<class File>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

inline constexpr uint32_t kReadable = POLLIN | POLLRDNORM;
inline constexpr uint32_t kWritable = POLLOUT | POLLWRNORM;

// At first, the file user and group of whoever made it.
struct StreamOwnership {
  uint32_t permissions = 0600;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

class File : public Object {
 public:
  // An offset is given for pread and pwrite. Without one, the file uses and moves its own.
  using Offset = std::optional<uint64_t>;

  File();
  explicit File(int flags);
  ~File() override;

  // The access mode and status flags, as for F_GETFL. Callers check the mode, and O_PATH.
  int flags() const { return flags_; }
  void set_flags(int flags) { flags_ = flags; }
  bool may_read() const { return access() == O_RDONLY || access() == O_RDWR; }
  bool may_write() const { return access() == O_WRONLY || access() == O_RDWR; }

  // These return a count. A file that is not a stream adds what it writes to the digest.
  virtual Result read(Thread& thread, Buffers& into, Offset offset);
  virtual Result write(Thread& thread, Buffers& from, Offset offset);
  // The default is -ESPIPE, which pread and pwrite then return too.
  virtual bool is_seekable() const { return false; }
  virtual Result seek(Thread& thread, int64_t offset, int whence);
  virtual uint64_t position() const { return 0; }
  // Requests and commands that are not about the descriptor, flags() or locks(): seals, say.
  // The defaults answer for a file that has none, with a notice if Linux might have done more.
  virtual Result ioctl(Thread& thread, uint32_t request, uint64_t argument);
  virtual Result fcntl(Thread& thread, int command, uint64_t argument);

  // The defaults describe an anonymous inode named after kind().
  virtual struct stat status() const;
  virtual std::string link_text() const;  // In /proc/self/fd.

  // Null unless it is a socket, or a pipe without a name.
  virtual StreamOwnership* stream_ownership() { return nullptr; }

  // POLL* bits. epoll refuses a file that is not pollable, as it does a regular one.
  virtual uint32_t ready(const Thread&) const { return kReadable | kWritable; }
  // Whether it has nothing to read only because its input waits for a turn.
  virtual bool hides_input() const { return false; }
  virtual bool is_pollable() const { return false; }
  // Tells waiting threads and epoll sets that `events` may have come about. Returns whether that
  // woke a thread that waits in an epoll set.
  bool notify(uint32_t events);
  // Epoll sets that watch for input will report it to whoever next asks them. It wakes nobody.
  void mention_input();
  // Either queue is woken by errors and hang-ups too.
  WaitQueue& readers() { return mark_waited_for(readers_); }
  WaitQueue& writers() { return mark_waited_for(writers_); }
  // Tells the prefetcher what using this file will touch.
  virtual void plan_prefetching() const {}
  // Starts to load what notify() will touch beyond this object.
  void prefetch_interest() const;
  void prefetch_reader() const {
    if (was_waited_for_) readers_.prefetch_waiter();
  }
  // Learns from a thread that reads this file what to load before reporting it again.
  void note_reader(const Thread& reader);
  // How long a blocking call waits for kReadable or kWritable.
  virtual std::optional<Duration> timeout(uint32_t) const { return std::nullopt; }
  // About how much write() would take now, so that sendfile reads no more than that.
  virtual size_t room() const { return SIZE_MAX; }

  // The defaults are for a file that cannot be opened twice.
  virtual Locks& locks();
  virtual Result lock_error() { return 0; }  // If it cannot be locked at present.
  // Whenever a process closes a descriptor that names this file. It loses its POSIX locks.
  virtual void descriptor_closed(Pid process);

  virtual Socket* as_socket() { return nullptr; }
  // Shuts it down if it is a TCP connection.
  virtual void hang_up() {}

  // The process that gets SIGURG, and SIGIO under O_ASYNC. Null once it is gone.
  Process* owner() const;
  void set_owner(const Thread& setter, const Process* owner);
  // Only if the setter, as it then was, could signal the owner as it is now.
  void signal_owner(int number) const;

  void save(Writer& writer) const override {
    writer(flags_, was_waited_for_, owner_, readers_, writers_, own_locks_);
  }
  void load(Reader& reader) override {
    reader(flags_, was_waited_for_, owner_, readers_, writers_, own_locks_);
  }

 protected:
  struct stat status_of_type(mode_t type, const StreamOwnership& ownership) const;

 private:
  friend class Epoll;
  friend class Nesting;

  using Interests = boost::intrusive::list<Interest, boost::intrusive::base_hook<LinkInFile>,
                                           boost::intrusive::constant_time_size<false>>;

  struct OwnLocks : Saved<OwnLocks, Object> {
    static constexpr std::string_view kKind = "locks";

    void fields(auto& archive) { archive(locks); }

    Locks locks;
  };

  struct Owner {
    Duration started{};  // A later process may have the same number.
    Pid pid = 0;
    uint32_t setters_real_user = 0;
    uint32_t setters_effective_user = 0;
  };

  bool mark_interests(uint32_t events);
  int access() const { return flags_ & (O_ACCMODE | O_PATH); }

  WaitQueue& mark_waited_for(WaitQueue& queue) {
    was_waited_for_ = true;
    return queue;
  }

  // A file that only epoll waits for is served from these first members alone.
  int flags_ = O_RDWR;
  bool was_waited_for_ = false;
  Owner owner_;
  Interests interests_;  // Oldest first.
  WaitQueue readers_;
  WaitQueue writers_;
  Ref<OwnLocks> own_locks_;  // Null until they are asked for.
};

}  // namespace understudy::runtime
