// understudy move: gives a replica's seat to another machine. That machine copies the files first,
// so that three disks hold them throughout.
#include "base/error.h"
#include "cli/commands.h"
#include "cli/machines.h"
#include "cli/move.h"
#include "cli/seats.h"
#include "cli/survey.h"
#include "cli/table.h"
#include "machine/calls.h"

namespace understudy::cli {
namespace {

// What changes during so short a round takes the new replica no longer to copy.
constexpr Duration kShortRound = 3s;
constexpr int kMostRounds = 10;
constexpr Duration kLongestCopy = 30 * 24h;

Endpoint parse_destination(const std::string& text, uint16_t port) {
  return text.find(':') == std::string::npos ? Endpoint{parse_address(text), port}
                                             : parse_endpoint(text);
}

class Move {
 public:
  Move(const Cluster& cluster, const MoveOptions& options)
      : cluster_(cluster),
        old_(cluster.config().replica(options.replica)),
        newcomer_{old_.node().name, parse_destination(options.to, old_.node().address.port)},
        is_dead_(options.dead),
        limit_(seconds(options.timeout_s)) {}

  void run() {
    const Json seen = look();
    moves_before_ = field<uint64_t>(latest_seat(seen["replicas"], old_.slot), "moves");
    if (old_.node().address != newcomer_.address) {
      check_group(seen);
      if (check_newcomer(seen)) holder_works(seen) ? copy_first() : check_room();
    }
    wait_until_clear([this] { return obstacle_to_seat(); }, limit_);
    fmt::print("{}: the seat of \"{}\" is now at {}\n", old_.group.name, newcomer_.name, where());
    std::fflush(stdout);
    if (old_.group.is_placed) return wait_while_copying([this] { return obstacle_to_readiness(); });
    if (is_dead_ && !ask_newcomer({{"op", "status"}})) {
      fmt::print("Write that address in every node's file, and start the replica there.\n");
      return;
    }
    wait_while_copying([this] { return obstacle_to_readiness(); });
    fmt::print(
        "It is ready. Stop the old replica for good, write the new address in every node's file, "
        "and reload them.\n");
  }

 private:
  std::string where() const { return format_endpoint(newcomer_.address); }
  Json look() const { return survey_group(cluster_, old_.group); }

  Answer ask_newcomer(const Json& request) const {
    return cluster_.ask_all({{&newcomer_, old_.group.name, request}}, 10s).front();
  }

  Json insist(const Json& request) const {
    const Answer answer = ask_newcomer(request);
    if (!answer) throw Error("the new replica at {}: {}", where(), answer.failure);
    return answer.reply;
  }

  bool holder_works(const Json& seen) const {
    return field<bool>(seen["replicas"][old_.slot], "counts");
  }

  void check_group(const Json& seen) const {
    const Json& replicas = seen["replicas"];
    if (latest_seat(replicas, old_.slot).is_null()) {
      throw Error(
          "no replica of {} within reach knows of its seats. The group must be formed, and its "
          "replicas must run 0.7.0 or later",
          old_.group.name);
    }
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const config::Node& other = old_.group.replicas.at(slot);
      if (slot != old_.slot && other.address.address == newcomer_.address.address &&
          other.address.address != old_.node().address.address) {
        refuse_machine_of(other.name);
      }
    }
    if (is_dead_ && field<bool>(replicas[old_.slot], "reachable")) {
      throw Error("\"{}\" is not dead, since it answers at {}: leave out --dead", newcomer_.name,
                  format_endpoint(old_.node().address));
    }
    if (is_dead_) return;
    try {
      find_primary(cluster_, old_.group);
    } catch (const Error& error) {
      throw Error("{}. If you are sure that the machine of \"{}\" will never run again, add --dead",
                  error.what(), newcomer_.name);
    }
  }

  [[noreturn]] void refuse_machine_of(const std::string& other) const {
    throw Error("{} is the machine of \"{}\", and its crash would stall {}: choose another",
                where(), other, old_.group.name);
  }

  void check_memory(const Json& seen, const Json& newcomer) const {
    for (const Json& other : seen["replicas"]) {
      if (!field<bool>(other, "formed")) continue;
      const std::string why = machine::why_short_of_memory(
          field<uint64_t>(newcomer, "memory_room", UINT64_MAX),
          machine::need_of(old_.group.name, machine::sight_in(other), old_.slot, old_.slot));
      if (!why.empty())
        throw Error("the machine at {} cannot take the seat, since {}", where(), why);
    }
  }

