// A group stores where its replicas are, so a file may be out of date. Commands go by the group.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

// Takes the replicas' status, three answers for each group. Where they say that a seat is not
// where the file has it, `cluster` goes by that from then on, and the answer is from there.
std::vector<Answer> follow_seats(const Cluster& cluster, const Groups& groups,
                                 std::vector<Answer> answers, Duration patience);

// The latest that any of them says of that seat. Null if none knows who has held it.
const Json& latest_seat(const Json& replicas, Slot slot);

// A sentence for each node of a survey whose file differs from the seats, and for the command's.
std::vector<std::string> find_other_files(const Cluster& cluster, const Json& group,
                                          const Json& gateways);

// A replica that runs where this command's file has it, while nothing answers at its seat.
struct Stray {
  Slot slot = 0;
  Place place;
  Json status;
};

// `replicas` is from a survey of that group.
std::vector<Stray> find_strays(const Cluster& cluster, const config::Group& group,
                               const Json& replicas);
// On the operator's word that the holders are dead.
void seat_strays(const Cluster& cluster, const config::Group& group, const Json& replicas,
                 const std::vector<Stray>& strays);

}  // namespace understudy::cli
