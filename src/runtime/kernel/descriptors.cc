#include "runtime/kernel/descriptors.h"

#include <bit>

#include "runtime/kernel/closing.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {
namespace {

constexpr int kWordBits = 64;

uint64_t bit_of(int descriptor) {
  return uint64_t{1} << (descriptor % kWordBits);
}

bool is_within_limit(const Process& process, int descriptor) {
  return static_cast<uint64_t>(descriptor) < process.limits[RLIMIT_NOFILE].soft;
}

}  // namespace

int DescriptorTable::lowest_free(int least) {
  uint64_t skipped = bit_of(least) - 1;
  for (size_t word = least / kWordBits; word < used_.size(); ++word, skipped = 0) {
    const int ones = std::countr_one(used_[word] | skipped);
    if (ones < kWordBits) return static_cast<int>(word) * kWordBits + ones;
  }
  return std::max(least, static_cast<int>(used_.size()) * kWordBits);
}

void DescriptorTable::put(int descriptor, Ref<File> file, bool close_on_exec) {
  INVARIANT(descriptor >= 0 && file && find(descriptor) == nullptr);
  if (descriptor >= end()) {
    slots_.resize(descriptor + 1);
    used_.resize(descriptor / kWordBits + 1);
  }
  slots_[descriptor] = {std::move(file), close_on_exec};
  used_[descriptor / kWordBits] |= bit_of(descriptor);
}

void DescriptorTable::close(int32_t pid, int descriptor) {
  if (find(descriptor) == nullptr) return;
  const Ref<File> file = std::exchange(slots_[descriptor], {}).file;
  used_[descriptor / kWordBits] &= ~bit_of(descriptor);
  file->descriptor_closed(pid);
}

void DescriptorTable::close_all(int32_t pid) {
  for (int descriptor = 0; descriptor < end(); ++descriptor) close(pid, descriptor);
  *this = {};
}

void DescriptorTable::close_for_exec(int32_t pid) {
  const Closing closing;
  for (int descriptor = 0; descriptor < end(); ++descriptor) {
    if (closes_on_exec(descriptor)) close(pid, descriptor);
  }
}

File* find_file_or_path(Thread& thread, int descriptor) {
  return thread.process->descriptors.find(descriptor);
}

File* find_file(Thread& thread, int descriptor) {
  File* const file = find_file_or_path(thread, descriptor);
  return file != nullptr && (file->flags() & O_PATH) == 0 ? file : nullptr;
}

File& file_for_call(Thread& thread, int descriptor) {
  if (thread.call.file) return static_cast<File&>(*thread.call.file);
  File* const file = find_file(thread, descriptor);
  if (file == nullptr) fail(EBADF);
  thread.call.file = Ref<Object>(file);
  return *file;
}

bool has_free_descriptor(Thread& thread) {
  if (!may_make_objects()) fail(ENFILE);
  return is_within_limit(*thread.process, thread.process->descriptors.lowest_free());
}

Result install_file(Thread& thread, Ref<File> file, bool close_on_exec, int least) {
  DescriptorTable& table = thread.process->descriptors;
  const int descriptor = table.lowest_free(least);
  if (!is_within_limit(*thread.process, descriptor)) return -EMFILE;
  if (!may_make_objects()) return -ENFILE;
  table.put(descriptor, std::move(file), close_on_exec);
  return descriptor;
}

Result install_pair(Thread& thread, Ref<File> first, Ref<File> second, bool close_on_exec,
                    Address descriptors) {
  using Pair = std::array<int32_t, 2>;
  guest::writable(descriptors, sizeof(Pair));
  DescriptorTable& table = thread.process->descriptors;
  const int lowest = table.lowest_free();
  const Pair pair{lowest, table.lowest_free(lowest + 1)};
  if (!is_within_limit(*thread.process, pair[1])) return -EMFILE;
  if (!may_make_objects()) return -ENFILE;
  table.put(pair[0], std::move(first), close_on_exec);
  table.put(pair[1], std::move(second), close_on_exec);
  guest::write(descriptors, pair);
  return 0;
}

}  // namespace understudy::runtime
