#pragma once
#include <cstdlib>
#include <fcntl.h>
#include <sys/mman.h>
// Switches that can be changed while a lab runs. Zero is the default.
inline long knob(int n, long usual) {
  static void* const m = mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(getenv("KNOBS") ? getenv("KNOBS") : "", O_RDONLY | O_CLOEXEC), 0);
  const long v = m == MAP_FAILED ? 0 : static_cast<volatile long*>(m)[n];
  return v ? v : usual;
}
