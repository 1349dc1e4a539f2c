#include "cli/doctor_firewall.h"

#include <fnmatch.h>

#include <algorithm>
#include <boost/logic/tribool.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "gateway/routes.h"
#include "gateway/tun.h"
#include "lab/process.h"

namespace understudy::cli {
namespace {

using boost::indeterminate;
using boost::tribool;
using Json = nlohmann::json;

// What is known of a forwarded packet.
struct Packet {
  bool is_reply = false;
  IpAddress address;    // The virtual one.
  std::string device;   // The gateway's.
  std::string network;  // The interface on the client's side.
  // A rule on its way has named that address or device, and so may know better where clients are.
  bool is_expected = false;
};

bool is_in_prefix(const IpAddress& address, const IpAddress& network, int length) {
  const int bits = length + (network.is_v4() ? 96 : 0);
  const auto differs = [](uint64_t left, uint64_t right) { return std::countl_zero(left ^ right); };
  const int high = differs(address.high(), network.high());
  return high + (high == 64 ? differs(address.low(), network.low()) : 0) >= bits;
}

// Whether `is_it` holds for a match's value, or for some member of it.
tribool has(const Json& value, const auto& is_it) {
  if (value.contains("set")) return has(value["set"], is_it);
  if (!value.is_array()) return is_it(value);
  tribool found = false;
  for (const Json& member : value) found = found || has(member, is_it);
  return found;
}

// A set that is given by its name, after an "@", may have any member.
bool is_literal(const Json& value) {
  return value.is_string() && !value.get<std::string>().starts_with('@');
}

tribool has_name(const Json& value, const std::string& name) {
  return has(value, [&](const Json& one) -> tribool {
    if (!is_literal(one)) return indeterminate;
    return fnmatch(one.get<std::string>().c_str(), name.c_str(), 0) == 0;
  });
}

tribool has_address(const Json& value, const IpAddress& address) {
  return has(value, [&](const Json& one) -> tribool {
    if (is_literal(one)) return IpAddress::parse(one) == address;
    if (!one.contains("prefix")) return indeterminate;
    return is_in_prefix(address, IpAddress::parse(one["prefix"]["addr"]), one["prefix"]["len"]);
  });
}

// Such as "meta iifname" or "ip daddr".
std::string subject_of(const Json& match) {
  const Json& left = match["left"];
  if (left.contains("payload")) {
    return left["payload"].value("protocol", "") + " " + left["payload"].value("field", "");
  }
  if (left.contains("meta")) return "meta " + left["meta"].value("key", "");
  return left.contains("ct") ? "ct " + left["ct"].value("key", "") : "";
}

tribool compare(const Json& match, tribool is_among) {
  if (match["op"] == "!=") return !is_among;
  return match["op"] == "==" || match["op"] == "in" ? is_among : tribool(indeterminate);
}

// Undecided, unless the match is about the gateway's side of the packet.
tribool matches_our_side(const Json& match, const Packet& packet) {
  const std::string subject = subject_of(match);
  const std::string side = packet.is_reply ? "meta iif" : "meta oif";
  if (subject == side || subject == side + "name") {
    return compare(match, has_name(match["right"], packet.device));
  }
  const std::string field =
      fmt::format("ip{} {}addr", packet.address.is_v4() ? "" : "6", packet.is_reply ? 's' : 'd');
  if (subject != field) return indeterminate;
  return compare(match, has_address(match["right"], packet.address));
}

tribool matches(const Json& match, const Packet& packet) {
  const std::string subject = subject_of(match);
  const std::string protocol = subject.substr(0, subject.find(' '));
  const std::string far_side = packet.is_reply ? "meta oif" : "meta iif";
  const auto is = [&](const std::string& name) {
    return compare(match, has_name(match["right"], name));
  };
  if (protocol == (packet.address.is_v4() ? "ip6" : "ip") || protocol == "udp" ||
      protocol.starts_with("icmp")) {
    return false;
  }
  if (subject == "meta l4proto" || subject == "ip protocol" || subject == "ip6 nexthdr")
    return is("tcp");
  if (subject == "ct state") return is(packet.is_reply ? "established" : "new");
  if (subject == "ct status" && match["right"] == "dnat") return is("");
  if ((subject == far_side || subject == far_side + "name") && !packet.is_expected)
    return is(packet.network);
  // A client may have any address but this one.
  if (subject.ends_with(packet.is_reply ? " daddr" : " saddr") &&
      match["right"] == packet.address.text()) {
    return compare(match, false);
  }
  return matches_our_side(match, packet);
}

class Ruleset {
 public:
  // Debian 12's nft garbles a table's flags in JSON, so those come from its text.
  Ruleset(const Json& listing, const std::string& text) {
    for (const Json& item : listing.at("nftables")) {
      if (item.contains("chain") && item["chain"].value("hook", "") == "forward") {
        const std::string dormant =
            fmt::format("table {}{{\n\tflags dormant", full_name(item["chain"], ""));
        if (text.find(dormant) == std::string::npos) hooks_.push_back(item["chain"]);
      } else if (item.contains("rule")) {
        const Json& rule = item["rule"];
        rules_[full_name(rule, rule["chain"])].push_back(rule);
      }
    }
  }

  // The chain that is sure to drop the packet. Empty if there is none.
  std::string who_drops(const Packet& packet) const {
    for (const Json& hook : hooks_) {
      if (hook["family"] != "inet" && hook["family"] != (packet.address.is_v4() ? "ip" : "ip6"))
        continue;
      std::string name = full_name(hook, hook["name"]);
      const Fate fate = follow(name, packet);
      if (!fate.may_be_accepted && !(fate.may_return && hook["policy"] == "accept")) return name;
    }
    return "";
  }

