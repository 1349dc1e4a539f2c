// Starting, signalling and awaiting the lab's processes.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/time.h"

namespace understudy::lab {

// Searches PATH and the sbin folders, and returns an absolute path.
Path find_program(const Path& name);

// Replaces this process.
[[noreturn]] void execute(const std::vector<std::string>& command);

// Runs `prepare` and then the command in a child, which is killed if the calling thread ends.
pid_t spawn(const std::vector<std::string>& command, const std::function<void()>& prepare);

// A short command whose output is kept in memory.
class Job {
 public:
  explicit Job(const std::vector<std::string>& command, std::string_view input = {},
               const std::function<void()>& prepare = {});
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  // Returns whether it has ended.
  bool wait_until(Instant deadline);
  // Waits, and throws with what the command said if it failed.
  void finish();

  std::string output() const;
  std::string errors() const;

 private:
  std::string name_;
  Fd output_;
  Fd errors_;
  pid_t pid_ = 0;
  Fd handle_;
  int status_ = 0;
};

// A handle names one process for good, whereas a number may be reused. Empty if it is gone.
Fd open_process(pid_t pid);
void signal_process(const Fd& handle, int signal);
bool await_exit(const Fd& handle, Instant deadline);

// Every other process that lives in one of these network namespaces.
std::vector<Fd> processes_in(const std::vector<int>& networks, std::vector<pid_t>* pids = nullptr);
// Returns once they are all gone.
void kill_processes_in(const std::vector<int>& networks);

}  // namespace understudy::lab
