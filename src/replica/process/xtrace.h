#pragma once
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <sstream>
#include <thread>

#include "replica/core.h"
namespace understudy::replica {
inline void xtrace(Core& core, const std::string& name, Instant now) {
  static FILE* file = [&]() -> FILE* {
    const char* dir = getenv("XTRACE");
    return dir ? fopen((std::string(dir) + "/" + name + ".tr").c_str(), "a") : nullptr;
  }();
  static Instant next, last_turn;
  static std::atomic<Instant> seen;
  static std::atomic<bool> serving, lags;
  seen = now;
  serving = core.serving();
  lags = core.server_.lag(now) > 15ms;
  static std::thread* dog = !file ? nullptr : new std::thread([name] {
    FILE* out = fopen((std::string(getenv("XTRACE")) + "/stalls").c_str(), "a");
    const auto slurp = [](const std::string& path) {
      char buffer[4096];
      const int fd = open(path.c_str(), O_RDONLY);
      const ssize_t size = read(fd, buffer, sizeof buffer);
      if (fd >= 0) close(fd);
      return std::string(buffer, std::max<ssize_t>(size, 0));
    };
    for (;;) {
      const Instant slept = Clock::now();
      std::this_thread::sleep_for(5ms);
      const bool stuck = Clock::now() - seen.load() > 10ms;
      if (!serving || (!stuck && !lags)) continue;
      timespec t;
      clock_gettime(CLOCK_REALTIME, &t);
      const double at = t.tv_sec + t.tv_nsec / 1e9;
      if (Clock::now() - slept > 15ms)
        fmt::print(out, "{:.3f} dog-late-{}\n", at, (Clock::now() - slept) / 1ms);
      std::vector<int> pids{getpid()};
      for (size_t i = 0; !stuck && i < pids.size(); ++i) {
        std::istringstream kids(slurp(fmt::format("/proc/{0}/task/{0}/children", pids[i])));
        for (int kid; kids >> kid;) pids.push_back(kid);
      }
      const int pid = pids[std::min<size_t>(2, pids.size() - 1)];
      const std::string stat = slurp(fmt::format("/proc/{0}/task/{0}/stat", pid));
      if (stat.empty()) continue;
      const char state = stat[stat.rfind(')') + 2];
      std::istringstream stack(state == 'R' ? "" : slurp(fmt::format("/proc/{}/stack", pid)));
      std::string frames, a, b;
      for (int i = 0; i < 8 && stack >> a >> b; ++i) frames += "<" + b.substr(0, b.find('+'));
      fmt::print(out, "{:.3f} {}:{}{}\n", at, stuck ? "main" : "srv", state, frames);
      fflush(out);
    }
  });
  (void)dog;
  static Duration longest;
  longest = std::max(longest, now - std::exchange(last_turn, now));
  if (!file || now < next) return;
  next = now + 2ms;
  const Progress p = core.progress(now);
  const Execution* e = core.server_.execution();
  const Primary* primary = core.leadership_.primary();
  timespec t, cpu;
  clock_gettime(CLOCK_REALTIME, &t);
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu);
  std::string s = p.serving ? "P" : p.leads ? "L" : "b";
  if (!e) s += core.server_.transferring() ? "T" : "R";
  if (core.server_.health().checkpoints.wish) s += "w";
  if (core.server_.checkpointer().cutting()) s += "C";
  if (core.server_.checkpointer().is_fetching()) s += "F";
  if (p.link_is_full) s += "f";
  if (primary && primary->rests()) s += "z";
  fmt::print(file, "{:.4f} {} {} {} {} {} {:.1f} {:.1f} {} {} {} {:.1f} {:.1f} {}\n",
             t.tv_sec + t.tv_nsec / 1e9, s, p.appended, p.committed, p.executed, p.first_held,
             to_milliseconds(core.server_.lag(now)), e ? to_milliseconds(e->worked()) : 0,
             core.node().base_at(p.appended).bytes, core.server_.run().bytes,
             e ? e->stack().counters().packets_out : 0, to_milliseconds(std::exchange(longest, {})),
             cpu.tv_sec * 1e3 + cpu.tv_nsec / 1e6, p.stored);
  static int lines;
  if (++lines % 8 == 0) fflush(file);
}
}  // namespace understudy::replica
