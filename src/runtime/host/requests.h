// Questions for the primary's host. The answers come back through the log.
#pragma once

#include <map>
#include <vector>

#include "runtime/channel/host_questions.h"
#include "runtime/channel/protocol.h"

namespace understudy::runtime {

class HostRequests {
 public:
  // The answer goes to fs::take_answer(), or to the socket that asked about a name.
  uint64_t ask(const HostQuestion& question);
  // Its answer will be ignored.
  void cancel(uint64_t id) { open_.erase(id); }
  // Later questions get numbers that no run of the log before that entry can have used.
  void skip_numbers_of(Index entry) { next_id_ = std::max(next_id_, entry << 20); }
  // Returns the question, or nothing if it is not open.
  std::optional<Bytes> close(uint64_t id);

  std::vector<HostRequest> take_new();
  std::vector<HostRequest> all_open() const;

  void fields(auto& archive) { archive(open_, next_id_, first_new_); }

 private:
  std::vector<HostRequest> open_from(uint64_t id) const;

  std::map<uint64_t, Bytes> open_;
  uint64_t next_id_ = 1;
  uint64_t first_new_ = 1;
};

}  // namespace understudy::runtime
