#include "cli/namespace_checks.h"

#include <boost/algorithm/string.hpp>

#include "cli/quota_listing.h"
#include "cli/table.h"

namespace understudy::cli {
namespace {

using volume::Amount;

constexpr size_t kNumbersAtOnce = 1000;

std::string format_amount(Amount amount) {
  return fmt::format("{} in {} files", format_bytes(amount.blocks * volume::kBlockSize),
                     amount.files);
}

// A line for each, which is a SID or says that there is none.
std::vector<std::string> names_in(Agent& agent, const std::vector<std::string>& numbers) {
  const std::string output =
      boost::trim_copy(agent.run_script("wbinfo --unix-ids-to-sids=" + boost::join(numbers, ",")));
  std::vector<std::string> names;
  boost::split(names, output, boost::is_any_of("\n"));
  if (names.size() != numbers.size())
    throw Error("{}: winbindd does not say whom the files' numbers name", agent.group());
  return names;
}

}  // namespace

MoveChecks::MoveChecks(const Cluster& cluster, const shares::Description& description,
                       Agent& source, Agent& target)
    : cluster_(cluster), description_(description), source_(source), target_(target) {}

void MoveChecks::require_same_guards() const {
  const auto require_same = [&](std::string shares::Guards::*guard, const char* right,
                                const char* by_default) {
    const std::string& here = source_.shelf().guards.*guard;
    const std::string& there = target_.shelf().guards.*guard;
    if (here == there) return;
    throw Error(
        "who may {} differs between {} in {} ({}) and {} in {} ({}). Give both, and the folders "
        "above them, the same rights with `understudy exec`",
        right, source_.member().files, source_.group(), here.empty() ? by_default : here,
        target_.member().files, target_.group(), there.empty() ? by_default : there);
  };
  require_same(&shares::Guards::passage, "enter", "everyone");
  // Whoever may write at the top can rename the folder.
  if (!target_.shelf().guards.writing.empty())
    require_same(&shares::Guards::writing, "write at the top", "only root");
  description_.protocol == shares::Protocol::kSmb ? require_same_samba()
                                                  : require_present_settings();
}

void MoveChecks::require_same_samba() const {
  if (const std::string module = module_that_cannot_move(description_); !module.empty())
    throw Error("{} keeps a part of each file outside it: copy the folder through SMB", module);
  if (description_.realm.empty() && source_.identity() != target_.identity()) {
    throw Error("Samba has another identity in {}: `understudy namespace apply` says what to do",
                target_.group());
  }
  const std::string view = fmt::format("sharesec {} --viewsddl", description_.share);
  const std::string wanted = boost::trim_copy(source_.run_script(view));
  if (wanted == boost::trim_copy(target_.run_script(view))) return;
  throw Error(
      "the share has other permissions in {0}. To give it those of {1}, run `understudy exec "
      "--group "
      "{0} -- sharesec {2} --setsddl '{3}'`",
      target_.group(), source_.group(), description_.share, wanted);
}

// Ganesha reads its list of clients only as it starts.
void MoveChecks::require_present_settings() const {
  const std::string script =
      fmt::format("if [ -e {1} ] && [ ../{0} -nt {1} ]; then echo newer; fi",
                  name_of_settings(description_.protocol), shares::kGaneshasPidFile);
  if (target_.run_script(script).empty()) return;
  throw Error("{0} has yet to take its new settings: run `understudy restart --group {0}`",
              target_.group());
}

// Without a domain, the numbers are the machines' own. With one, each group gives out its own to
// the names that no `idmap config` covers.
void MoveChecks::require_same_people(const shares::Owners& owners) {
  if (description_.realm.empty()) return;
  require_same_names('u', owners.users, known_.users);
  require_same_names('g', owners.groups, known_.groups);
}

void MoveChecks::require_same_names(char kind, const std::set<uint32_t>& numbers,
                                    std::set<uint32_t>& known) {
  for (auto next = numbers.begin(); known.size() < numbers.size();) {
    std::vector<std::string> batch;
    for (; next != numbers.end() && batch.size() < kNumbersAtOnce; ++next) {
      if (known.insert(*next).second) batch.push_back(fmt::format("{}{}", kind, *next));
    }
    const std::vector<std::string> here = names_in(source_, batch);
    const std::vector<std::string> there = names_in(target_, batch);
    for (size_t i = 0; i < batch.size(); ++i) {
      if (here[i] == there[i]) continue;
      throw Error(
          R"(its files name the {} {}, which is {} there, and {} in {}. See "In a domain" in the manual's namespace.md for how to make both agree, or copy the folder through SMB)",
          kind == 'u' ? "user" : "group", batch[i].substr(1), here[i], there[i], target_.group());
    }
  }
}

void MoveChecks::require_room_in_share(Amount folder) const {
  const config::Group& group = cluster_.config().group(target_.group());
  for (const uint64_t inode : target_.shelf().around) {
    const std::vector<QuotaEntry> from_there =
        ask_about_quotas(cluster_, group, {"folders", std::to_string(inode)});
    if (from_there.empty() || from_there.front().id != inode) continue;
    const volume::Quota& quota = from_there.front().quota;
    const Amount slack{quota.most().blocks / shares::kPartLeftFree,
                       quota.most().files / shares::kPartLeftFree};
    if (excess(folder, excess(quota.room(), slack)) == Amount()) continue;
    throw shares::Unmovable(
        "with its {}, the quota of {} would be too full: raise it with `understudy quota set "
        "--group "
        "{}`",
        format_amount(folder), from_there.front().path, target_.group());
  }
}

void MoveChecks::require_room_for_users(const shares::Owners& owners) const {
  for (const QuotaEntry& user :
       list_quotas(cluster_, cluster_.config().group(target_.group()), "users")) {
    if (!owners.users.contains(user.id) || excess(user.quota.used, user.quota.most()) == Amount())
      continue;
    throw Error(
        "user {} would have {} in {}, which is over that user's quota: raise it with `understudy "
        "quota set`",
        user.id, format_amount(user.quota.used), target_.group());
  }
}

}  // namespace understudy::cli
