#include "cli/upgrade/old_processes.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <iterator>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/fd.h"

namespace understudy::cli {
namespace {

// In 0.3 and 0.4. The arguments and the environment take up to 2 MiB, and their pointers less.
constexpr uint64_t kStackTop = 0x4fff'ffff'0000;
constexpr uint64_t kFirstSearched = 16 * kKiB;
constexpr uint64_t kMostSearched = 4 * kMiB;

using ExecMark = std::array<uint8_t, 16>;

// Each `exec` leaves random bytes on the stack, with the platform's name just below them. The first
// two entries of the auxiliary vector point to those.
std::optional<ExecMark> find_exec_mark(const Fd& memory) {
  for (uint64_t size = kFirstSearched; size <= kMostSearched; size *= 4) {
    std::vector<uint64_t> words(size / sizeof(uint64_t));
    const auto start = static_cast<off_t>(kStackTop - size);
    if (pread(memory.get(), words.data(), size, start) != static_cast<ssize_t>(size)) break;
    for (size_t at = words.size() - 3; at-- > 0;) {
      if (words[at] != AT_RANDOM || words[at + 2] != AT_PLATFORM ||
          words[at + 3] + sizeof("x86_64") != words[at + 1]) {
        continue;
      }
      ExecMark mark{};
      if (pread(memory.get(), mark.data(), mark.size(), static_cast<off_t>(words[at + 1])) > 0) {
        return mark;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<pid_t> carriers_of(pid_t runtime) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", runtime));
  return {std::istream_iterator<pid_t>(children), {}};
}

// A carrier that has just ended has no mark.
bool run_one_program(const std::vector<pid_t>& carriers) {
  std::set<ExecMark> marks;
  for (const pid_t carrier : carriers) {
    const Fd memory(open(fmt::format("/proc/{}/mem", carrier).c_str(), O_RDONLY | O_CLOEXEC));
    if (const std::optional<ExecMark> mark = find_exec_mark(memory)) marks.insert(*mark);
  }
  return marks.size() == 1;
}

}  // namespace understudy::cli
