#include "replica/process/admin.h"

#include <boost/algorithm/hex.hpp>
#include <csignal>
#include <random>

#include "base/paths.h"
#include "base/report.h"
#include "replica/process/observation.h"
#include "replica/process/process.h"
#include "volume/program.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

constexpr std::array kForMirrors{"status", "files", "checkpoint", "mirrored"};

json account_of(const std::string& user) {
  ServerSpec spec;
  config::resolve_user({.server = {.user = user}}, spec);
  return {{"uid", spec.uid},
          {"gid", spec.gid},
          {"groups", spec.groups},
          {"environment", spec.environment}};
}

json restart(OperatorRequests& requests, const json& request) {
  if (request.contains("after_starts") &&
      !requests.awaits_restart(request.at("after_starts"), Clock::now())) {
    return json::object();
  }
  OperatorRequests::Restart wish{request.value("request", uint64_t{0}),
                                 request.value("force", false), request.value("kill", false)};
  if (request.contains("may_lose_from")) wish.may_lose_from = request.at("may_lose_from");
  wish.sets_clock = request.value("sets_clock", false);
  const std::optional<Duration> timeout = requests.restart_server(wish, Clock::now());
  if (!timeout) return {{"killed", true}};
  json reply{{"stop_timeout", *timeout / 1s}};
  if (const auto at = requests.last_stop_signal()) reply["signalled_at"] = at->count();
  return reply;
}

// Of the entry that is named, or else of the last one committed.
json fate(Core& core, const json& request) {
  using enum OperatorRequests::Fate;
  const Position commit = core.node().commit();
  const Position entry{request.value("epoch", commit.epoch), request.value("index", commit.index)};
  const OperatorRequests::Fate found = core.requests().fate_of(entry, Clock::now());
  return {{"epoch", entry.epoch},
          {"index", entry.index},
          {"witnessed", found == kWitnessed},
          {"dropped", found == kDropped}};
}

void move_seat(Core& core, const Membership& membership, const json& request) {
  const std::string name = request.at("replica");
  const Place to{request.value("name", name), parse_endpoint(request.at("address"))};
  // A request that is repeated finds the seat under its new name.
  const std::optional<Slot> slot =
      membership.slot_of(name) ? membership.slot_of(name) : membership.slot_of(to.name);
  if (!slot) throw Error("group {} has no replica {}", membership.group().name, name);
  core.requests().move(*slot, to, request.value("dead", false), Clock::now());
}

// The machine that asks may have been frozen since it looked.
void replace_holder(Process& process, const json& request) {
  const Slot slot = request.at("slot");
  const Seat seat = process.core().seating().seats().of.at(slot);
  const Absences::Peer& holder = process.absences().peer(slot);
  if (seat.moves != request.at("moves") || holder.is_drained ||
      holder.missing < process.membership().group().replace_after) {
    throw Error("the holder of that seat is not overdue");
  }
  const Place to{seat.place.name, parse_endpoint(request.at("address"))};
  process.core().requests().move(slot, to, false, Clock::now());
}

// Before 0.6.0 the command chose nothing.
log::Trust trust_in(const json& request, Process& process) {
  return {request.value("epoch", log::begin_age(process.core().node().epoch(), 0)),
          {request.value("last_epoch", Epoch{0}), request.value("last_index", Index{0})},
          request.value("history", uint64_t{0})};
}

// The replica that is told first has the last chance to refuse: its new age then spreads by itself.
void trust(Core& core, const log::Trust& word, const json& request) {
  const log::Node& node = core.node();
  if (node.group() == 0) throw Error("it is empty, and has yet to learn of its group");
  if (request.contains("shown_epoch")) {
    if (node.leader()) throw Error("the group has a leader, so there is nothing to recover");
    if (age_of(node.epoch()) > age_of(request.at("shown_epoch"))) {
      throw Error("another `trust` has come first");
    }
  }
  report_warning("the operator trusts this disk to hold all that clients were told");
  core.requests().keep_connections_through(word, request.value("keep_connections", false));
  core.requests().trust(word, Clock::now());
}

std::string in_hex(const auto& value) {
  return boost::algorithm::hex(std::string(text_of(encode(value))));
}

template <class T>
T from_hex(const json& text) {
  return decode<T>(bytes_of(boost::algorithm::unhex(text.get<std::string>())));
}

