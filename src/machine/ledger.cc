#include "machine/ledger.h"

#include <bit>
#include <set>

#include "base/host_resources.h"
#include "base/originals.h"
#include "base/report.h"
#include "replica/process/copy_room.h"
#include "replica/process/disk_share.h"

namespace understudy::machine {
namespace {

using fleet::Json;
using Stage = fleet::Assignment::Stage;

// A machine calls another zone each second, and a call may take as long.
constexpr Duration kLongestSilence = 5s;
constexpr int kMostPorts = 1000;

bool can_listen_on(Endpoint endpoint) {
  const Fd probe(must(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address = to_sockaddr(endpoint);
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

std::optional<config::Machine> listed_in(const config::Config& config, const std::string& name) {
  const auto found = std::ranges::find(config.machines, name, &config::Node::name);
  return found == config.machines.end() ? std::nullopt : std::optional(*found);
}

bool awaits(const Ledger::Replica& replica, const Need& need) {
  const fleet::Assignment& assignment = replica.assignment;
  return assignment.stage == Stage::kWaiting && !replica.is_leaving &&
         assignment.slot == need.slot && assignment.seats.group == need.seats.group &&
         assignment.seats.moves.at(need.slot) == need.seats.moves.at(need.slot) + 1;
}

// One whose group is down makes no progress, and must not hold up other groups' repairs.
bool is_incoming(const Ledger::Replica& replica) {
  return replica.assignment.stage != Stage::kHolding &&
         (Clock::now() < replica.expected_until || (replica.sight && replica.sight->is_copying));
}

}  // namespace

const config::Group* Ledger::File::placed(const std::string& group) const {
  const auto found = std::ranges::find(config.groups, group, &config::Group::name);
  return found != config.groups.end() && found->is_placed ? &*found : nullptr;
}

Ledger::Ledger(const Path& own_file, const std::string& name, const fleet::MachineFolder& folder)
    : own_file_(own_file), folder_(folder) {
  create_durable_folder(folder_.own());
  try {
    if (const auto stored = folder_.applied(); stored && stored->number > 0) file_ = read(*stored);
  } catch (const Error& error) {
    report_error("{}. This machine goes by its own file until it hears from another", error.what());
  }
  if (!file_) put_in_force(read_own_file());
  // 0.7.0 left it open to all.
  folder_.guard_applied_like(file_->config.key_file);
  // Its own file says where it is, so that it can be reached at a new address and told the rest.
  std::optional<config::Machine> own;
  try {
    own = listed_in(config::load_config(own_file_), name);
  } catch (const Error& error) {
    report_warning("{}. This machine goes by the applied file", error.what());
  }
  const std::optional<config::Machine> applied = listed_in(file_->config, name);
  self_ =
      own && (!applied || applied->address != own->address) ? *own : file_->config.machine(name);
  recall_replicas();
}

void Ledger::recall_replicas() {
  for (const std::string& name : folder_.assigned_replicas()) {
    try {
      const std::optional<fleet::Assignment> assignment = folder_.assignment(name);
      if (!assignment) continue;
      if (assignment->address().address != self_.address.address) {
        strays_[name] = assignment->seats;
        continue;
      }
      replicas_[name] = {.assignment = *assignment,
                         .whereabouts = assignment->seats,
                         .expected_until = Clock::now() + kNewcomerPatience};
    } catch (const Error& error) {
      report_error("{}. Its group will replace that replica", error.what());
    }
  }
}

std::shared_ptr<const Ledger::File> Ledger::read(fleet::Applied applied) const {
  File file{.edition = applied.edition(), .config = applied.parse(own_file_)};
  file.config.require_ports();
  file.keys = link::load_keys(file.config.key_file);
  file.applied = std::move(applied);
  return std::make_shared<File>(std::move(file));
}

std::shared_ptr<const Ledger::File> Ledger::read_own_file() const {
  return read({.text = config::read_config_text(own_file_)});
}

std::shared_ptr<const Ledger::File> Ledger::read_successor(const fleet::Applied& applied) const {
  std::shared_ptr<const File> next = read(applied);
  const auto fingerprint = &link::Key::fingerprint;
  if (std::ranges::find_first_of(next->keys, file_->keys, {}, fingerprint, fingerprint) ==
      next->keys.end()) {
    throw Error("{} has none of the keys that are in use", next->config.key_file.string());
  }
  return next;
}

void Ledger::put_in_force(std::shared_ptr<const File> file) {
  folder_.store(file->applied, file->config.key_file);
  file_ = std::move(file);
  refused_file_.clear();
}

std::shared_ptr<const Ledger::File> Ledger::file() const {
  const std::lock_guard lock(mutex_);
  return file_;
}

void Ledger::reread() {
  const std::lock_guard lock(mutex_);
  put_in_force(file_->edition.number > 0 ? read(file_->applied) : read_own_file());
}

void Ledger::adopt(const fleet::Applied& applied) {
  const std::lock_guard lock(mutex_);
  spread(applied);
}

void Ledger::spread(const fleet::Applied& applied) try {
  if (!applied.edition().supersedes(file_->edition)) return;
  INVARIANT(applied.fleet().descends_from(file_->applied.fleet()));
  put_in_force(read_successor(applied));
  report_info("took the applied file number {}", applied.number);
} catch (const Error& error) {
  const std::string why = fmt::format("it cannot take file {}: {}", applied.number, error.what());
  if (std::exchange(refused_file_, why) != why) report_error("{}", why);
  throw;
}

// Of two commands that begin from the same file, at most one gets a majority for both steps.
void Ledger::promise(const Json& request) {
  const fleet::Applied applied = request.at("applied");
  if (applied.edition().is_foreign_to(file_->edition)) throw Error("it belongs to another fleet");
  if (applied.number <= promised_ || file_->edition.supersedes(request.at("after"))) {
    throw Error("another `apply` has come first");
  }
  read_successor(applied);
  promised_ = applied.number;
}

void Ledger::note_contact_with(const config::Machine& other) {
  const std::lock_guard lock(mutex_);
  contact(other);
}

void Ledger::contact(const config::Machine& other) {
  if (other.fails_with(entry() != nullptr ? *entry() : self_)) return;
  const Instant now = Clock::now();
  if (now > std::exchange(contact_at_, now) + kLongestSilence) steady_since_ = now;
}

const config::Machine* Ledger::entry() const {
  const config::Machine* listed = file_->config.machine_at(self_.address.address);
  const bool is_own =
      listed != nullptr && listed->name == self_.name && listed->address == self_.address;
  return is_own ? listed : nullptr;
}

// A newcomer that was taken before the mark is not given its seat afterwards.
void Ledger::set_mark(const char* mark, bool on) {
  if (!on) {
    remove(folder_.own() / mark);
    return sync_directory(folder_.own());
  }
  replace_file(folder_.own() / mark, {});
  for (auto& [name, replica] : replicas_)
    replica.is_released |= replica.assignment.stage == Stage::kWaiting;
}

bool Ledger::is_empty(const Replica& replica) const {
  return is_empty_in(*file(), replica);
}

// One that is silent may have joined its group while the service was away, or have been emptied.
bool Ledger::is_empty_in(const File& file, const Replica& replica) const {
  const fleet::Assignment& assignment = replica.assignment;
  if (!replica.sight || !file.wants(assignment)) {
    return assignment.seats.group == 0 ? !folder_.has_checkpoint(assignment.name)
                                       : !folder_.has_files(assignment.name);
  }
  return replica.sight->whereabouts.group == 0 && !replica.sight->is_forming &&
         (!folder_.has_checkpoint(assignment.name) || assignment.stage == Stage::kWaiting);
}

// A neighbour that is full already sets no bound.
Leeway Ledger::leeway() const {
  Leeway least;
  for (const auto& [name, replica] : replicas_) {
    const config::Group* group = file_->placed(replica.assignment.group);
    const uint64_t stored = replica.sight.value_or(Sight()).bytes;
    if (group == nullptr || stored == 0) continue;
    const replica::DiskShare alone = replica::DiskShare::measure(folder_.state_of(name));
    const auto has_room = [&](const replica::DiskShare& share) {
      return share.volume_room(share.fit_log(group->log_size), group->server.memory_limit) > stored;
    };
    const auto beside = [&](uint64_t bytes) {
      replica::DiskShare share = alone;
      ++share.sharers;
      share.free -= bytes;
      share.others_files.insert(std::ranges::upper_bound(share.others_files, bytes), bytes);
      return share;
    };
    if (!has_room(alone) || has_room(beside(alone.free))) continue;
    uint64_t bytes = 0;
    for (uint64_t step = std::bit_floor(alone.free); step > 0; step /= 2) {
      if (bytes + step <= alone.free && has_room(beside(bytes + step))) bytes += step;
    }
    if (bytes < least.bytes) least = {bytes, group->name};
  }
  return least;
}

// The share that one more state folder would have.
Capacity Ledger::capacity_for(const config::Group& group, const Need& need) const {
  replica::DiskShare share = replica::DiskShare::measure(folder_.own());
  share.files = need.bytes;
  const Instant now = Clock::now();
  return {.is_retired = is_marked(kRetired),
          .is_drained = is_marked(kDrained),
          .receives_a_copy = std::ranges::any_of(
              replicas_, [](const auto& each) { return is_incoming(each.second); }),
          .steady_for = now > contact_at_ + kLongestSilence ? 0s : now - steady_since_,
          .room = share.volume_room(share.fit_log(group.log_size), need.memory),
          .free_memory = HostResources::measure().free_memory,
          .spare_disk = share.free - std::min(share.free, replica::room_to_leave(share)),
          .leeway = need.is_repair ? Leeway() : leeway()};
}

// A node that is down keeps its ports.
Endpoint Ledger::free_address(const config::Machine& machine, Endpoint preferred) const {
  const Ipv4 host = machine.address.address;
  std::set<uint16_t> taken;
  const auto reserve = [&](const config::Node& node) {
    if (node.address.address != host) return;
    taken.insert(node.address.port);
    if (node.metrics) taken.insert(node.metrics->port);
  };
  reserve(machine);
  std::ranges::for_each(file_->config.gateways, reserve);
  for (const config::Group& group : file_->config.groups)
    std::ranges::for_each(group.replicas, reserve);
  for (const auto& [name, replica] : replicas_) {
    const Endpoint address = replica.assignment.address();
    reserve({name, address, machine.metrics_of(address)});
  }
  const auto is_free = [&](Endpoint one) {
    return !taken.contains(one.port) && can_listen_on(one);
  };
  const auto will_do = [&](Endpoint address) {
    const std::optional<Endpoint> metrics = machine.metrics_of(address);
    return is_free(address) && (!metrics || is_free(*metrics));
  };
  if (preferred.address == host && will_do(preferred)) return preferred;
  const int highest = std::max(machine.address.port, machine.metrics.value_or(Endpoint()).port);
  for (int step = 1; step <= std::min(kMostPorts, UINT16_MAX - highest); ++step) {
    const Endpoint address{host, static_cast<uint16_t>(machine.address.port + step)};
    if (will_do(address)) return address;
  }
  throw Error("it has no free port among the {} after its own", kMostPorts);
}

bool Ledger::is_promoted_for(const Need& need) const {
  return folder_.promoted_group(config::name_of_placed(need.group, need.slot)) == need.seats.group;
}

Endpoint Ledger::offer(const Need& need) const {
  const config::Machine* machine = entry();
  const config::Group* group = file_->placed(need.group);
  if (machine == nullptr) throw Error("its file does not list it");
  if (group == nullptr || !file_->applied.founding_of(need.group).admits(need.seats)) {
    throw Error("its file does not have that group");
  }
  for (const auto& [name, replica] : replicas_) {
    if (replica.assignment.group != need.group) continue;
    if (awaits(replica, need) && takes_replicas()) return replica.assignment.address();
    throw Error("it has {} already", name);
  }
  const Path state = folder_.state_of(group->replicas.at(need.slot).name);
  if (exists(state) && !strays_.contains(state.filename()) && !is_promoted_for(need))
    throw Error("{} is in the way", state.string());
  config::resolve_server(*group);
  const std::string refusal = why_not_taken(capacity_for(*group, need), need, group->replace_after);
  if (!refusal.empty()) throw Error("{}", refusal);
  return free_address(*machine, need.seats.addresses.at(need.slot));
}

void Ledger::take(const Need& need, Endpoint address, Duration patience) {
  if (offer(need) != address) throw Error("it has just given that port away");
  const std::string& name = file_->placed(need.group)->replicas.at(need.slot).name;
  if (!replicas_.contains(name)) {
    if (strays_.contains(name) && !is_promoted_for(need)) folder_.set_aside(name);
    strays_.erase(name);
    INVARIANT(address.address == self_.address.address);
    fleet::Assignment assignment{name, need.group, need.slot, need.home, need.seats};
    assignment.seats.is_led = false;
    // A new group's seat is here already. So is one that this machine had before it lost its disk.
    if (std::exchange(assignment.seats.addresses.at(need.slot), address) == address) {
      assignment.stage = Stage::kCopying;
    } else {
      ++assignment.seats.moves.at(need.slot);
    }
    folder_.store(assignment);
    replicas_[name] = {.assignment = assignment, .whereabouts = assignment.seats};
    report_info("takes {}, at {}", name, format_endpoint(address));
  }
  Replica& replica = replicas_.at(name);
  replica.is_released = false;
  replica.patience = patience;
  replica.expected_until = Clock::now() + patience;
}

std::vector<std::string> Ledger::replica_names() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  names.reserve(replicas_.size());
  for (const auto& [name, replica] : replicas_) names.push_back(name);
  return names;
}

Ledger::Replica Ledger::replica(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return replicas_.at(name);
}

uint64_t Ledger::rate_of_a_copy() const {
  const std::lock_guard lock(mutex_);
  const uint64_t copies = std::ranges::count_if(replicas_, [](const auto& each) {
    return each.second.sight && each.second.sight->is_copying;
  });
  return entry() != nullptr ? entry()->copy_rate / std::max<uint64_t>(copies, 1) : 0;
}

void Ledger::note_sight(const std::string& name, const std::optional<Sight>& sight) {
  const std::lock_guard lock(mutex_);
  Replica& replica = replicas_.at(name);
  replica.sight = sight;
  replica.whereabouts.is_led = false;
  if (!sight) return;
  // A replica of 0.7.0 runs on whichever folder it finds.
  const GroupId own = replica.assignment.seats.group;
  if (own != 0 && sight->whereabouts.group != 0 && sight->whereabouts.group != own)
    throw Error("its state folder is of another group: move it away");
  // A move that is not settled may vanish again, with its count.
  fleet::Whereabouts settled = sight->whereabouts;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (sight->seats.at(slot).settled) continue;
    settled.addresses.at(slot) = replica.whereabouts.addresses.at(slot);
    settled.moves.at(slot) =
        std::min(settled.moves.at(slot) - 1, replica.whereabouts.moves.at(slot));
  }
  replica.whereabouts.learn(settled);
  if (sight->is_copying) replica.expected_until = Clock::now() + replica.patience;
  if (sight->whereabouts.group == 0) return;
  fleet::Assignment next = replica.assignment;
  next.seats.group = sight->whereabouts.group;
  next.stage = std::max(next.stage, sight->is_ready ? Stage::kHolding : Stage::kCopying);
  if (next.stage == replica.assignment.stage && next.seats == replica.assignment.seats) return;
  folder_.store(next);
  replica.assignment = next;
}

void Ledger::note_whereabouts(const std::string& name, const fleet::Whereabouts& found) {
  const std::lock_guard lock(mutex_);
  fleet::Whereabouts& known = replicas_.at(name).whereabouts;
  known.learn(found);
  known.is_led = false;
}

void Ledger::note_troubles(const std::string& name, std::string repair, std::string trouble) {
  const std::lock_guard lock(mutex_);
  Replica& replica = replicas_.at(name);
  if (trouble != replica.trouble && !trouble.empty()) report_warning("{}: {}", name, trouble);
  replica.repair = std::move(repair);
  replica.trouble = std::move(trouble);
}

bool Ledger::begin_leaving(const Replica& as_seen) {
  const std::lock_guard lock(mutex_);
  Replica& replica = replicas_.at(as_seen.assignment.name);
  replica.is_leaving = replica.expected_until == as_seen.expected_until;
  return replica.is_leaving;
}

void Ledger::end_leaving(const std::string& name) {
  INVARIANT(replica(name).is_leaving);
  folder_.erase(name);
  const std::lock_guard lock(mutex_);
  replicas_.erase(name);
}

void Ledger::let_go(const std::string& name) {
  const std::lock_guard lock(mutex_);
  folder_.forget(name);
  replicas_.erase(name);
}

// Whatever has files and is not run here, so that no command takes that for absent.
Json Ledger::describe_idle_folders() const {
  Json folders = Json::array();
  for (const std::string& name : folder_.folders_with_files()) {
    if (replicas_.contains(name)) continue;
    Json folder{{"name", name}, {"state", folder_.state_of(name)}};
    try {
      if (const std::optional<GroupId> promoted = folder_.promoted_group(name)) {
        folder["promoted"] = *promoted;
      } else if (strays_.contains(name)) {
        folder["whereabouts"] = strays_.at(name);
      }
    } catch (const Error&) {
      // Then it may be of any group of that name.
    }
    folders.push_back(std::move(folder));
  }
  return folders;
}

std::string Ledger::describe_trouble(const Json& idle_folders) const {
  if (!refused_file_.empty()) return refused_file_;
  std::vector<Path> kept = folder_.folders_aside();
  for (const Json& folder : idle_folders) {
    const std::string state = folder["state"];
    if (folder.contains("promoted"))
      return fmt::format("{} has been promoted, and waits for `understudy init`", state);
    if (folder.contains("whereabouts")) kept.emplace_back(state);
  }
  if (kept.empty()) return "";
  return fmt::format(
      "{} is of a replica that had another machine's address. Its files stay until you delete "
      "that, and `understudy export --state` reads them",
      kept.front().string());
}

Json Ledger::describe() const {
  Json replicas = Json::array();
  for (const auto& [name, replica] : replicas_) {
    const fleet::Assignment& assignment = replica.assignment;
    const bool has_a_seat = assignment.stage != Stage::kWaiting;
    replicas.push_back({{"name", name},
                        {"group", assignment.group},
                        {"slot", assignment.slot},
                        {"home", assignment.home},
                        {"address", assignment.address()},
                        {"stage", assignment.stage},
                        {"founding", assignment.seats.founding},
                        {"was_formed", assignment.seats.group != 0},
                        {"is_empty", is_empty_in(*file_, replica)},
                        {"state", folder_.state_of(name)},
                        {"bytes", replica.sight.value_or(Sight()).bytes},
                        {"whereabouts", has_a_seat ? Json(replica.whereabouts) : Json()},
                        {"repair", replica.repair},
                        {"trouble", replica.trouble}});
  }
  Json keys = Json::array();
  for (const link::Key& key : file_->keys) keys.push_back(key.fingerprint());
  const Json idle_folders = describe_idle_folders();
  return {{"version", UNDERSTUDY_VERSION},
          {"keys", keys},
          {"edition", file_->edition},
          {"promised", promised_},
          {"trouble", describe_trouble(idle_folders)},
          {"retired", is_marked(kRetired)},
          {"drained", is_marked(kDrained)},
          {"replicas", replicas},
          {"idle_folders", idle_folders}};
}

// Whether each data folder holds anything, or null if it is missing. "sources" sums that up for the
// groups whose folders are all here.
Json Ledger::describe_sources(const Json& groups) const {
  Json sources = Json::object();
  Json folders = Json::object();
  for (const std::string name : groups) {
    const config::Group* group = file_->placed(name);
    if (group == nullptr) continue;
    Json& found = folders[name] = Json::array();
    for (const std::string& folder : group->server.data) {
      std::error_code missing;
      const bool has_files = !std::filesystem::is_empty(beneath_covers(folder).location, missing);
      found.push_back(missing ? Json() : Json(has_files));
    }
    if (std::ranges::none_of(found, &Json::is_null))
      sources[name] = std::ranges::count(found, Json(true)) > 0;
  }
  return {{"sources", sources}, {"folders", folders}};
}

Json Ledger::answer(const Json& request) {
  const std::lock_guard lock(mutex_);
  const std::string operation = request.at("op");
  if (operation == "status") return describe();
  if (operation == "file") return file_->applied;
  if (operation == "sources") return describe_sources(request.at("groups"));
  if (operation == "offer" || operation == "take") {
    Json reply{{"replicas", replicas_.size()}};
    try {
      const Need need = request.at("need");
      if (operation == "offer") reply["address"] = offer(need);
      if (operation == "offer" && need.seats.group == 0) reply["leeway"] = leeway();
      if (operation == "take")
        take(need, request.at("address"), 1s * request.value("patience_s", 0));
    } catch (const Error& error) {
      reply["refusal"] = error.what();
    }
    return reply;
  }
  if (operation == "news") {
    if (const auto other = listed_in(file_->config, request.at("from"))) contact(*other);
  } else if (operation == "promise") {
    promise(request);
  } else if (operation == "spread") {
    const fleet::Applied applied = request.at("applied");
    const bool is_overtaken = applied.number < promised_ ||
                              file_->edition.supersedes(applied.edition()) ||
                              file_->edition.is_foreign_to(applied.edition());
    if (is_overtaken && request.value("promised", false))
      throw Error("another `apply` has come first");
    spread(applied);
  } else if (operation == "release") {
    const auto found = replicas_.find(request.at("replica"));
    if (found != replicas_.end()) found->second.is_released = true;
  } else if (operation == "retire" || operation == "drain") {
    set_mark(operation == "retire" ? kRetired : kDrained, request.at("on"));
  } else {
    throw Error("a machine of version {} has no operation \"{}\"", UNDERSTUDY_VERSION, operation);
  }
  return {{"edition", file_->edition}};
}

Json Ledger::answer_mirror(const Json& request) const {
  if (request.at("op") != "status") throw Error("{}", link::kMirrorsOnlyRead);
  const std::lock_guard lock(mutex_);
  const Json described = describe();
  Json replicas = Json::array();
  for (const Json& each : described["replicas"]) {
    replicas.push_back({{"group", each["group"]}, {"whereabouts", each["whereabouts"]}});
  }
  return {{"replicas", replicas}};
}

service::Observation Ledger::observe() const {
  const std::lock_guard lock(mutex_);
  service::Observation observation{.not_ready = refused_file_};
  const auto gauge = [&](std::string_view name, std::string_view help, double value) {
    observation.metrics.gauge(fmt::format("machine_{}", name), help, {{"machine_name", self_.name}},
                              value);
  };
  gauge("file_number", "The number of the applied file that it goes by.", file_->edition.number);
  gauge("file_refused", "1 if it cannot take a later one.", !refused_file_.empty());
  gauge("retired", "1 if it takes no replicas.", is_marked(kRetired));
  gauge("replicas", "Replicas that it has.", replicas_.size());
  for (const auto& [name, replica] : replicas_) {
    observation.metrics.gauge("repair_waits",
                              "1 while a seat is due to be replaced, and cannot move.",
                              {{"group", replica.assignment.group}}, !replica.repair.empty());
  }
  return observation;
}

}  // namespace understudy::machine
