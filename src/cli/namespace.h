// What the `namespace` commands share: an agent in each group, and what those have found.
// src/shares/README.md has the rules.
#pragma once

#include <deque>

#include "cli/cluster.h"
#include "shares/orders.h"

namespace understudy::cli {

struct NamespaceOptions {
  std::string config;
  std::string file;
  std::string folder;
  std::string group;
  bool accept_data_loss = false;
  bool json = false;
};

shares::Description load_description(const NamespaceOptions& options);

// Its group has failed, or has ended it. It takes no more orders.
class AgentLost : public Error {
 public:
  using Error::Error;
};

// It runs under `understudy exec`, so it carries on through a failover, each order is carried out
// once, and whatever it has answered is on two disks.
class Agent {
 public:
  Agent(const Cluster& cluster, const shares::Description& description,
        const shares::Member& member);
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  ~Agent();

  const shares::Member& member() const { return member_; }
  const std::string& group() const { return member_.group; }
  const std::string& host() const { return host_; }
  // As of the last survey.
  const shares::Shelf& shelf() const { return shelf_; }
  const shares::Item* find(const std::string& folder) const;
  bool holds(const std::string& folder) const;

  void send(const shares::Order& order);
  // These throw the agent's failure.
  template <class Value = void>
  Value ask(shares::Question question) {
    const Bytes value = call(std::move(question));
    if constexpr (!std::is_void_v<Value>) return decode<Value>(value);
  }
  void survey() { shelf_ = ask<shares::Shelf>(shares::Survey{}); }
  // In the work folder, with the group's own settings for Samba's tools. Returns its output.
  std::string run_script(const std::string& script);
  // Samba's, by which its stored access lists name its own users.
  std::string identity();
  // Waits for as long as the agent of a command whose machine has died may live on.
  void lock(const std::string& name);

 private:
  Bytes call(shares::Question question);
  [[noreturn]] void fail() const;

  const shares::Member& member_;
  std::string host_;
  shares::Shelf shelf_;
  std::optional<shares::Begin> begin_;  // Until the first question, so that agents start together.
  pid_t process_ = 0;
  FILE* orders_ = nullptr;
  FILE* replies_ = nullptr;
};

using Agents = std::deque<Agent>;

// Whoever changes which groups have which folders holds it. No folder can have its name.
inline constexpr const char* kLayoutLock = ":layout";

// One in each group.
void start_agents(Agents& agents, const Cluster& cluster, const shares::Description& description);

// Runs another of this program's commands, and throws if that fails.
void run_understudy(const Cluster& cluster, std::vector<std::string> words);

void apply_namespace(const NamespaceOptions& options);
void move_folder(const NamespaceOptions& options);

}  // namespace understudy::cli
