#include "cli/trust_merge.h"

#include "base/report.h"
#include "cli/survey.h"

namespace understudy::cli {

// The places in the log and the entries are opaque here.
Index merge_logs(const Cluster& cluster, const config::Group& group, const std::string& into,
                 Duration limit) {
  std::vector<std::string> able;
  const Json seen = survey_group(cluster, group);
  for (const Json& replica : seen["replicas"]) {
    // Releases before 0.7.0 have neither this member nor the operations.
    if (replica.contains("histories")) able.push_back(text(replica, "name"));
  }
  if (std::ranges::count(able, into) == 0) return 0;
  const auto ask = [&](const std::string& name, const Json& request) {
    return cluster.ask(cluster.config().replica(name), request, limit);
  };
  std::string end = text(ask(into, {{"op", "extend_log"}}), "end");
  Index added = 0;
  for (size_t turn = 0, in_vain = 0; in_vain < able.size();) {
    const Json found = ask(able[turn], {{"op", "continue_log"}, {"after", end}});
    if (field<Index>(found, "count") == 0) {
      ++in_vain;
      turn = (turn + 1) % able.size();
      continue;
    }
    end = text(ask(into, {{"op", "extend_log"}, {"after", end}, {"entries", found["entries"]}}),
               "end");
    added += field<Index>(found, "count");
    in_vain = 0;
  }
  if (added > 0) {
    fmt::print("The log of \"{}\" has gained {} entries that were found in damaged logs.\n", into,
               added);
  }
  return added;
}

}  // namespace understudy::cli
