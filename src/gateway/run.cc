// The gateway's main thread: configuration, signals and administration. It touches no packet.
#include "gateway/run.h"
#include "config/reload.h"

#include <algorithm>
#include <future>
#include <list>

#include "base/report.h"
#include "gateway/finder.h"
#include "gateway/observe.h"
#include "gateway/peer_links.h"
#include "gateway/relay_thread.h"
#include "gateway/routes.h"
#include "gateway/turned_away.h"
#include "link/transport/lanes.h"
#include "link/transport/sender_name.h"
#include "service/service.h"

namespace understudy::gateway {
namespace {

constexpr unsigned kMostDefaultThreads = 8;
constexpr Duration kRouteCheckInterval = 1s;
// No failover takes as long.
constexpr Duration kLongestLoss = 1500ms;
// Each group has its own fixed share, so that one group's outage takes nothing from another.
constexpr size_t kHeldBytesForAll = 2 * kGiB;
constexpr size_t kLeastHeldBytes = 4 * kMiB;

unsigned thread_count(const config::Gateway& self) {
  if (self.threads != 0) return self.threads;
  return std::clamp(link::usable_cores() / 2, 1U, kMostDefaultThreads);
}

// Returns why, for the last of them.
std::string leave_out_local_groups(config::Config& config) {
  std::string why;
  std::erase_if(config.groups, [&](const config::Group& group) {
    try {
      check_not_local(group.virtual_address);
      return false;
    } catch (const Error& error) {
      why = fmt::format("it cannot carry {}: {}", group.name, error.what());
      return true;
    }
  });
  return why;
}

class Gateway {
 public:
  Gateway(Finder& finder, const config::Config& config, const std::string& name, const Path& state)
      : finder_(finder),
        name_(name),
        threads_(thread_count(config.gateway(name))),
        keys_(link::load_keys(config.key_file)),
        hub_(loop_, keys_),
        writers_(threads_ > 1 ? threads_ : 0),
        seats_(state) {
    apply(config);
  }

  void run() {
    report_info("gateway \"{}\" carries {} group(s)", name_, placed_.size());
    check_host();
    service::notify_started();
    while (!stopping_) {
      loop_.wait(std::min({hub_.deadline(), next_route_check_, next_review_, next_search_}));
      if (Clock::now() >= next_search_) find_lost_groups(Clock::now());
      if (Clock::now() >= next_review_) review(Clock::now());
      if (Clock::now() >= next_route_check_) check_host();
      hub_.flush(Clock::now());
      callers_.remove_if([](const link::Link& caller) { return !caller.up(); });
    }
    report_info("gateway \"{}\" stops; packets for its addresses are dropped meanwhile", name_);
  }

 private:
  struct Place {
    DualAddress address;
    RelayThread* thread = nullptr;
    std::shared_ptr<Bulletin> bulletin;
    fleet::Founding founding;
    Instant client_heard = Instant::min();
  };

  Standing::Services read_services() {
    Standing::Services services;
    for (const auto& [name, place] : placed_) {
      services[name] = place.bulletin->read(standing_.served_elsewhere(name));
    }
    return services;
  }

  Word answer_peer(const Question& question) {
    const Standing::Services services = read_services();
    const Instant now = Clock::now();
    for (const auto& [group, service] : services) {
      if (service.rests(now) && question.unserved.value.contains(group)) {
        placed_.at(group).thread->wake(group);
      }
    }
    return standing_.answer(question, services, now);
  }

  void review(Instant now) {
    standing_.review(read_services(), peers_.has_peers(), now);
    peers_.turn(now);
    next_review_ = peers_.is_asked() ? now + Standing::kInterval : standing_.next_review(now);
    if (dormant_ == !standing_.gives_up().empty()) return;
    dormant_ = !dormant_;
    next_route_check_ = now;
    if (dormant_) {
      report_warning("gateway \"{}\" gives up its clients: {}", name_, standing_.gives_up());
    } else {
      report_info("gateway \"{}\" takes clients again", name_);
    }
  }

  std::vector<DualAddress> carried_addresses() const {
    std::vector<DualAddress> addresses;
    addresses.reserve(placed_.size());
    for (const auto& [name, place] : placed_) addresses.push_back(place.address);
    return addresses;
  }

