#include "cli/seats.h"

#include "base/error.h"
#include "cli/survey.h"

namespace understudy::cli {
namespace {

const Json& seat_in(const Json& node, Slot slot) {
  static const Json kNull;
  const Json& seats = member(node, "seats");
  return seats.is_array() && slot < seats.size() ? seats[slot] : kNull;
}

Place place_in(const Json& described) {
  return {text(described, "name"), parse_endpoint(text(described, "address"))};
}

// Otherwise the mistake is another, and following them would hide it.
bool are_one_group_in_order(const Json& replicas) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (field<Slot>(replicas[slot], "slot", slot) != slot) return false;
  }
  return !are_of_different_groups(replicas);
}

}  // namespace

const Json& latest_seat(const Json& replicas, Slot slot) {
  static const Json kNull;
  const Json* latest = &kNull;
  std::tuple<Epoch, uint64_t, bool, bool> latest_order{0, 0, true, false};
  for (const Json& replica : replicas) {
    const Json& seat = seat_in(replica, slot);
    const auto moves = field<uint64_t>(seat, "moves");
    const bool is_held = !text(seat, "holder").empty();
    const std::tuple order(age_of(field<Epoch>(replica, "epoch")), moves,
                           field<bool>(seat, "settled", true), is_held);
    if ((moves == 0 && !is_held) || order <= latest_order) continue;
    latest = &seat;
    latest_order = order;
  }
  return *latest;
}

std::vector<Answer> follow_seats(const Cluster& cluster, const Groups& groups,
                                 std::vector<Answer> answers, Duration patience) {
  std::vector<Question> questions;
  std::vector<Answer*> outdated;
  for (size_t number = 0; number < groups.size(); ++number) {
    const std::span own(&answers[number * kReplicas], kReplicas);
    Json replicas = Json::array();
    for (const Answer& answer : own) {
      Json& brief = replicas.emplace_back(Json::object());
      for (const char* key : {"slot", "formed", "group_id", "epoch", "seats"})
        brief[key] = member(answer.reply, key);
    }
    for (Slot slot = 0; slot < kReplicas && are_one_group_in_order(replicas); ++slot) {
      const Json& seat = latest_seat(replicas, slot);
      const config::Member replica{*groups[number], slot};
      // The file may name another way to the same holder, such as a tunnel.
      if (seat.is_null() || (own[slot] && text(own[slot].reply, "holder") == text(seat, "holder")))
        continue;
      if (place_in(seat) == Place{replica.node().name, replica.node().address}) continue;
      cluster.follow(replica, place_in(seat));
      questions.push_back({&replica.node(), replica.group.name, {{"op", "status"}}});
      outdated.push_back(&own[slot]);
    }
  }
  if (questions.empty()) return answers;
  std::vector<Answer> again = cluster.ask_all(questions, patience);
  for (size_t i = 0; i < again.size(); ++i) *outdated[i] = std::move(again[i]);
  return answers;
}

std::vector<std::string> find_other_files(const Cluster& cluster, const Json& group,
                                          const Json& gateways) {
  std::vector<std::string> found;
  const std::string name = text(group, "name");
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Json& seat = latest_seat(group["replicas"], slot);
    if (seat.is_null()) continue;
    const auto compare = [&](const std::string& who, const Place& listed, std::string_view cure) {
      if (listed == place_in(seat)) return;
      found.push_back(fmt::format("{} has another file: it lists {}, where the group has {}. {}",
                                  who, describe_place(listed), describe_place(place_in(seat)),
                                  cure));
    };
    const auto look_at = [&](const Json& node, const Json& listed) {
      if (listed.is_null()) return;
      compare(text(node, "name"), place_in(listed), "Give every node the same file, and reload it");
    };
    for (const Json& replica : group["replicas"])
      look_at(replica, member(seat_in(replica, slot), "listed"));
    for (const Json& gateway : gateways)
      look_at(gateway, member(seat_in(member(member(gateway, "groups"), name), slot), "listed"));
    if (const std::optional<Place> listed = cluster.listed_before(name, slot))
      compare("this command", *listed, "Not every command can find a replica that has moved");
  }
  return found;
}

std::vector<Stray> find_strays(const Cluster& cluster, const config::Group& group,
                               const Json& replicas) {
  std::vector<Stray> strays;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const std::optional<Place> listed = cluster.listed_before(group.name, slot);
    if (!listed || field<bool>(replicas[slot], "reachable")) continue;
    const config::Node node{listed->name, listed->address};
    const Answer answer =
        cluster.ask_all({{&node, group.name, {{"op", "status"}}}}, Cluster::kAnswerTimeout).front();
    if (answer) strays.push_back({slot, *listed, answer.reply});
  }
  return strays;
}

// Empty replicas learn it from those that have a disk.
void seat_strays(const Cluster& cluster, const config::Group& group, const Json& replicas,
                 const std::vector<Stray>& strays) {
  Json all = replicas;
  for (const Stray& stray : strays) all[stray.slot] = stray.status;
  if (!are_one_group_in_order(all))
    throw Error("the replicas that this file lists are not of one group, or not in its order");
  for (const Stray& stray : strays) cluster.follow({group, stray.slot}, stray.place);
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (!field<bool>(all[slot], "formed")) continue;
    for (const Stray& stray : strays) {
      cluster.ask({group, slot}, {{"op", "move"},
                                  {"replica", text(seat_in(all[slot], stray.slot), "name")},
                                  {"name", stray.place.name},
                                  {"address", format_endpoint(stray.place.address)},
                                  {"dead", true}});
    }
  }
}

}  // namespace understudy::cli
