// Uses a mapped file in one of several ways. The figure is the time of the second run in:
//   understudy check --until-exit --restores 0 --data FOLDER -- build/mapped-files-bench WAY
// FOLDER must hold "file", of 256 MiB. Each sleep ends a log entry.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <functional>
#include <map>
#include <random>

#include "base/files.h"

namespace understudy {
namespace {

constexpr size_t kSize = 256 * kMiB;
constexpr size_t kPage = 4 * kKiB;

uint8_t* map_file(const char* name) {
  const Fd file = open_file(name, O_RDWR | O_CREAT);
  if (ftruncate(file.get(), kSize) != 0) _exit(1);
  return static_cast<uint8_t*>(
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
}

void store_at_random(int entries, int stores, size_t pages) {
  uint8_t* const bytes = map_file("file");
  std::minstd_rand chance(1);
  for (; entries > 0; --entries) {
    for (int left = stores; left > 0; --left) ++bytes[chance() % pages * kPage];
    usleep(1);
  }
}

void read_through() {
  const volatile uint8_t* const bytes = map_file("file");
  for (size_t at = 0; at < kSize; at += kPage) std::ignore = +bytes[at];
}

}  // namespace
}  // namespace understudy

int main(int count, char** words) {
  using namespace understudy;
  const std::map<std::string_view, std::function<void()>> ways{
      {"idle", [] { store_at_random(20'000, 0, 1); }},
      {"hot", [] { store_at_random(20'000, 16, 8); }},
      {"warm", [] { store_at_random(20'000, 2, 64); }},
      {"scattered", [] { store_at_random(1000, 100, kSize / kPage); }},
      {"read", read_through},
      {"write", [] { std::memset(map_file("file"), 1, kSize); }},
      {"fill", [] { std::memset(map_file("sparse"), 1, kSize); }},
  };
  if (count != 2 || !ways.contains(words[1])) return 2;
  ways.at(words[1])();
  return 0;
}
