// A trial's switches and trace.
#pragma once
#include <fcntl.h>
#include <unistd.h>
#include <fmt/format.h>
#include <chrono>
#include <fstream>
inline long knob(const std::string& name, long otherwise) {
  std::ifstream in("/tmp/cold-knobs");
  std::string key; long value;
  while (in >> key >> value) if (key == name) return value;
  return otherwise;
}
#define KNOB(name, otherwise) [] { static const long value = knob(name, otherwise); return value; }()
template <class... A> void mark(const A&... words) {
  static const int fd = knob("trace", 0) ? open(fmt::format("/dev/shm/cold-trace.{}", getpid()).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  if (fd < 0) return;
  std::string line = fmt::format("{:.4f}", std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count());
  ((line += fmt::format(" {}", words)), ...);
  line += '\n';
  (void)!write(fd, line.data(), line.size());
}
