// understudy namespace apply: makes the groups, their settings and accounts, the folders and links.
#include <sys/stat.h>

#include <set>

#include "base/own_address.h"
#include "base/report.h"
#include "cli/namespace.h"

namespace understudy::cli {
namespace {

using shares::Description;
using Kind = shares::Item::Kind;

// Samba's own tools would give each user a new number, and its processes keep the tables open. So
// accounts are copied record by record. The first script prints one on each line, key first.
constexpr std::string_view kListRecords = R"sh(table=../{}; export LC_ALL=C
(pdbedit -L; pdbedit -P 'password history'; net groupmap list) > /dev/null
records() {{
  tdbdump $table > dump
  sed -nE 's/^(key|data)\([0-9]+\) = "(.*)"$/\2/; T; s/ /\\20/g; p' dump | paste - - | sort; rm dump
}}
)sh";
constexpr const char* kTakeRecords = R"sh(records > present
cut -f 1 wanted > keys
cut -f 1 present | grep -vxFf keys | while read -r key; do tdbtool $table delete "$key"; done
comm -13 present wanted | while read -r key value; do tdbtool $table store "$key" "$value"; done
records | cmp - wanted
rm present wanted keys)sh";

bool is_to_be_created(const Cluster& cluster, const std::string& name) {
  const std::vector<config::Group>& groups = cluster.config().groups;
  const auto group = std::ranges::find(groups, name, &config::Group::name);
  return group == groups.end() ||
         (group->is_placed && cluster.directory().applied().founding_of(name).number == 0);
}

// Its server needs its settings from the start, so they are among the files that it begins with.
void create_group(const Cluster& cluster, const Description& description,
                  const shares::Member& member) {
  const std::vector<config::Machine>& machines = cluster.config().machines;
  const auto own = std::ranges::find_if(
      machines, [](const config::Machine& each) { return is_own_address(each.address.address); });
  if (own == machines.end() || member.address.empty()) {
    throw Error(
        R"(there is no group "{}". To have it created, give it an "address", and run this on a machine of a fleet)",
        member.group);
  }
  const mode_t mask = umask(022);
  for (const std::string& folder : {member.files, member.state}) create_durable_folder(folder);
  if (description.protocol == shares::Protocol::kSmb)
    create_durable_folder(Path(member.state) / "private");
  umask(mask);
  replace_file(Path(member.state) / shares::name_of_settings(description.protocol),
               bytes_of(settings_of(description, member)), 0644);
  std::vector<std::string> words{"create",       member.group, "--address",
                                 member.address, "--from",     own->name};
  words.insert(words.end(), {"--set", fmt::format(R"(host_name = "{}")", member.group)});
  for (const std::string& line : group_settings_of(description, member))
    words.insert(words.end(), {"--set", line});
  run_understudy(cluster, std::move(words));
}

void put_settings(const Description& description, Agent& agent) {
  const std::string settings = settings_of(description, agent.member());
  if (!agent.ask<bool>(shares::PutFile{shares::name_of_settings(description.protocol),
                                       copy_of(bytes_of(settings))}))
    return;
  fmt::print("{}: its server has new settings, {}\n", agent.group(),
             description.protocol == shares::Protocol::kSmb
                 ? "which new sessions get at once, and others within three minutes"
                 : "which it takes at its next `restart`");
}

bool has_folders(const Agent& agent) {
  return std::ranges::any_of(agent.shelf().items,
                             [](const auto& item) { return item.second.kind == Kind::kFolder; });
}

// Samba takes a new one, without a word, under another host name.
void require_former_identity(Agent& agent) {
  const std::string former = agent.run_script("[ ! -e identity ] || cat identity");
  if (former.empty() || former == agent.identity()) return;
  throw Error(
      R"(Samba in "{0}" no longer has the identity that its files' access lists name. Give it its former `host_name`, or run `net setlocalsid {1}` with `understudy exec`, and restart it. If the change was meant, remove {2}/{3}/identity there)",
      agent.group(), former, agent.member().state, shares::kWorkFolder);
}

void record_identity(Agent& agent, const std::string& identity) {
  agent.ask(shares::PutFile{Path(shares::kWorkFolder) / "identity", copy_of(bytes_of(identity))});
}

// Stored access lists name users by the server's identity and their number in it, so a folder can
// move only between groups that agree on both.
void share_accounts(const Cluster& cluster, Agents& agents, Agent& keeper) {
  const bool has_files = std::ranges::any_of(agents, has_folders);
  for (Agent& agent : agents) {
    if (&agent == &keeper ? has_files : has_folders(agent)) require_former_identity(agent);
  }
  const std::string identity = keeper.identity();
  record_identity(keeper, identity);
  // The last has the rules for passwords and lock-outs, and users' privileges.
  std::map<std::string, std::string> tables{
      {"private/passdb.tdb", ""}, {"group_mapping.tdb", ""}, {"account_policy.tdb", ""}};
  for (auto& [table, records] : tables)
    records = keeper.run_script(fmt::format(kListRecords, table) + "records");
  for (Agent& agent : agents) {
    if (&agent == &keeper) continue;
    if (agent.identity() != identity) {
      if (has_folders(agent)) {
        throw Error(
            R"("{0}" has folders, and another identity than "{1}", under which their access lists would name strangers: write accounts = "{0}", or copy the files in through SMB)",
            agent.group(), keeper.group());
      }
      // smbd reads it only as it starts. Had this command ended in between, the next could not
      // tell.
      agent.run_script("touch needs-restart; net setlocalsid " + identity);
    }
    if (!agent.run_script("[ ! -e needs-restart ] || echo yes").empty()) {
      run_understudy(cluster, {"restart", "--group", agent.group()});
      agent.run_script("rm needs-restart");
    }
    record_identity(agent, identity);
    for (const auto& [table, records] : tables) {
      agent.ask(shares::PutFile{Path(shares::kWorkFolder) / "wanted", copy_of(bytes_of(records))});
      agent.run_script(fmt::format(kListRecords, table) + kTakeRecords);
    }
  }
}

