// All that a machine knows and has promised: the applied file, and its replicas. It alone grants
// the machine's room and ports. Any thread may call it.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "machine/repair.h"
#include "service/metrics_server.h"

namespace understudy::machine {

class Ledger {
 public:
  // The file in force, with its keys.
  struct File {
    fleet::Applied applied;
    fleet::Edition edition;
    config::Config config;
    link::Keys keys;

    // Null unless the file has a placed group of that name.
    const config::Group* placed(const std::string& group) const;
    // Whether that replica is of a group that the file has.
    bool wants(const fleet::Assignment& replica) const {
      return placed(replica.group) != nullptr && !replica.is_superseded_in(applied);
    }
  };

  struct Replica {
    fleet::Assignment assignment;
    fleet::Whereabouts whereabouts;  // The latest that is known here.
    std::optional<Sight> sight;      // Nothing while it is silent.
    // Until then it may wait for its seat, and keeps the machine from taking another repair.
    Instant expected_until;
    Duration patience = kNewcomerPatience;  // Each sign of a copy renews that by so much.
    bool is_released = false;               // Whoever asked for it has no more use for it.
    bool is_leaving = false;
    std::string repair;  // See Repair::obstacle().
    std::string trouble;
  };

  // Throws unless the stored file or its own is good, and names this machine.
  Ledger(const Path& own_file, const std::string& name, const fleet::MachineFolder& folder);

  // As when it started.
  const config::Machine& self() const { return self_; }
  std::shared_ptr<const File> file() const;
  std::vector<std::string> replica_names() const;
  Replica replica(const std::string& name) const;
  // Whether deleting it would lose nothing.
  bool is_empty(const Replica& replica) const;
  bool takes_replicas() const { return !is_marked(kRetired) && !is_marked(kDrained); }
  // Its replicas that are copying share the machine's rate. Zero: there is no limit.
  uint64_t rate_of_a_copy() const;

  fleet::Json answer(const fleet::Json& request);
  // A mirror may ask where replicas are, and nothing else.
  fleet::Json answer_mirror(const fleet::Json& request) const;
  service::Observation observe() const;

  // The keys, and the machine's own file until one has been applied. Throws if either is bad.
  void reread();
  // Throws, and keeps the present one, unless this machine can use that file.
  void adopt(const fleet::Applied& applied);
  void note_contact_with(const config::Machine& other);

  void note_sight(const std::string& name, const std::optional<Sight>& sight);
  void note_whereabouts(const std::string& name, const fleet::Whereabouts& found);
  void note_troubles(const std::string& name, std::string repair, std::string trouble);
  // Between these two, nobody is offered that replica. The first refuses if it has just been taken,
  // and the second deletes its folder.
  bool begin_leaving(const Replica& as_seen);
  void end_leaving(const std::string& name);
  // Drops the record, and keeps the folder.
  void let_go(const std::string& name);

 private:
  static constexpr const char* kRetired = "retired";
  static constexpr const char* kDrained = "drained";

  std::shared_ptr<const File> read(fleet::Applied applied) const;
  std::shared_ptr<const File> read_own_file() const;
  std::shared_ptr<const File> read_successor(const fleet::Applied& applied) const;
  void recall_replicas();
  void put_in_force(std::shared_ptr<const File> file);
  void spread(const fleet::Applied& applied);
  void promise(const fleet::Json& request);
  void contact(const config::Machine& other);

  // Null unless the file lists this machine where it listens.
  const config::Machine* entry() const;
  bool is_marked(const char* mark) const { return exists(folder_.own() / mark); }
  void set_mark(const char* mark, bool on);
  bool is_empty_in(const File& file, const Replica& replica) const;
  bool is_promoted_for(const Need& need) const;
  fleet::Json describe_idle_folders() const;
  std::string describe_trouble(const fleet::Json& idle_folders) const;
  Leeway leeway() const;
  Capacity capacity_for(const config::Group& group, const Need& need) const;
  Endpoint free_address(const config::Machine& machine, Endpoint preferred) const;
  // Throws an Error with the refusal.
  Endpoint offer(const Need& need) const;
  void take(const Need& need, Endpoint address, Duration patience);
  fleet::Json describe() const;
  fleet::Json describe_sources(const fleet::Json& groups) const;

  const Path own_file_;
  const fleet::MachineFolder folder_;
  config::Machine self_;
  mutable std::mutex mutex_;
  std::shared_ptr<const File> file_;
  uint64_t promised_ = 0;
  std::string refused_file_;  // Why it could not take a later one.
  std::map<std::string, Replica> replicas_;
  // Records of replicas at another machine's address, as on a disk that was moved or cloned.
  std::map<std::string, fleet::Whereabouts> strays_;
  Instant steady_since_;
  Instant contact_at_ = Instant::min();
};

}  // namespace understudy::machine
