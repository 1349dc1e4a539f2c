// A host call for a process that has another's thread-local storage, and so must not set errno.
#pragma once

#include <sys/syscall.h>

#include <cstdint>

namespace understudy::runtime {

inline int64_t raw_call(int64_t number, uint64_t first = 0, uint64_t second = 0, uint64_t third = 0,
                        uint64_t fourth = 0) {
  asm volatile("mov %4, %%r10; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth)
               : "rcx", "r10", "r11", "memory");
  return number;
}

}  // namespace understudy::runtime