// The group of each folder. A move that was interrupted may have left two.
std::map<std::string, const Agent*> find_holders(const Description& description,
                                                 const Agents& agents) {
  std::map<std::string, const Agent*> holders;
  std::map<std::string, const Agent*> by_folded_name;
  for (const Agent& agent : agents) {
    for (const auto& [name, item] : agent.shelf().items) {
      if (item.kind != Kind::kFolder) continue;
      if (item.departure) {
        throw Error(
            R"(a move of "{0}" was interrupted: first run `understudy namespace move '{0}' --to {1}`)",
            name, item.departure->group);
      }
      const auto [other, is_new] =
          by_folded_name.emplace(folded(description.protocol, name), &agent);
      if (!is_new && other->second != &agent) {
        throw Error(R"(both "{}" and "{}" have a folder "{}": rename one with `understudy exec`)",
                    other->second->group(), agent.group(), name);
      }
      if (const std::string fault = shares::fault_in_name(name); !fault.empty()) {
        report_warning(R"(the folder "{}" of {} {}, so only that group shows it)", name,
                       agent.group(), fault);
      } else {
        holders[name] = &agent;
      }
    }
  }
  return holders;
}

// A folder that seems to be missing may be in a group that this file lacks.
void require_known_links(const Agents& agents, const std::map<std::string, const Agent*>& holders) {
  for (const Agent& agent : agents) {
    for (const auto& [name, item] : agent.shelf().items) {
      if (item.kind != Kind::kLink || holders.contains(name) ||
          std::ranges::count(agents, item.host, &Agent::host) > 0)
        continue;
      throw Error(
          R"(in "{}", the link "{}" leads to {}, which is no group of this file. If the file is not old, remove that link with `understudy exec`)",
          agent.group(), name, item.host);
    }
  }
}

void make_folders(const Description& description, Agents& agents,
                  std::map<std::string, const Agent*>& holders) {
  std::map<std::string, const Agent*> by_folded_name;
  for (const auto& [name, holder] : holders)
    by_folded_name[folded(description.protocol, name)] = holder;
  for (Agent& agent : agents) {
    for (const std::string& folder : agent.member().folders) {
      const auto known = by_folded_name.find(folded(description.protocol, folder));
      if (known == by_folded_name.end()) {
        agent.ask(shares::MakeFolder{folder});
        holders[folder] = &agent;
        fmt::print("{}: made the folder {}\n", agent.group(), printable(folder));
      } else if (known->second != &agent) {
        fmt::print("{} is in {}, and stays there: only `namespace move` moves a folder\n",
                   printable(folder), known->second->group());
      }
    }
  }
}

void put_links(Agent& agent, const std::map<std::string, const Agent*>& holders) {
  for (const auto& [name, holder] : holders) {
    const shares::Item* item = agent.find(name);
    if (holder != &agent && (!item || item->host != holder->host() || !item->names_the_share))
      agent.ask(shares::PutLink{name, holder->host()});
  }
  for (const auto& [name, item] : agent.shelf().items) {
    if (item.kind == Kind::kLink && !holders.contains(name)) agent.ask(shares::PutLink{name, ""});
  }
}

// While there is room, since a folder may later have to leave because there is none.
void make_referrals(Agent& agent, const Agents& agents) try {
  for (const Agent& other : agents) {
    if (&other != &agent) agent.ask(shares::MakeReferral{other.host()});
  }
} catch (const AgentLost&) {
  throw;
} catch (const Error& error) {
  report_warning("{}. A move will need a little room there", error.what());
}

}  // namespace

void apply_namespace(const NamespaceOptions& options) {
  const Description description = load_description(options);
  settings_of(description, description.members.front());  // It may refuse them.
  const Cluster before(options.config);
  for (const shares::Member& member : description.members) {
    if (is_to_be_created(before, member.group)) create_group(before, description, member);
  }
  const Cluster cluster(options.config);
  Agents agents;
  start_agents(agents, cluster, description);
  for (Agent& agent : agents) agent.lock(kLayoutLock);
  for (Agent& agent : agents) agent.survey();
  std::map<std::string, const Agent*> holders = find_holders(description, agents);
  require_known_links(agents, holders);

  for (Agent& agent : agents) put_settings(description, agent);
  if (!description.accounts.empty())
    share_accounts(cluster, agents,
                   *std::ranges::find(agents, description.accounts, &Agent::group));
  make_folders(description, agents, holders);
  for (Agent& agent : agents) put_links(agent, holders);
  for (Agent& agent : agents) make_referrals(agent, agents);
  fmt::print("The namespace has {} folder(s), and each of its {} group(s) leads to them all.\n",
             holders.size(), agents.size());
}

}  // namespace understudy::cli
