// Turns what keeps killing the runtime on two replicas into the logged death of a process of the
// server. It works on the leader, whether or not that has a copy of the server.
//
// A Kill reaches back to a point after all output that may have left. Every replica that has gone
// past that point starts again from its checkpoint. journal/logged-deaths.md has the reasons.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "replica/commit/claims.h"
#include "replica/server/lifecycle.h"

namespace understudy::replica {

// The mildest Kill that has not been `tried` since that output, or nothing if all have.
std::optional<runtime::Kill> next_kill(const Death& death, Index last_output,
                                       const std::vector<runtime::Kill>& tried);
// The same for deadly checkpoints, with the Kills since the first of those deaths. The largest
// process is known only once this copy has been measured as it was at that `cut`, or later.
std::optional<runtime::Kill> next_kill_for_checkpoints(const runtime::ServerUse& use, Index cut,
                                                       const std::vector<runtime::Kill>& tried);
// Whether neither can run until this replica has a later checkpoint than that. They can then try no
// cut of their own, so a deadly one will never have a second witness.
bool both_peers_await_a_cut(const GroupView& group, Index checkpoint, Instant now);

class Coroner {
 public:
  // What to log next, at once. If it `rewrites` earlier entries, this copy must start over first.
  struct Verdict {
    runtime::Entry entry;
    bool rewrites = false;
  };

  Coroner(const GroupView& group, const ServerLifecycle& server, const Claims& claims,
          const Runtime& runtime)
      : group_(group), server_(server), claims_(claims), runtime_(runtime) {}

  // `serving`: this replica's copy of the server is the group's.
  std::optional<Verdict> judge(bool serving, Instant now) const;

  // Whether this copy has yet to run all that clients may have seen. However long it takes over an
  // entry, it does not spin: another life got through it.
  bool is_replaying() const;

  // On a leader whose runtime is stuck: why no Kill can help, if only the operator can.
  std::string obstacle(Instant now) const;
  // A Kill of the whole server. If another replica gets further, it returns that one instead, which
  // should lead. Throws if acknowledged writes come after it, unless `may_lose_from` covers them.
  std::variant<Verdict, Slot> force(std::optional<Index> may_lose_from, Instant now) const;

  // Whether the runtime is silent in its own code, where no Abandon reaches it.
  bool is_held_in_a_call(Instant now) const;
  // Then a Kill of the whole server before that call, unless the operator must ask again.
  std::optional<Verdict> force_past_call(Instant now) const;

  struct Witness {
    Slot slot;
    Death death;
  };

  // What the replicas that are in touch say.
  struct Inquest {
    int heard = 0;
    std::vector<Witness> stuck;  // The earliest death first.
    std::optional<Death> other;  // Of one that is not stuck yet.
    Index passed = 0;            // The furthest that any other copy has run.
    bool hope = false;           // Some other has a checkpoint, and has not failed to run from it.
  };

  static std::vector<Death> deaths_after(Index last_output, const Inquest& inquest);

 private:
  bool may_judge() const;
  void for_each_health(Instant now, const auto& visit) const;
  Inquest hold_inquest(Instant now) const;
  Index last_output() const;
  std::optional<runtime::Kill> judge_replays(Instant now) const;
  std::optional<runtime::Kill> judge_checkpoints(Instant now) const;
  std::optional<runtime::Kill> judge_runaway(Instant now) const;
  std::optional<runtime::Kill> judge_loss() const;
  std::optional<runtime::Kill> judge_loop(Instant now) const;
  std::string testimony(const std::vector<Witness>& witnesses, const Death& death,
                        std::string_view culprit) const;
  Witness furthest_witness(Instant now) const;
  std::string describe_loss(const Death& death) const;
  Verdict verdict_of(runtime::Kill kill) const;

  GroupView group_;
  const ServerLifecycle& server_;
  const Claims& claims_;
  const Runtime& runtime_;
};

void carry_out(const Coroner::Verdict& verdict, ServerLifecycle& server, log::Node& node);

}  // namespace understudy::replica
