// A file's time, over the whole range that Linux's calls accept. A Duration ends in the year 2262.
#pragma once

#include <cstdint>
#include <ctime>

#include "base/time.h"

namespace understudy {

class FileTime {
 public:
  FileTime() = default;
  FileTime(timespec time) : seconds_(time.tv_sec), nanoseconds_(time.tv_nsec) {}
  template <class Count, class Unit>
  FileTime(std::chrono::duration<Count, Unit> since_1970) {
    const auto rest = since_1970 % 1s;
    const bool borrows = rest < 0s;
    seconds_ = since_1970 / 1s - (borrows ? 1 : 0);
    nanoseconds_ = Duration(rest + (borrows ? 1s : 0s)).count();
  }

  timespec to_timespec() const { return {seconds_, nanoseconds_}; }

  auto operator<=>(const FileTime&) const = default;
  void fields(auto& archive) { archive(seconds_, nanoseconds_); }

 private:
  int64_t seconds_ = 0;  // Since 1970, rounded down.
  uint32_t nanoseconds_ = 0;
};

}  // namespace understudy