  void check_forwarding() {
    const std::string before =
        std::exchange(forwarding_, Forwarding::of_this_host(carried_addresses())).gap();
    const std::string gap = forwarding_.gap();
    if (gap != before && !gap.empty()) report_warning("{}", gap);
    for (auto& [name, place] : placed_) {
      const Service service = place.bulletin->read(standing_.served_elsewhere(name));
      if (std::exchange(place.client_heard, service.client_heard) == service.client_heard) continue;
      if (is_local(service.client)) {
        turned_away_.hear_local_client();
      } else {
        turned_away_.hear_remote_client(interface_towards(service.client));
      }
    }
    turned_away_.review(forwarding_, Clock::now());
  }

  bool is_blocked() const { return forwarding_.is_blocked() && !turned_away_.all_are_local(); }

  std::string obstacle() const {
    if (Clock::now() < steps_aside_until_) return kStepsAside;
    if (is_blocked()) return forwarding_.gap();
    return has_a_route_ || unrouted_.empty() ? "" : unrouted_.begin()->second;
  }

  void restore_device(const DualAddress& address) const {
    const std::string device = Tun::device_name(address);
    Tun::restore_route(address, dormant_);
    if (forwarding_.on_somewhere && !forwards_from(device)) turn_on_forwarding(device);
  }

  // A network manager may flush the routes, take the devices down, or turn forwarding off.
  void check_host() {
    next_route_check_ = Clock::now() + kRouteCheckInterval;
    std::string failure;
    const auto attempt = [&failure](const auto& step) {
      try {
        step();
        return true;
      } catch (const Error& error) {
        failure = error.what();
        return false;
      }
    };
    attempt([this] { beacon_.show(dormant_); });
    attempt([this] { check_forwarding(); });
    unrouted_.clear();
    has_a_route_ = false;
    for (const auto& placed : placed_) {
      const DualAddress& address = placed.second.address;
      const auto is_routed = [&](const IpAddress& one) {
        return interface_towards(one) == Tun::device_name(address);
      };
      if (attempt([&] { restore_device(address); })) {
        has_a_route_ = true;
        continue;
      }
      attempt([&] {
        has_a_route_ |= std::ranges::any_of(address.all(), is_routed);
        if (!std::ranges::all_of(address.all(), is_routed)) unrouted_[placed.first] = failure;
      });
    }
    standing_.set_obstacle(obstacle());
    standing_.set_flaw(unrouted_.empty() ? "" : unrouted_.begin()->second);
    attempt([this] {
      if (may_have_stale_routes_) remove_routes_except(carried_addresses());
      may_have_stale_routes_ = false;
    });
    if (std::exchange(route_failure_, failure) != failure && !failure.empty()) {
      report_error("{}", failure);
    }
  }

  std::set<std::string> lost_groups(Instant now) {
    std::set<std::string> lost;
    for (const config::Group& group : applied_.groups) {
      if (!group.is_placed) continue;
      const Service service =
          placed_.at(group.name).bulletin->read(standing_.served_elsewhere(group.name));
      if (now > service.last + kLongestLoss) lost.insert(group.name);
    }
    return lost;
  }

  void find_lost_groups(Instant now) {
    if (finder_.turn(lost_groups(now), keys_, now)) follow_machines();
    next_search_ = std::min(now + kRouteCheckInterval, finder_.deadline(now));
  }

  void follow_machines() try {
    go_by(finder_.directory().config());
    trouble_.clear();
  } catch (const Error& error) {
    trouble_ = fmt::format("it cannot take file {}: {}", finder_.directory().applied().number,
                           error.what());
    report_error("{}", trouble_);
  }

  void reload() {
    fleet::Directory next = finder_.reread();
    go_by(next.config());
    finder_.go_by(std::move(next));
    trouble_.clear();
    const uint64_t number = finder_.directory().applied().number;
    report_info("reread {}: {} group(s), {} key(s){}", applied_.file.string(), placed_.size(),
                keys_.size(),
                number == 0 ? "" : fmt::format(". It goes by the applied file number {}", number));
  }

  void go_by(const config::Config& next) {
    config::require_same_places(applied_, next);
    link::Keys keys = link::load_keys(next.key_file);
    try {
      apply(next);
    } catch (const Error&) {
      apply(applied_);
      throw;
    }
    keys_ = std::move(keys);
    hub_.set_keys(keys_);
    for (RelayThread& thread : relay_threads_) thread.set_keys(keys_);
    check_host();
    next_search_ = Clock::now();
  }