 private:
  struct Fate {
    bool may_be_accepted = false;
    bool may_return = false;
  };

  static std::string full_name(const Json& item, const std::string& chain) {
    return fmt::format("{} {} {}", item.value("family", ""), item.value("table", ""), chain);
  }

  static bool is_extension(const Json& step, const char* name) {
    return step.contains("xt") && step["xt"].is_object() && step["xt"].value("name", "") == name;
  }

  // Whether the rule's conditions hold.
  static tribool applies(const Json& steps, Packet& packet) {
    packet.is_expected |= std::ranges::any_of(steps, [&](const Json& step) {
      return step.contains("match") && step["match"]["op"] != "!=" &&
             static_cast<bool>(matches_our_side(step["match"], packet));
    });
    tribool all = true;
    size_t conditions = 0;
    bool tracks = false;
    for (size_t i = 0; i + 1 < steps.size(); ++i) {
      const Json& step = steps[i];
      if (step.contains("counter") || step.contains("log") || is_extension(step, "comment"))
        continue;
      ++conditions;
      tracks |= is_extension(step, "conntrack");
      all =
          all && (step.contains("match") ? matches(step["match"], packet) : tribool(indeterminate));
    }
    // `nft` does not show which states iptables asks for. A rule that asks nothing else is the
    // usual one for connections that are established.
    if (tracks && conditions == 1 && !packet.is_reply && !packet.is_expected) return false;
    return all;
  }

  // What a map of `ct state` says of the packet. Any other verdict is returned as it is.
  static Json chosen_by_state(const Json& verdict, const Packet& packet) {
    if (!verdict.contains("vmap")) return verdict;
    const Json& map = verdict["vmap"];
    if (subject_of({{"left", map["key"]}}) != "ct state" || !map["data"].contains("set"))
      return verdict;
    for (const Json& row : map["data"]["set"]) {
      const tribool is_hit = has_name(row[0], packet.is_reply ? "established" : "new");
      if (indeterminate(is_hit)) return verdict;
      if (is_hit) return row[1];
    }
    return Json::object();
  }

  Fate follow(const std::string& chain, const Packet& arriving) const {
    Fate fate;
    const auto found = rules_.find(chain);
    if (found == rules_.end()) return {.may_return = true};
    for (const Json& rule : found->second) {
      if (rule["expr"].empty()) continue;
      Packet packet = arriving;
      const tribool is_hit = applies(rule["expr"], packet);
      if (!is_hit) continue;
      const Json verdict = chosen_by_state(rule["expr"].back(), packet);
      bool goes_on = false;
      if (verdict.contains("jump") || verdict.contains("goto")) {
        const Fate there = follow(full_name(rule, verdict.front()["target"]), packet);
        fate.may_be_accepted |= there.may_be_accepted;
        (verdict.contains("jump") ? goes_on : fate.may_return) |= there.may_return;
      } else if (verdict.contains("return")) {
        fate.may_return = true;
      } else if (verdict.contains("accept") || verdict.contains("vmap") ||
                 verdict.contains("queue") || is_extension(verdict, "NFQUEUE")) {
        fate.may_be_accepted = true;
      } else {
        goes_on = !verdict.contains("drop") && !verdict.contains("reject") &&
                  !is_extension(verdict, "REJECT");
      }
      if (static_cast<bool>(is_hit) && !goes_on) return fate;
    }
    fate.may_return = true;
    return fate;
  }

  std::vector<Json> hooks_;
  std::map<std::string, std::vector<Json>> rules_;
};

// The interface that leads to the group's other machines.
std::string network_of(const config::Group& group) {
  for (const config::Node& replica : group.replicas) {
    if (!gateway::is_local(replica.address.address))
      return gateway::interface_towards(replica.address.address);
  }
  return "";
}

// What one base chain accepts, another may still drop. So the rules must go in the one that does.
std::string commands_to_accept(const std::string& chain, const IpAddress& address) {
  if (chain == "ip filter FORWARD" || chain == "ip6 filter FORWARD") {
    return fmt::format("{0} -I FORWARD -d {1} -j ACCEPT; {0} -I FORWARD -s {1} -j ACCEPT",
                       address.is_v4() ? "iptables" : "ip6tables", address.text());
  }
  return fmt::format(
      "nft insert rule {0} {1} daddr {2} accept; nft insert rule {0} {1} saddr {2} accept", chain,
      address.is_v4() ? "ip" : "ip6", address.text());
}

}  // namespace

std::string firewall_gap(const config::Config& config) {
  lab::Job listing({lab::find_program("nft"), "--json", "list", "ruleset"});
  listing.finish();
  lab::Job text({lab::find_program("nft"), "--terse", "list", "ruleset"});
  text.finish();
  const Ruleset ruleset(Json::parse(listing.output()), text.output());
  for (const config::Group& group : config.groups) {
    const std::string device = gateway::Tun::device_name(group.virtual_address);
    const std::string network = network_of(group);
    if (network.empty()) continue;
    for (const IpAddress& address : group.virtual_address.all()) {
      for (const bool is_reply : {false, true}) {
        const std::string chain = ruleset.who_drops({is_reply, address, device, network});
        if (chain.empty()) continue;
        return fmt::format(
            "the chain \"{0}\" drops {1} every client of {2} on {3}: have it accept packets to and "
            "from that address, for example with `{4}`, and make that last through a boot",
            chain, is_reply ? "the replies to" : "the packets of", address.text(), network,
            commands_to_accept(chain, address));
      }
    }
  }
  return "";
}

}  // namespace understudy::cli
