#include "runtime/net/system_log.h"

#include <algorithm>

#include "runtime/fs/local_logs.h"

namespace understudy::runtime {

bool is_system_log(std::string_view socket_path) {
  return socket_path == "/dev/log" || socket_path == "/run/systemd/journal/dev-log" ||
         socket_path == kJournalSocket;
}

bool is_syslog_daemons(std::string_view socket_path) {
  return socket_path == "/dev/log" || socket_path == "/run/systemd/journal/syslog";
}

// Each takes one line, so that no client's text can pass for another record.
Result write_system_log(Buffers& message) {
  constexpr size_t kLongest = 208 * kKiB;
  if (message.size() > kLongest) return -EMSGSIZE;
  Bytes line;
  const size_t size = message.consume(SIZE_MAX, [&](ByteView part) { append(line, part); });
  const auto breaks = [](uint8_t byte) { return byte == '\n' || byte == '\r' || byte == 0; };
  while (!line.empty() && breaks(line.back())) line.pop_back();
  std::replace_if(line.begin(), line.end(), breaks, ' ');
  line.push_back('\n');
  fs::local_logs().write("/syslog.log", line);
  return static_cast<Result>(size);
}

}  // namespace understudy::runtime