  void apply(const config::Config& whole) {
    whole.require_ports();
    const config::Gateway& self = whole.gateway(name_);
    config::Config config = config::part_for(whole, self);
    left_out_ = leave_out_local_groups(config);
    // An applied file is the same for all hosts, and no earlier one is left to go by at a start.
    if (!left_out_.empty() && finder_.directory().applied().number == 0)
      throw Error("{}", std::exchange(left_out_, ""));
    if (!left_out_.empty()) report_error("{}", left_out_);
    listen(self);
    peers_.configure(config.gateways);
    may_have_stale_routes_ = true;
    remove_groups_not_in(config);
    for (const config::Group& group : config.groups) {
      const size_t held_bytes = std::clamp(kHeldBytesForAll / config.groups.size(), kLeastHeldBytes,
                                           Core::kDefaultHeldBytes);
      if (!placed_.contains(group.name)) add_group(group);
      RelayThread& thread = *placed_.at(group.name).thread;
      thread.greet_as(link::name_at(name_, addresses_));
      thread.configure(group, finder_.directory().whereabouts_of(group.name), held_bytes);
    }
    applied_ = config;
  }

  void listen(const config::Node& self) {
    if (!listener_ || listener_->address() != self.address) {
      listener_ = std::make_unique<link::Listener>(
          hub_, self.address, "", name_,
          [this](const link::Hello& hello, link::Link link) { admit(hello, std::move(link)); });
    }
    if (std::ranges::count(addresses_, self.address) == 0) addresses_.push_back(self.address);
    if (self.metrics == metrics_address_) return;
    const std::optional<Endpoint> before = metrics_address_;
    try {
      serve_metrics(self.metrics);
    } catch (const Error&) {
      serve_metrics(before);
      throw;
    }
  }

  // The old port goes first, since the new address may overlap it.
  void serve_metrics(std::optional<Endpoint> address) {
    metrics_.clear();
    metrics_address_.reset();
    if (!address) return;
    const auto serve = [&](Ipv4 host) {
      metrics_.emplace_back(loop_, Endpoint{host, address->port},
                            [this] { return observe(name_, status(), standing_); });
    };
    serve(address->address);
    // keepalived asks there, and takes silence for a gateway that hangs.
    if (address->address != INADDR_ANY && address->address != INADDR_LOOPBACK) {
      serve(INADDR_LOOPBACK);
    }
    metrics_address_ = address;
  }

  void remove_groups_not_in(const config::Config& config) {
    std::erase_if(placed_, [&](const auto& placed) {
      const bool kept =
          std::any_of(config.groups.begin(), config.groups.end(), [&](const auto& group) {
            return group.name == placed.first && group.virtual_address == placed.second.address &&
                   finder_.directory().applied().founding_of(group.name) == placed.second.founding;
          });
      if (kept) return false;
      closing_[Tun::device_name(placed.second.address)] = std::async(
          std::launch::async, [](Fd&& device) { device = Fd(); },
          placed.second.thread->remove(placed.first));
      return true;
    });
  }

  void add_group(const config::Group& group) {
    closing_.erase(Tun::device_name(group.virtual_address));  // Waits for it.
    Tun tun(group.virtual_address);
    RelayThread& thread = idlest_thread();
    const auto bulletin = std::make_shared<Bulletin>();
    thread.add(group, std::move(tun), bulletin);
    placed_[group.name] = {group.virtual_address, &thread, bulletin,
                           finder_.directory().applied().founding_of(group.name)};
  }

  RelayThread& idlest_thread() {
    if (relay_threads_.size() < threads_) {
      return relay_threads_.emplace_back(name_, keys_, writers_, seats_,
                                         [this](const std::exception_ptr& error) {
                                           loop_.post([error] { std::rethrow_exception(error); });
                                         });
    }
    std::map<const RelayThread*, size_t> load;
    for (const auto& [name, place] : placed_) ++load[place.thread];
    return *std::min_element(relay_threads_.begin(), relay_threads_.end(),
                             [&](const RelayThread& left, const RelayThread& right) {
                               return load[&left] < load[&right];
                             });
  }

