// Carries out the verdict, on a timer and whenever a replica's health changes. A leader also goes
// when it is asked to or has no server, and resigns when nothing commits.
#pragma once

#include <string>

#include "replica/policy/fitness_meter.h"

namespace understudy::replica {

class RoleReview {
 public:
  enum class Tenure : uint8_t {
    kElected,  // It does not serve yet, and nobody chose it for its health.
    kSettled,  // It serves, or its predecessor chose it.
    kChosen,   // By the operator.
    kFounder,  // It started the group's server for the first time, and has no clients.
  };

  struct Server {
    uint64_t starts = 0;
    bool is_alive = false;
    bool listens = false;
  };

  struct Own {
    Condition condition;
    Tenure tenure = Tenure::kSettled;
    Index vouched = 0;  // As in LogSurvey.
    bool transferring = false;
    std::optional<Server> server;  // While its copy runs.
  };

  // How long an operator's wish waits for its successor to catch up.
  static constexpr Duration kRequestLife = 15s;
  static constexpr std::string_view kAsked = "the operator asked";

  RoleReview(const GroupView& group, log::Node& node, Host& host, Instant now)
      : group_(group), node_(node), host_(host), next_review_(now) {}

  void epoch_changed() { term_ = {}; }
  void became_primary(Instant now);
  void saw_traffic(Instant now);
  void wake(Instant now) { next_review_ = std::min(next_review_, now); }
  void drain(bool draining) { is_drained_ = draining; }
  // It gives up the role as if drained. But nobody has said that it will be back.
  void prepare_to_stop() { is_stopping_ = true; }
  // The operator's wish. Returns who will take over, or throws if nobody can.
  Slot switch_over(std::optional<Slot> successor, Instant now);
  bool hand_over(Slot successor, std::string_view reason, Instant now);

  void review(FitnessMeter::Reading reading, Own own, Instant now);
  Instant deadline() const { return next_review_; }

  const log::Hints& hints() const { return hints_; }
  const FitnessMeter& meter() const { return meter_; }
  bool is_idle(Instant now) const;
  bool wants_to_leave() const { return term_.requested || node_.handing_over(); }
  bool draining() const { return is_drained_ || is_stopping_; }
  bool only_stops() const { return is_stopping_ && !is_drained_; }
  // This host lacks something that the server needs, or the server has kept failing on it.
  bool cannot_start_server() const {
    return has_failed_starts_ || !host_.server_obstacle().empty();
  }
  // Why, if it is.
  std::string_view handing_over() const { return node_.handing_over() ? term_.reason : ""; }

 private:
  struct Term {
    std::optional<Slot> requested;
    std::optional<Instant> asked_at;  // To switch over, or to drain.
    std::map<Cause, Duration> borne;  // While the verdict was to leave, less the time since.
    std::array<LagMeter, kReplicas> leads;
    std::optional<uint64_t> starts_before;  // Those that cannot have failed on this leader.
    std::string_view reason;
    Instant handed_at = Instant::min();
  };

  // Why it is no use waiting for that peer to take over. Empty if it may be.
  std::string_view refusal(Slot slot, Instant now) const;
  const Condition* voter(Slot slot, Instant now) const;
  // The peers that could take over at once, fittest first.
  std::vector<Candidate> candidates(Instant now) const;
  bool backups_could_go_on(Instant now) const;
  Waits own_fault(Instant now) const;
  void watch_starts(const Server& server, bool leads);
  void lead(const Own& own, Duration awake, Instant now);
  bool has_hesitated(const std::optional<Verdict>& verdict, Tenure tenure, Duration awake);
  void last_resort(const Own& own, Instant now);

  GroupView group_;
  log::Node& node_;
  Host& host_;
  FitnessMeter meter_{group_};
  uint8_t luck_ = static_cast<uint8_t>(host_.random());
  Term term_;
  Duration dispensable_for_{};  // For how long the backups could have done without this leader.
  log::Hints hints_;
  bool is_drained_ = false;
  bool is_stopping_ = false;
  bool has_failed_starts_ = false;  // Since the server last listened, on whichever host.
  Instant next_review_;
  Instant busy_until_ = Instant::min();
};

}  // namespace understudy::replica
