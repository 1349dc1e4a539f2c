// A process's table of descriptors. fork copies it.
#pragma once

#include <vector>

#include "runtime/kernel/file.h"
#include "runtime/kernel/prefetcher.h"

namespace understudy::runtime {

class DescriptorTable {
 public:
  // Null if it is not open.
  File* find(int64_t descriptor) const {
    return static_cast<uint64_t>(descriptor) < slots_.size() ? slots_[descriptor].file.get()
                                                             : nullptr;
  }
  void plan_prefetching(int descriptor) const {
    if (descriptor < end()) prefetcher.add(&slots_[descriptor], sizeof(Slot));
  }
  void prefetch(uint64_t descriptor) const {
    if (descriptor < slots_.size()) __builtin_prefetch(&slots_[descriptor]);
  }
  // Every open descriptor is below this.
  int end() const { return static_cast<int>(slots_.size()); }

  // The lowest unused descriptor from `least` up. The process's limit is the caller's to check.
  int lowest_free(int least = 0);
  void put(int descriptor, Ref<File> file, bool close_on_exec);
  // `pid` loses its POSIX locks on the file.
  void close(int32_t pid, int descriptor);
  void close_all(int32_t pid);
  void close_for_exec(int32_t pid);

  bool closes_on_exec(int descriptor) const { return slots_[descriptor].close_on_exec; }
  void set_close_on_exec(int descriptor, bool close) { slots_[descriptor].close_on_exec = close; }

  void fields(auto& archive) { archive(slots_, used_); }

 private:
  struct Slot {
    Ref<File> file;
    bool close_on_exec = false;
  };

  std::vector<Slot> slots_;
  std::vector<uint64_t> used_;  // One bit for each slot.
};

// The calling thread's file, or null for EBADF. Only the second finds one opened with O_PATH.
File* find_file(Thread& thread, int descriptor);
File* find_file_or_path(Thread& thread, int descriptor);

// For a call that may block on the file. When the call is run again it gets the same file, even if
// the descriptor has been closed and reused. Fails with EBADF.
File& file_for_call(Thread& thread, int descriptor);

// False if install_file() would return -EMFILE. Fails with ENFILE if it would return that.
bool has_free_descriptor(Thread& thread);
// Returns the new descriptor.
Result install_file(Thread& thread, Ref<File> file, bool close_on_exec, int least = 0);
// Installs both or neither, and writes their numbers to the array at `descriptors`.
Result install_pair(Thread& thread, Ref<File> first, Ref<File> second, bool close_on_exec,
                    Address descriptors);

}  // namespace understudy::runtime