  std::vector<RelayStatus> status() {
    std::vector<RelayStatus> all;
    for (RelayThread& thread : relay_threads_) {
      for (RelayStatus& relay : thread.status()) all.push_back(std::move(relay));
    }
    return all;
  }

  void admit(const link::Hello& hello, link::Link link) {
    if (hello.purpose == link::Purpose::kGatewayPeer) {
      next_review_ = Clock::now();
      return peers_.accept(std::move(link));
    }
    if (hello.purpose != link::Purpose::kAdmin) throw Error("a gateway takes no such call");
    fleet::answer_requests(callers_.emplace_back(std::move(link)),
                           [this](const nlohmann::json& request) { return answer(request); });
  }

  const std::string& trouble() const {
    return !trouble_.empty() ? trouble_ : !left_out_.empty() ? left_out_ : finder_.trouble();
  }

  nlohmann::json answer(const nlohmann::json& request) {
    const std::string operation = request.at("op");
    if (operation == "status") {
      nlohmann::json described =
          describe(status(), standing_,
                   {forwarding_.gap(), is_blocked() || turned_away_.some_are(), unrouted_}, keys_);
      if (!trouble().empty()) described["trouble"] = trouble();
      return described;
    }
    if (operation == "file") return finder_.directory().applied();
    if (operation == "check") {
      const config::Config next = request.at("applied").get<fleet::Applied>().parse(applied_.file);
      config::Config own = config::part_for(next, next.gateway(name_));
      return {{"refusal", leave_out_local_groups(own)}};
    }
    if (operation == "spread" &&
        finder_.adopt(request.at("applied"), request.value("has_majority", false))) {
      follow_machines();
    }
    if (operation == "spread" || operation == "news") {
      const size_t placed = std::ranges::count_if(applied_.groups, &config::Group::is_placed);
      return {{"edition", finder_.directory().applied().edition()},
              {"is_current", finder_.is_current()},
              {"serves", lost_groups(Clock::now()).size() < placed},
              {"trouble", trouble()}};
    }
    if (operation == "find") {
      finder_.hurry();
      next_search_ = Clock::now();
      return nlohmann::json::object();
    }
    if (operation == "step_aside") {
      steps_aside_until_ = Clock::now() + 1s * request.at("seconds").get<uint16_t>();
      standing_.set_obstacle(obstacle());
      return nlohmann::json::object();
    }
    if (operation != "trust") throw Error("a gateway has no operation \"{}\"", operation);
    const std::string group = request.at("group");
    if (placed_.contains(group)) placed_.at(group).thread->forget_what_clients_saw(group);
    return nlohmann::json::object();
  }

  Finder& finder_;
  const std::string name_;
  const unsigned threads_;
  link::Keys keys_;
  config::Config applied_;
  std::vector<Endpoint> addresses_;  // All that it has listened on.
  bool stopping_ = false;
  Instant next_route_check_;
  std::string route_failure_;
  bool may_have_stale_routes_ = true;
  Forwarding forwarding_;
  TurnedAway turned_away_;
  bool has_a_route_ = true;
  std::map<std::string, std::string> unrouted_;
  std::map<std::string, std::future<void>> closing_;  // By device.
  Instant next_review_;
  Instant next_search_;
  std::string trouble_;  // With the applied file.
  std::string left_out_;
  Standing standing_;
  bool dormant_ = false;
  EventLoop loop_;
  service::ServiceSignals signals_{loop_, [this] { stopping_ = true; }, [this] { reload(); }};
  Instant steps_aside_until_;
  link::Hub hub_;
  PeerLinks peers_{hub_, name_, standing_,
                   [this](const Question& question) { return answer_peer(question); }};
  WriterPool writers_;
  SeatStore seats_;
  std::list<RelayThread> relay_threads_;
  std::map<std::string, Place> placed_;
  std::unique_ptr<link::Listener> listener_;
  std::list<link::Link> callers_;
  std::optional<Endpoint> metrics_address_;
  std::list<service::MetricsServer> metrics_;
  Beacon beacon_;  // Last, so that it goes first.
};

}  // namespace

void run(const Path& config_file, const std::string& name, const Path& state) {
  Finder finder(config_file, name, state);
  Gateway gateway(finder, finder.directory().config(), name, state);
  gateway.run();
}

}  // namespace understudy::gateway