  // Returns whether it is there, and has yet to copy the files.
  bool check_newcomer(const Json& seen) const {
    const Answer answer = ask_newcomer({{"op", "status"}});
    if (!answer && !answer.refused && is_dead_) return false;
    if (!answer) {
      throw Error(
          "no replica \"{}\" is waiting at {}: {}. On that machine, install the server, write this "
          "address in the file, and start the replica. If it does not stay up, its log says why",
          newcomer_.name, where(), answer.failure);
    }
    const Json& reply = answer.reply;
    if (!reply.contains("seats"))
      throw Error("the new replica runs version {}, and needs 0.7.0", text(reply, "version"));
    if (field<Slot>(reply, "slot") != old_.slot)
      throw Error("the file at {} lists the group's replicas in another order", where());
    if (const std::string why = text(reply, "server_obstacle"); !why.empty())
      throw Error("the new replica could not start the server, since {}", why);
    if (!field<bool>(reply, "formed")) check_memory(seen, reply);
    for (const Json& other : seen["replicas"]) {
      const bool is_beside = std::ranges::count(member(reply, "beside"), other["name"]) > 0;
      const bool was_beside = std::ranges::count(member(other, "beside"), Json(newcomer_.name)) > 0;
      if (is_beside && !was_beside) refuse_machine_of(text(other, "name"));
    }
    Json with_it = seen["replicas"];
    with_it.push_back(reply);
    if (are_of_different_groups(with_it))
      throw Error("the state folder at {} is of another group: empty it", where());
    return !field<bool>(reply, "formed");
  }

  // One that stays, and if possible a backup, so that the primary's clients are spared.
  config::Member choose_source() const {
    const Json replicas = look()["replicas"];
    const auto rank = [&](Slot slot) {
      return std::tuple(field<bool>(replicas[slot], "ready"),
                        field<Index>(member(replicas[slot], "checkpoint"), "index") > 0,
                        text(replicas[slot], "role") == "backup");
    };
    const Slot one = (old_.slot + 1) % kReplicas;
    const Slot other = (old_.slot + 2) % kReplicas;
    return {old_.group, rank(one) >= rank(other) ? one : other};
  }

  void freshen_checkpoint(const config::Member& source) const {
    const auto wanted = field<Index>(cluster_.ask(source, {{"op", "checkpoint"}}), "index");
    wait_until_clear(
        [&]() -> std::string {
          const Json status = cluster_.ask(source, {{"op", "status"}});
          if (field<Index>(member(status, "checkpoint"), "index") >= wanted) return "";
          return source.node().name + " has yet to write a fresh checkpoint";
        },
        limit_);
  }

  // Only a wait with no progress counts against the limit.
  void wait_while_copying(const std::function<std::string()>& obstacle) {
    Instant advanced_at = Clock::now();
    wait_until_clear(
        [&] {
          const uint64_t before = fetched_;
          std::string found = obstacle();
          if (fetched_ != before) advanced_at = Clock::now();
          if (found.empty() || Clock::now() - advanced_at <= limit_) return found;
          throw Error("gave up waiting: {}", found);
        },
        kLongestCopy);
  }

  std::string describe_progress(const Json& status) {
    const Json& transfer = member(status, "transfer");
    if (!transfer.is_object()) return "";
    fetched_ = field<uint64_t>(transfer, "fetched");
    return fmt::format(" ({} of at most {})", format_bytes(fetched_),
                       format_bytes(field<uint64_t>(transfer, "whole")));
  }

  // A replica shows no progress before it has found that the copy fits.
  void copy_from(const config::Member& source, bool to_the_end) {
    insist({{"op", "prefill"}, {"slot", source.slot}});
    wait_while_copying([&]() -> std::string {
      const Json status = insist({{"op", "status"}});
      const Json& prefill = member(status, "prefill");
      if (prefill.is_null()) throw Error("the new replica has restarted: run this again");
      if (!text(prefill, "failure").empty()) {
        throw Error("nothing has moved, since the new replica cannot copy the files: {}",
                    text(prefill, "failure"));
      }
      const std::string progress = describe_progress(status);
      if (field<bool>(prefill, "ended") || (!to_the_end && !progress.empty())) return "";
      return "the new replica copies the files from " + source.node().name + progress;
    });
  }

  void copy_first() {
    for (int round = 1; round <= kMostRounds; ++round) {
      const config::Member source = choose_source();
      freshen_checkpoint(source);
      const Instant began = Clock::now();
      copy_from(source, true);
      if (Clock::now() - began < kShortRound) break;
    }
    fmt::print("{}: the files are on the disk at {}\n", old_.group.name, where());
  }

  // Only two disks work, and an empty replica stores the log at once. So it is seated first.
  void check_room() { copy_from(choose_source(), false); }

  // The request is safe to repeat, and ends with a primary that has yet to store it.
  std::string obstacle_to_seat() const {
    const Json seen = look();
    const Json& replicas = seen["replicas"];
    const Json& seat = latest_seat(replicas, old_.slot);
    const bool has_begun = text(seat, "address") == where();
    if (has_begun && field<bool>(seat, "settled")) return "";
    // The machine deletes its new replica once it sees that.
    if (old_.group.is_placed && field<bool>(seat, "settled") &&
        field<uint64_t>(seat, "moves") > moves_before_ + 1) {
      throw Error("the move was withdrawn, and the seat is at {}: run this again",
                  text(seat, "address"));
    }
    std::optional<Slot> asked;
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const bool is_primary = replicas[slot]["name"] == seen["primary"];
      const bool will_do = is_dead_ && slot != old_.slot && field<bool>(replicas[slot], "formed");
      if (is_primary || (will_do && !asked)) asked = slot;
    }
    if (!asked) return old_.group.name + " has no primary";
    Json request{{"op", "move"}, {"replica", old_.node().name}, {"address", where()}};
    request["name"] = newcomer_.name;
    request["dead"] = is_dead_;
    if (asked == old_.slot) request = {{"op", "switchover"}};
    const config::Node& node = old_.group.replicas.at(*asked);
    const Answer answer = cluster_.ask_all({{&node, old_.group.name, request}}, 10s).front();
    if (answer.failure.find("0.7.0") != std::string::npos) throw Error("{}", answer.failure);
    if (!answer) return fmt::format("{}: {}", node.name, answer.failure);
    return asked == old_.slot ? node.name + " has yet to hand over"
                              : "both other replicas must store the move, and a gateway know of it";
  }

