// Knobs and timings for a trial.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <mutex>
#include <numeric>
#include <string>
#include <vector>

#include "base/time.h"
namespace understudy {
inline int knob(int i) {
  static volatile int* knobs = [] {
    static int none[16];
    const int fd = open("/var/tmp/cold-knobs", O_RDONLY);
    if (fd < 0) return none;
    void* at = mmap(nullptr, 4096, PROT_READ, MAP_SHARED, fd, 0);
    close(fd);
    return static_cast<int*>(at);
  }();
  return knobs[i];
}
inline void trace(const char* name, Duration took) {
  static std::mutex mutex;
  static std::map<std::string_view, std::vector<int>> all;
  static Instant last = Clock::now();
  const std::lock_guard lock(mutex);
  all[name].push_back(took / 1us);
  if (Clock::now() - last < 1s) return;
  last = Clock::now();
  std::string line = "TRACE";
  for (auto& [key, v] : all) {
    std::ranges::sort(v);
    char text[99];
    snprintf(text, 99, " %s %zu*%ld(%d/%d/%d)", key.data(), v.size(), std::accumulate(v.begin(), v.end(), 0L) / long(v.size()), v[v.size() / 10], v[v.size() / 2], v[v.size() * 99 / 100]);
    line += text;
  }
  all.clear();
  fprintf(stderr, "%s\n", line.c_str());
}
}  // namespace understudy
