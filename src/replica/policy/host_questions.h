// Puts the server's questions to this replica's host. The primary's answers go into the log. A
// backup tries a file that the primary is slow with, only to show whether it would do better.
#pragma once

#include <map>
#include <set>

#include "replica/group/environment.h"

namespace understudy::replica {

class HostQuestions {
 public:
  using Open = std::map<uint64_t, runtime::HostRequest>;

  explicit HostQuestions(Host& host) : host_(host) {}

  // `leading` is this replica's epoch if it is a primary that may log answers.
  void turn(const Open& open, std::optional<Epoch> leading, Instant now);
  // Returns whether the primary of that epoch should log the answer.
  bool answered(uint64_t id, std::optional<Epoch> leading);
  // In another life of the runtime, the same number may stand for another question.
  void forget();

  // For a file. On a backup, only for one that another host has delivered.
  Duration wait(Instant now) const;
  // The open questions about files that a primary has waited for too long.
  std::vector<uint64_t> overdue(Instant now) const;
  // Those that a backup could answer.
  std::vector<uint64_t> answerable() const;

 private:
  struct Question {
    Instant seen;
    std::optional<Instant> asked;
    std::optional<Epoch> asked_as_primary;
    bool is_answered = false;
    bool is_open = true;

    bool hangs() const { return asked && !is_answered; }
  };

  void ask_as_primary(const Open& open, Epoch epoch, Instant now);
  void try_slow_files(const Open& open, Instant now);

  Host& host_;
  std::optional<Epoch> leading_;
  uint64_t first_unseen_ = 0;
  size_t places_given_ = 0;
  // Apart, since a dead name server leaves thousands open, and no turn should visit them.
  std::set<uint64_t> with_network_;
  std::map<uint64_t, Question> questions_;  // About files: open, or still with the host.
};

}  // namespace understudy::replica
