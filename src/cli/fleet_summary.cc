#include "cli/fleet_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace understudy::cli {
namespace {

// With the other lines, these fill 23.
constexpr size_t kMostGroups = 10;
constexpr size_t kMostGateways = 3;
constexpr size_t kMostMachines = 4;
constexpr size_t kLongestReason = 72;

int severity(const Json& group) {
  const std::string state = text(group, "state");
  if (state == "down") return 4;
  if (state == "unformed") return 3;
  if (field<bool>(group["volume"], "full")) return 2;
  return state == "degraded" ? 1 : 0;
}

std::string shortened(std::string reason) {
  if (reason.size() <= kLongestReason) return reason;
  reason.resize(std::min(reason.rfind(' ', kLongestReason), kLongestReason));
  return reason + " ...";
}

std::string first_rows(Row titles, std::vector<Row> rows, size_t most) {
  if (rows.empty()) return "";
  const size_t more = rows.size() - std::min(rows.size(), most);
  rows.resize(rows.size() - more);
  for (Row& row : rows) row.back() = shortened(row.back());
  rows.insert(rows.begin(), std::move(titles));
  return "\n" + format_table(rows) +
         (more == 0 ? "" : fmt::format("and {} more: see --all, or --group NAME\n", more));
}

std::string totals(const Json& groups, const std::vector<GatewayLine>& gateways) {
  std::map<std::string, size_t> states;
  uint64_t connections = 0;
  for (const Json& group : groups) {
    ++states[text(group, "state")];
    connections += field<uint64_t>(group, "connections");
  }
  std::string line =
      fmt::format("{} of {} groups would survive a crash now", states["protected"], groups.size());
  for (const auto& [state, words] :
       {std::pair("down", "DOWN"), {"unformed", "NOT FORMED"}, {"degraded", "DEGRADED"}}) {
    if (states[state] > 0) line += fmt::format("; {} {}", states[state], words);
  }
  return fmt::format("{}\n{} connections; {} of {} gateways are well\n", line, connections,
                     std::ranges::count(gateways, size_t{0}, &GatewayLine::trouble),
                     gateways.size());
}

// One dead machine explains many degraded groups.
std::string machines(const Json& groups) {
  std::map<std::string, std::optional<size_t>> primaries;  // Empty if no replica there answers.
  for (const Json& group : groups) {
    for (const Json& replica : group["replicas"]) {
      const std::string address = text(replica, "address");
      std::optional<size_t>& count = primaries[address.substr(0, address.rfind(':'))];
      if (!field<bool>(replica, "reachable")) continue;
      count = count.value_or(0) + (replica["name"] == group["primary"] ? 1 : 0);
    }
  }
  std::vector<size_t> counts;
  std::vector<std::string> silent;
  for (const auto& [host, count] : primaries)
    count ? counts.push_back(*count) : silent.push_back(host);
  std::string lines;
  if (!counts.empty()) {
    const auto [least, most] = std::ranges::minmax(counts);
    lines = fmt::format("{} machines have {} to {} primaries each\n", counts.size(), least, most);
  }
  if (silent.empty()) return lines;
  const size_t count = silent.size();
  silent.resize(std::min(count, kMostMachines));
  return lines + fmt::format("no replica answers on {} machine(s): {}{}\n", count,
                             fmt::join(silent, ", "), count > silent.size() ? ", ..." : "");
}

}  // namespace

std::vector<std::reference_wrapper<const Json>> worst_first(const Json& groups) {
  std::vector<std::reference_wrapper<const Json>> sorted(groups.begin(), groups.end());
  std::ranges::stable_sort(sorted, std::greater(), severity);
  return sorted;
}

std::string sum_up_fleet(const Json& groups, std::vector<GatewayLine> gateways,
                         const NotesOn& notes_on) {
  std::vector<Row> troubled;
  for (const Json& group : worst_first(groups)) {
    std::vector<std::string> reasons = notes_on(group);
    // The note on a repair says more in few words.
    if (!field<bool>(group, "survives_crash") && member(group, "repair").is_null())
      reasons.insert(reasons.begin(), text(group, "why"));
    if (field<bool>(group["volume"], "full")) reasons.insert(reasons.begin(), "VOLUME FULL");
    if (reasons.empty()) continue;
    troubled.push_back(
        {text(group, "name"), text(group, "state"), fmt::to_string(fmt::join(reasons, "; "))});
  }
  std::ranges::stable_sort(gateways, std::greater(), &GatewayLine::trouble);
  std::vector<Row> unwell;
  for (const GatewayLine& gateway : gateways) {
    if (gateway.trouble > 0) unwell.push_back(gateway.row);
  }
  return totals(groups, gateways) + machines(groups) +
         first_rows({"GROUP", "STATE", "WHY"}, std::move(troubled), kMostGroups) +
         first_rows({"GATEWAY", "ADDRESS", "STATE"}, std::move(unwell), kMostGateways);
}

}  // namespace understudy::cli
