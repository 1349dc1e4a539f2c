#include "runtime/carrier/own_image.h"

#include <elf.h>
#include <sys/mman.h>

#include <mutex>

#include "base/error.h"
#include "base/files.h"

extern "C" const Elf64_Ehdr __ehdr_start;  // NOLINT: the linker's name.

namespace understudy::runtime {
namespace {

// The first holds the code and the constants, and the second the globals.
AddressRange loaded_segment(bool is_writable) {
  const auto base = reinterpret_cast<Address>(&__ehdr_start);
  const auto* header = reinterpret_cast<const Elf64_Phdr*>(base + __ehdr_start.e_phoff);
  while (header->p_type != PT_LOAD || ((header->p_flags & PF_W) != 0) != is_writable) ++header;
  const Address start = base + header->p_vaddr;
  return {page_floor(start), page_ceiling(start + header->p_memsz)};
}

bool reserve(Address start, Address end) {
  return start == end ||
         mmap(pointer_to(start), end - start, PROT_NONE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == pointer_to(start);
}

// Out to whole huge pages, where the host has put nothing else there.
AddressRange widen(AddressRange range) {
  const Address start = range.start & -kHugePageSize;
  const Address end = (range.end + kHugePageSize - 1) & -kHugePageSize;
  return {reserve(start, range.start) ? start : range.start,
          reserve(range.end, end) ? end : range.end};
}

// Addresses and offsets agree within a huge page.
int copy_into_file(AddressRange segment, AddressRange room) {
  const int file =
      must(memfd_create("understudy-runtime", MFD_CLOEXEC), "cannot make a memory file");
  const Address origin = room.start & -kHugePageSize;
  must(ftruncate(file, static_cast<off_t>(room.end - origin)), "cannot size a memory file");
  write_at(file, {pointer_to(segment.start), segment.size()}, segment.start - origin);
  return file;
}

void map_over(AddressRange room, int file, int protection) {
  if (mmap(pointer_to(room.start), room.size(), protection, MAP_SHARED | MAP_FIXED, file,
           static_cast<off_t>(room.start % kHugePageSize)) == MAP_FAILED) {
    throw SystemError(errno, "cannot map the runtime's own memory");
  }
  // If the host refuses, the pages stay small.
  madvise(pointer_to(room.start), room.size(), kMadviseCollapse);
}

std::mutex code_mutex;
AddressRange room_for_code;
int code_file = -1;
constinit thread_local bool has_moved_code = false;

}  // namespace

AddressRange runtime_image() {
  return {loaded_segment(false).start, loaded_segment(true).end};
}

void share_globals() {
  const AddressRange room = widen(loaded_segment(true));
  const Fd file(copy_into_file(loaded_segment(true), room));
  map_over(room, file.get(), PROT_READ | PROT_WRITE);
  room_for_code = widen(loaded_segment(false));
}

void move_code_to_huge_pages() {
  if (std::exchange(has_moved_code, true)) return;
  const std::lock_guard lock(code_mutex);
  if (code_file < 0) code_file = copy_into_file(loaded_segment(false), room_for_code);
  map_over(room_for_code, code_file, PROT_READ | PROT_EXEC);
}

}  // namespace understudy::runtime