json extend_log(Core& core, const json& request) {
  if (request.contains("entries")) {
    core.requests().extend_log(from_hex<log::Base>(request.at("after")),
                               from_hex<std::vector<log::Entry>>(request.at("entries")),
                               Clock::now());
  }
  return {{"end", in_hex(core.node().end())}};
}

json probe(tcp::Stack* stack, const Destinations& allowed, const json& request) {
  constexpr std::array kWords{"silent", "open", "closed", "unreachable"};
  if (stack == nullptr) throw Error("it is not the primary");
  json reach = json::object();
  for (const std::string text : request.at("peers")) {
    const auto peer = IpEndpoint::parse(text);
    if (allowed.contains(peer) && request.value("begin", false)) stack->probe(peer, Clock::now());
    reach[text] =
        allowed.contains(peer) ? kWords.at(static_cast<size_t>(stack->reach_of(peer))) : "unlisted";
  }
  return reach;
}

}  // namespace

void Admin::accept(link::Link link) {
  const uint64_t caller = ++next_caller_;
  link.set_handlers({
      .message = [caller, this](ByteView message) { handle(caller, message); },
      .down =
          [caller, this](const std::string&) {
            if (forming_for_ == caller && !formed_) first_files_.abandon();
            callers_.erase(caller);
          },
  });
  callers_[caller] = std::move(link);
}

void Admin::reply(uint64_t caller, const json& body) {
  if (!callers_.contains(caller)) return;
  callers_.at(caller).send_bytes(
      bytes_of(body.dump(-1, ' ', false, json::error_handler_t::replace)));
}

void Admin::handle(uint64_t caller, ByteView message) {
  try {
    const json request = json::parse(text_of(message));
    const std::string operation = request.at("op");
    if (callers_.at(caller).is_mirrors() && std::ranges::count(kForMirrors, operation) == 0)
      throw Error("{}", link::kMirrorsOnlyRead);
    if (operation == "form") return form(caller, request);
    if (operation == "above") return list_folders(caller);
    if (operation == "continue_log") return continue_log(caller, request);
    reply(caller, answer(operation, request));
  } catch (const std::exception& error) {
    reply(caller, {{"error", error.what()}});
  }
}

json Admin::answer(const std::string& operation, const json& request) {
  OperatorRequests& requests = process_.core().requests();
  if (operation == "status") {
    json status = status_json(process_);
    status["is_forming"] = forming_for_.has_value();
    return status;
  }
  if (operation == "files") {
    LocalRuntime& runtime = process_.runtime();
    json report = runtime.files().describe(process_.core(), process_.membership(),
                                           runtime.launcher() != nullptr);
    // Whose history those files belong to.
    const log::Node& node = process_.core().node();
    report["group"] = node.group();
    report["current"] = node.has_state() && node.epoch_is_committed();
    if (const auto changed =
            runtime.files().changes().after(request.value("changed_after", ~Index{0}))) {
      report["changed"] = *changed;
    }
    return report;
  }
  if (operation == "history") {
    const History& history = process_.history();
    return {{"events", history.takeovers()},
            {"resumptions", history.resumptions()},
            {"changes", history.changes()}};
  }
  if (operation == "extend_log") return extend_log(process_.core(), request);
  if (operation == "folders") return first_files_.describe(process_.membership());
  if (operation == "import") return first_files_.progress();
  if (operation == "trusted") return first_files_.take_trusted(request);
  if (operation == "switchover") return switch_over(request);
  if (operation == "restart") return restart(requests, request);
  if (operation == "fate") return fate(process_.core(), request);
  if (operation == "probe") {
    return probe(requests.leading_stack(), process_.membership().group().outbound, request);
  }
  if (operation == "account") return account_of(request.at("user"));
  if (operation == "checkpoint") return {{"index", requests.request_checkpoint()}};
  if (operation == "forget_mirror")
    return {{"knew", process_.mirrors().forget(request.at("name"))}};
  if (operation == "reread") {
    process_.reread_configuration();
  } else if (operation == "reload") {
    const int32_t signal = request.value("signal", SIGHUP);
    if (signal < 0 || signal > SIGRTMAX) throw Error("there is no signal {}", signal);
    const Position entry = requests.reload_server(signal);
    return {{"epoch", entry.epoch}, {"index", entry.index}};
  } else if (operation == "drain") {
    process_.state().set_draining(request.at("on"), request.value("for_roll", false));
    requests.drain(process_.state().draining());
  } else if (operation == "mirrored") {
    process_.mirrors().hear(request, process_.host().real_time());
  } else if (operation == "backed_up") {
    process_.mirrors().hear_of_backup(process_.host().real_time());
  } else if (operation == "move") {
    move_seat(process_.core(), process_.membership(), request);
  } else if (operation == "replace") {
    replace_holder(process_, request);
  } else if (operation == "limit_copies") {
    process_.storage().limit_copies(request.at("rate"));
  } else if (operation == "prefill") {
    prefill(request.at("slot"));
  } else if (operation == "fall_back") {
    process_.fall_back();
  } else if (operation == "trust") {
    trust(process_.core(), trust_in(request, process_), request);
  } else if (operation == "keep_connections") {
    requests.keep_connections_through(trust_in(request, process_), true);
  } else {
    throw Error("version {} has no operation \"{}\"", UNDERSTUDY_VERSION, operation);
  }
  return json::object();
}

