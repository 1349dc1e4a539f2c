#include "replica/group/admission.h"

#include <algorithm>
#include <iterator>

namespace understudy::replica {

bool Admission::admits(tcp::Route route) const {
  return std::ranges::binary_search(roster_.admitted, route);
}

void Admission::learn(const Roster& roster) {
  if (std::pair(roster.version, roster.settled) > std::pair(roster_.version, roster_.settled)) {
    roster_ = roster;
  }
}

void Admission::propose(const std::vector<tcp::Route>& routes, Epoch epoch) {
  const RosterVersion last = roster_.version;
  // `trust` has given up whatever the gateways of an earlier age knew.
  const bool is_first = last.number == 0 || age_of(last.epoch) < age_of(epoch);
  // Only its author settles a roster, so only that one can be sure that it has not.
  const bool is_own_draft = !roster_.settled && last.epoch == epoch;
  const bool will_do = !is_first && routes == roster_.routes && (roster_.settled || is_own_draft);
  if (will_do || last.epoch > epoch) return;
  if (!is_own_draft) admitted_before_ = is_first ? routes : roster_.admitted;
  Roster next{.version = {epoch, last.number + 1}, .routes = routes};
  std::ranges::set_intersection(routes, admitted_before_, std::back_inserter(next.admitted));
  roster_ = std::move(next);
}

void Admission::weigh(int disks, bool admitted_one_is_stamped) {
  if (disks < (admitted_one_is_stamped ? kReplicas - 1 : kReplicas)) return;
  roster_.settled = true;
  roster_.admitted = roster_.routes;
}

}  // namespace understudy::replica
