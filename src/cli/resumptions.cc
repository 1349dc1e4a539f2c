#include "cli/resumptions.h"

#include <fmt/chrono.h>

namespace understudy::cli {

std::string describe_resumption(const Json& resumption) {
  return fmt::format(
      "at {:%F %T} UTC, in epoch {}, the group resumed without every gateway's word, as after any "
      "power loss. If two disks had been put back, or had lost writes, that would not have shown",
      fmt::gmtime(field<time_t>(resumption, "time")), field<Epoch>(resumption, "epoch"));
}

std::string note_on_resumption(const Json& replicas) {
  Json latest;
  for (const Json& replica : replicas) {
    const Json& its = member(replica, "resumed_unwitnessed");
    if (field<Epoch>(its, "epoch") > field<Epoch>(latest, "epoch")) latest = its;
  }
  return latest.is_null() ? "" : describe_resumption(latest);
}

}  // namespace understudy::cli
