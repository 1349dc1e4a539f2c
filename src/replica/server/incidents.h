// Tells the operator what befalls this copy of the server, and keeps it for `status`.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "replica/group/environment.h"

namespace understudy::replica {

class Incidents {
 public:
  struct Record {
    std::string trouble;  // Why the runtime last stopped.
    std::optional<int32_t> last_exit;
    std::deque<std::string> notices;
    uint64_t divergences = 0;
    std::optional<Index> last_divergence;
    uint64_t deaths = 0;  // Of the runtime.
    uint64_t kills = 0;
    Duration longest_entry{};  // The server's clocks stand within one.
    std::optional<runtime::Kill> last_kill;
    runtime::ServerReport report;
  };

  explicit Incidents(Host& host) : host_(host) {}

  void restored() { record_.trouble.clear(); }
  void ran(const runtime::Ran& ran);
  void failed(const runtime::Failed& failure);
  void checkpoint_is_damaged(const std::string& message);
  // One that is read again counts once.
  void killed(const runtime::Kill& kill);
  void switched(const runtime::ProgramId& program);
  void diverged(Index index);

  const Record& record() const { return record_; }

 private:
  Host& host_;
  Record record_;
};

}  // namespace understudy::replica
