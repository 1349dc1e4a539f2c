#include "cli/cluster.h"

#include <algorithm>

#include "base/error.h"
#include "base/process.h"

namespace understudy::cli {

Cluster::Cluster(const std::string& config_file, const std::string& only)
    : Cluster(
          config_file, only,
          [](const config::Config& read) { return link::load_keys(read.key_file); }, true) {}

Cluster::Cluster(const std::string& config_file, const std::string& only, LoadKeys load_keys,
                 bool asks_gateways)
    : directory_(config_file),
      config_(directory_.config()),
      load_keys_(std::move(load_keys)),
      first_keys_(load_keys_(config_)) {
  raise_open_file_limit();
  if (config_.machines.empty()) return;
  const auto is_wanted = [&](const config::Group& group) {
    return only.empty() || group.name == only ||
           std::ranges::count(group.replicas, only, &config::Node::name) > 0;
  };
  if (only.empty() || !directory_.consult_own_machine(first_keys_, is_wanted))
    directory_.consult(first_keys_, is_wanted, asks_gateways);
  config_ = directory_.config();
}

Cluster Cluster::for_mirror(const std::string& config_file, const std::string& group) {
  return {config_file, group,
          [group](const config::Config& read) {
            const std::string& name =
                group.empty() ? read.groups.at(0).name : read.group(group).name;
            return link::load_mirror_keys(read.key_file, name);
          },
          false};
}

link::Keys Cluster::keys() const try { return load_keys_(config_); } catch (const Error&) {
  return first_keys_;
}

Groups Cluster::groups(const std::string& name) const {
  if (!name.empty()) return {&config_.group(name)};
  Groups all;
  for (const config::Group& group : config_.groups) all.push_back(&group);
  return all;
}

const config::Group& Cluster::one_group(const std::string& name, const std::string& replica) const {
  if (!replica.empty()) {
    const config::Group& own = config_.replica(replica).group;
    if (name.empty() || &config_.group(name) == &own) return own;
    throw Error("\"{}\" is a replica of group \"{}\", not of \"{}\"", replica, own.name, name);
  }
  const Groups named = groups(name);
  if (named.empty()) throw Error("there is no group yet: `understudy create` adds one");
  if (named.size() > 1) throw Error("there are {} groups: choose one with --group", named.size());
  return *named.front();
}

void Cluster::follow(const config::Member& replica, const Place& place) const {
  config::Group& group =
      *std::ranges::find(config_.groups, replica.group.name, &config::Group::name);
  config::Node& node = group.replicas.at(replica.slot);
  listed_before_.try_emplace({group.name, replica.slot}, Place{node.name, node.address});
  node.name = place.name;
  node.address = place.address;
}

std::optional<Place> Cluster::listed_before(const std::string& group, Slot slot) const {
  const auto found = listed_before_.find({group, slot});
  return found == listed_before_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Answer> Cluster::ask_all(const std::vector<Question>& questions,
                                     Duration patience) const {
  return fleet::ask_all(keys(), questions, patience);
}

std::vector<Answer> Cluster::ask_replicas(const Groups& groups, const Json& request,
                                          Duration patience) const {
  std::vector<Question> questions;
  for (const config::Group* group : groups) {
    for (const config::Node& node : group->replicas)
      questions.push_back({&node, group->name, request});
  }
  return ask_all(questions, patience);
}

Json Cluster::ask(const config::Member& replica, const Json& request, Duration patience) const {
  const config::Node& node = replica.node();
  const Answer answer = ask_all({{&node, replica.group.name, request}}, patience).front();
  if (answer) return answer.reply;
  throw Error("replica \"{}\" at {}: {}", node.name, format_endpoint(node.address), answer.failure);
}

}  // namespace understudy::cli