  std::string obstacle_to_readiness() {
    const Answer answer = ask_newcomer({{"op", "status"}});
    if (!answer) return fmt::format("the new replica at {}: {}", where(), answer.failure);
    if (field<bool>(answer.reply, "ready")) return "";
    return "the new replica is not ready: " + text(answer.reply, "why") +
           describe_progress(answer.reply);
  }

  const Cluster& cluster_;
  const config::Member old_;  // Its node follows the seat.
  const config::Node newcomer_;
  const bool is_dead_;
  const Duration limit_;
  uint64_t moves_before_ = 0;
  uint64_t fetched_ = 0;
};

// The machine starts the new replica, and deletes it again if it is not given the seat.
void move_to_machine(const Cluster& cluster, const config::Member& old, MoveOptions options) {
  const config::Config& config = cluster.config();
  const auto is_meant = [&](const config::Machine& each) {
    return options.to == format_address(each.address.address);
  };
  const auto by_address = std::ranges::find_if(config.machines, is_meant);
  const config::Machine& to =
      by_address != config.machines.end() ? *by_address : config.machine(options.to);
  const machine::Need need = need_to_move(cluster, old);
  machine::Calls calls(cluster.keys(), old.group);
  if (const Endpoint seat = need.seats.addresses.at(old.slot); seat.address == to.address.address) {
    // It refuses unless it has lost the replica, as with a new disk.
    calls.take(to, need, seat);
    options.to = format_endpoint(seat);
    return Move(cluster, options).run();
  }
  const auto require = [&](const std::string& refusal) {
    if (!refusal.empty())
      throw Error("{} cannot take {}, since {}", to.name, old.node().name, refusal);
  };
  require(machine::why_too_close(config, need, to));
  calls.set_patience(machine::kNewcomerPatience + seconds(options.timeout_s));
  const machine::Offer offer =
      calls.ask_for_offers({&to}, need).front().value_or(machine::Offer{"it does not answer"});
  require(offer.refusal);
  require(calls.take(to, need, offer.address));
  options.to = format_endpoint(offer.address);
  try {
    wait_until_clear(
        [&] {
          return calls.look(old.slot, offer.address)
                     ? ""
                     : "the new replica has yet to start on " + to.name;
        },
        seconds(options.timeout_s));
    Move(cluster, options).run();
  } catch (const Error&) {
    if (old.node().address != offer.address) calls.release(to, need);
    throw;
  }
}

}  // namespace

machine::Need need_to_move(const Cluster& cluster, const config::Member& replica) {
  const Json seen = survey_group(cluster, replica.group);
  const Json* best = nullptr;
  for (const Json& each : seen["replicas"]) {
    if (field<bool>(each, "formed") && (best == nullptr || each["name"] == seen["primary"]))
      best = &each;
  }
  if (best == nullptr)
    throw Error("no replica of {} that has joined it answers", replica.group.name);
  machine::Need need = machine::need_of(replica.group.name, machine::sight_in(*best), replica.slot,
                                        field<Slot>(*best, "home"));
  need.seats.founding = cluster.directory().applied().founding_of(need.group).number;
  return need;
}

void move_replica(const Cluster& cluster, const MoveOptions& options) {
  const config::Member old = cluster.config().replica(options.replica);
  if (old.group.is_placed) return move_to_machine(cluster, old, options);
  MoveOptions by_address = options;
  by_address.to = address_or_name(cluster.config(), options.to);
  Move(cluster, by_address).run();
}

void add_move_command(CLI::App& app) {
  const auto options = std::make_shared<MoveOptions>();
  CLI::App& command =
      *app.add_subcommand("move", "Move a replica to another machine, and keep every connection");
  command.footer(
      "If the file lists the replica, first start it on the new machine, with a file that gives it "
      "the new address. The "
      "command exits with 0 once that replica is ready, and is safe to repeat.");
  add_config_option(command, options->config);
  command.add_option("replica", options->replica, "The replica's name")->required();
  command
      .add_option("--to", options->to,
                  "A machine's name, or its new address. Without a port, it keeps its own")
      ->type_name("MACHINE")
      ->required();
  command.add_flag("--dead", options->dead,
                   "Vouch that the old machine will never run again, so that no primary is needed");
  add_timeout_option(command, options->timeout_s, "How long to wait while nothing advances");
  command.callback([options] { move_replica(Cluster(options->config), *options); });
}

}  // namespace understudy::cli