void Admin::prefill(Slot source) {
  if (process_.core().node().group() != 0 || forming_for_) throw Error("it has joined a group");
  if (source >= kReplicas || source == process_.membership().slot)
    throw Error("it has no such peer");
  process_.storage().prefill(source);
}

json Admin::switch_over(const json& request) {
  const Membership& membership = process_.membership();
  std::optional<Slot> successor;
  if (request.contains("to")) {
    const std::string name = request.at("to");
    successor = membership.slot_of(name);
    if (!successor) throw Error("group {} has no replica {}", membership.group().name, name);
  }
  return {{"to",
           membership.node(process_.core().requests().switch_over(successor, Clock::now())).name}};
}

void Admin::reply_later(uint64_t caller, std::function<json()> work) {
  importer_.submit([=, this, work = std::move(work)] {
    json outcome;
    try {
      outcome = work();
    } catch (const std::exception& error) {
      outcome = {{"error", error.what()}};
    }
    process_.loop().post([=, this] { reply(caller, outcome); });
  });
}

void Admin::list_folders(uint64_t caller) {
  const FileReport& files = process_.runtime().files();
  reply_later(caller, [data = files.data_folders(process_.membership())] {
    return describe_folders(data);
  });
}

void Admin::continue_log(uint64_t caller, const json& request) {
  reply_later(caller, [this, end = from_hex<log::Base>(request.at("after"))]() -> json {
    if (!continuation_) continuation_.emplace(process_.state().log());
    const std::vector<log::Entry> entries = continuation_->after(end);
    return {{"count", entries.size()}, {"entries", in_hex(entries)}};
  });
}

void Admin::form(uint64_t caller, const json& request) {
  const StateFolder& state = process_.state();
  if (forming_for_) throw Error("the group is already being formed");
  if (process_.core().node().group() != 0) throw Error("the group has already been formed");
  if (state.holds_files()) {
    throw Error("{} still holds the files of a group; export or remove them first",
                state.volume().string());
  }
  if (process_.membership().was_formed)
    throw Error("it was placed for a group that has been formed before: run this again");
  std::random_device entropy;
  const GroupId chosen = process_.membership().group_id;
  const GroupId group = chosen != 0 ? chosen : std::uniform_int_distribution<GroupId>(1)(entropy);
  const CheckpointNote note = founding_note(group, runtime::installed_program().id());
  importer_.submit([=, this, job = first_files_.job_for(request, process_.membership(), state)] {
    json outcome;
    try {
      const Bytes program = runtime::installed_program().content();
      outcome = job(note);
      volume::commit_program(process_.state().volume(), program, encode(note));
    } catch (const std::exception& error) {
      outcome = {{"error", error.what()}};
    }
    process_.loop().post([=, this] {
      if (!outcome.contains("error")) process_.core().requests().form(note, Clock::now());
      formed_ = outcome;
    });
  });
  forming_for_ = caller;
}

void Admin::turn() {
  if (!formed_) return;
  if (!formed_->contains("error") && process_.core().node().durable() < kFoundingEntry) return;
  reply(*std::exchange(forming_for_, std::nullopt), *std::exchange(formed_, std::nullopt));
}

}  // namespace understudy::replica
