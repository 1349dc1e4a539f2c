// Reads and maps x86-64 ELF programs.
#pragma once

#include <elf.h>

#include <string>
#include <vector>

#include "runtime/kernel/address_space.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime {

class ElfFile {
 public:
  // Addresses in the server's memory.
  struct Loaded {
    Address bias = 0;
    Address entry = 0;
    Address headers = 0;
    Address end = 0;
  };

  // Fails with ENOEXEC if it is not a program for this machine.
  explicit ElfFile(Ref<Content> content);

  // The dynamic loader's path. Empty for a static program.
  std::string interpreter() const;
  bool wants_executable_stack() const;
  size_t header_count() const { return headers_.size(); }

  // Into the current space, within the thread's limits. A position-independent file goes to
  // `place`, or anywhere.
  Loaded load(const Thread& thread, std::optional<Address> place) const;

 private:
  const Elf64_Phdr* find(uint32_t type) const;
  void load_segment(const Thread& thread, const Elf64_Phdr& segment, Address bias) const;

  Ref<Content> content_;
  Elf64_Ehdr header_{};
  std::vector<Elf64_Phdr> headers_;
  AddressRange span_{kGuestEnd, 0};
  uint64_t alignment_ = kPageSize;
};

}  // namespace understudy::runtime
