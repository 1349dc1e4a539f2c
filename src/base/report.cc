#include "base/report.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <ctime>
#include <tuple>

namespace understudy {

std::string printable(std::string_view text) {
  std::string result;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    // UTF-8 has controls too, on which terminals act.
    const bool ends_control = code >= 0x80 && code < 0xa0 && result.ends_with('\xc2');
    if (ends_control) result.replace(result.size() - 1, 1, "\\xc2");
    if (code < 0x20 || code == 0x7f || ends_control) {
      result += fmt::format("\\x{:02x}", code);
    } else {
      result += character;
    }
  }
  return result;
}

void report_line(std::string_view level, std::string_view message) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  const std::string line = fmt::format("{:%FT%T}.{:03}Z {}: {}\n", fmt::gmtime(now.tv_sec),
                                       now.tv_nsec / 1'000'000, level, printable(message));
  std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace understudy
