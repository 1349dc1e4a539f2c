#include "machine/calls.h"

namespace understudy::machine {
namespace {

using fleet::Answer;
using fleet::field;
using fleet::Json;
using fleet::member;
using fleet::text;

// For requests that wait for a disk.
constexpr Duration kWriteTimeout = 10s;

const Json kStatus = {{"op", "status"}};

}  // namespace

Sight sight_in(const Json& status) {
  Sight sight{
      .slot = field<Slot>(status, "slot"),
      .is_serving = field<bool>(status, "serving"),
      .is_ready = field<bool>(status, "ready"),
      .is_copying = member(status, "transfer").is_object(),
      .is_forming = field<bool>(status, "is_forming"),
      .reaches_a_gateway = field<int>(status, "gateways_reached") > 0,
      .bytes = field<uint64_t>(member(status, "volume"), "used"),
      .memory = field<uint64_t>(status, "memory_used"),
      .memory_limit = field<uint64_t>(member(status, "limits"), "memory", UINT64_MAX),
      .whereabouts = {
          .group = std::stoull(text(status, "group_id"), nullptr, 16),
          .is_led = !text(status, "primary").empty(),
          .history = field<Lineage>(status, "histories").at(field<Epoch>(status, "epoch"))}};
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Json& seat = status.at("seats").at(slot);
    sight.whereabouts.addresses.at(slot) = seat.at("address");
    sight.whereabouts.moves.at(slot) = seat.at("moves");
    sight.seats.at(slot) = {1ms * field<int64_t>(seat, "missing_ms"), field<bool>(seat, "drained"),
                            field<bool>(seat, "has_files"), field<bool>(seat, "settled", true)};
  }
  return sight;
}

Answer Calls::ask_replica(Slot slot, Endpoint address, const Json& request) const {
  const config::Node node{group_.replicas.at(slot).name, address};
  return fleet::ask(keys_, {&node, group_.name, request});
}

std::optional<Sight> Calls::look(Slot slot, Endpoint address) {
  const Answer answer = ask_replica(slot, address, kStatus);
  return answer ? std::optional(sight_in(answer.reply)) : std::nullopt;
}

std::optional<Sight> Calls::look_for_primary(const fleet::Whereabouts& where) const {
  config::Group found = group_;
  where.write_into(found);
  std::vector<fleet::Question> questions;
  for (const config::Node& node : found.replicas) questions.push_back({&node, found.name, kStatus});
  const auto serves = [](const Answer& answer) { return field<bool>(answer.reply, "serving"); };
  for (const Answer& answer : fleet::ask_all(keys_, questions, fleet::kAnswerTimeout, serves)) {
    if (serves(answer)) return sight_in(answer.reply);
  }
  return std::nullopt;
}

std::vector<std::optional<Offer>> Calls::ask_for_offers(const Machines& machines,
                                                        const Need& need) {
  std::vector<fleet::Question> questions;
  for (const config::Machine* machine : machines) {
    questions.push_back({machine, "", {{"op", "offer"}, {"need", need}}});
  }
  std::vector<std::optional<Offer>> offers;
  for (const Answer& answer : fleet::ask_all(keys_, questions)) {
    std::optional<Offer>& offer = offers.emplace_back();
    if (answer.refused) offer = {answer.failure};
    if (!answer) continue;
    offer = {text(answer.reply, "refusal"), field<Endpoint>(answer.reply, "address"),
             field<size_t>(answer.reply, "replicas"), field<Leeway>(answer.reply, "leeway")};
  }
  return offers;
}

std::string Calls::take(const config::Machine& machine, const Need& need, Endpoint address) {
  const Json request{
      {"op", "take"}, {"need", need}, {"address", address}, {"patience_s", patience_ / 1s}};
  const Answer answer = fleet::ask(keys_, {&machine, "", request}, kWriteTimeout);
  return answer ? text(answer.reply, "refusal") : answer.failure;
}

void Calls::release(const config::Machine& machine, const Need& need) {
  const Json request{{"op", "release"}, {"replica", group_.replicas.at(need.slot).name}};
  fleet::ask(keys_, {&machine, "", request});
}

std::string Calls::replace(const Need& need, Slot primary, Endpoint address) {
  const Json request{{"op", "replace"},
                     {"slot", need.slot},
                     {"moves", need.seats.moves.at(need.slot)},
                     {"address", address}};
  return ask_replica(primary, need.seats.addresses.at(primary), request).failure;
}

}  // namespace understudy::machine
