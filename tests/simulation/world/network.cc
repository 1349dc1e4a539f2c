#include "tests/simulation/world/network.h"

#include <algorithm>
#include <cmath>

namespace understudy::simulation {
namespace {

constexpr Duration kResendTimeout = 200ms;
constexpr size_t kSegment = 1448;
// The other losses are followed by a segment that reveals them.
constexpr uint64_t kOneTimeoutIn = 4;

}  // namespace

uint64_t window_under_loss(uint64_t loss_odds) {
  return static_cast<uint64_t>(1.22 * kSegment * std::sqrt(static_cast<double>(loss_odds)));
}

Link::Link(Network& network, End first, End second)
    : network_(network),
      world_(network.world()),
      paths_{&network.between(*first.machine, *second.machine),
             &network.between(*second.machine, *first.machine)},
      sides_{{{std::move(first)}, {std::move(second)}}} {
  world_.after(world_.random.between(0ms, 5ms), [this] { supervise(); });
}

bool Link::touches(const Machine& machine) const {
  return sides_[side_of(machine)].end.machine == &machine;
}

bool Link::is_intact() const {
  return open_ && std::all_of(sides_.begin(), sides_.end(), [](const Side& side) {
           return side.life == side.end.machine->life();
         });
}

bool Link::is_plugged(size_t from) const {
  const std::deque<InFlight>& sent = sides_[from].sent;
  return conditions_from(from).narrowings > 0 && !sent.empty() &&
         sent.front().message.size() >= kSegment;
}

void Link::supervise() {
  const bool reachable = conditions_from(0).cuts == 0 && conditions_from(1).cuts == 0 &&
                         sides_[0].end.machine->is_running() && sides_[1].end.machine->is_running();
  const auto is_willing = [](const Side& side) { return side.end.is_willing(); };
  if (reachable && !is_intact()) {
    std::ranges::all_of(sides_, is_willing) ? connect() : sever();
  }
  if (reachable && !is_plugged(0) && !is_plugged(1)) last_progress_ = world_.now();
  if (world_.now() - last_progress_ > network_.link_timeout) {
    open_ = false;
    for (Side& side : sides_) tell_down(side);
  }
  world_.after(world_.random.between(10ms, 100ms), [this] { supervise(); });
}

void Link::connect() {
  open_ = true;
  ++connection_;
  for (Side& side : sides_) {
    tell_down(side);
    if (side.life != side.end.machine->life()) side.connection = 0;
    side.life = side.end.machine->life();
    side.told_down = false;
    side.sent.clear();
    side.queued = side.delivered = 0;
    side.sent_by = {};
    side.pumping = false;
    side.end.machine->post([&side, connection = connection_] {
      side.connection = connection;
      side.end.on_up();
    });
  }
}

void Link::tell_down(Side& side) {
  if (side.life != side.end.machine->life() || side.told_down) return;
  side.told_down = true;
  side.end.machine->post([&side] {
    side.connection = 0;
    side.end.on_down();
  });
}

void Link::sever() {
  open_ = false;
  for (size_t side = 0; side < sides_.size(); ++side) {
    if (conditions_from(1 - side).cuts == 0) tell_down(sides_[side]);
  }
}

link::Delivery Link::delivery(const Machine& sender) const {
  const Side& side = sides_[side_of(sender)];
  const Side& other = sides_[1 - side_of(sender)];
  const bool is_late = !side.sent.empty() && side.sent.front().due < world_.now();
  return {side.delivered, side.is_up() && is_late && other.paused_in != other.life};
}

void Link::send(const Machine& sender, Bytes message, std::optional<size_t> timed_size) {
  const size_t from = side_of(sender);
  Side& side = sides_[from];
  world_.witness(message);
  if (!side.is_up() || side.connection != connection_) return;
  const Duration delay = transit(from, timed_size.value_or(message.size()));
  side.queued += message.size();
  const Conditions& path = conditions_from(from);
  side.sent.push_back(
      {world_.now() + path.delay + path.jitter, world_.now() + delay, std::move(message)});
  if (!std::exchange(side.pumping, true)) pump_after(delay, from);
}

Duration Link::transit(size_t from, size_t bytes) {
  Conditions& path = conditions_from(from);
  const Duration now = world_.now();
  Duration delay = path.delay + world_.random.between(0us, path.jitter);
  if (world_.random.one_in(path.resend_odds)) delay += kResendTimeout;

  Duration queue = std::clamp(path.busy_until - now, 0ns, path.longest_queue);
  Duration sending = time_for(bytes, path.bytes_per_second);
  path.busy_until = std::max(path.busy_until, now) + sending;
  if (path.loss_odds != 0) {
    const uint64_t window = window_under_loss(path.loss_odds);
    queue = std::min(queue, time_for(window, path.bytes_per_second));
    const Duration round_trip = path.delay + queue + conditions_from(1 - from).delay;
    sending = std::max(sending, time_for(bytes, window * (1s / 1ns) / round_trip.count()));
    delay += loss_delay(path, round_trip, bytes);
  }
  Duration& sent_by = sides_[from].sent_by;
  sent_by = std::max(sent_by, now + queue) + sending;
  return sent_by - now + delay;
}

// A loss inside a message costs a round trip. One at its end, or of a resend, may cost a timeout.
Duration Link::loss_delay(const Conditions& conditions, Duration round_trip, size_t bytes) {
  Random& random = world_.random;
  if (random.below(conditions.loss_odds) > bytes / kSegment) return 0ns;
  const bool is_last = random.one_in(1 + bytes / kSegment);
  Duration delay = round_trip + (is_last && random.one_in(kOneTimeoutIn) ? kResendTimeout : 0ns);
  for (Duration timeout = kResendTimeout; random.one_in(conditions.loss_odds); timeout *= 2) {
    delay += timeout;
  }
  return delay;
}

void Link::pause_reading(const Machine& reader, bool paused) {
  sides_[side_of(reader)].paused_in = paused ? reader.life() : 0;
}

// A new connection does not wait for what the last one was carrying.
void Link::pump_after(Duration delay, size_t from) {
  world_.after(delay, [this, from, connection = connection_] {
    if (connection == connection_) pump(from);
  });
}

void Link::pump(size_t from) {
  Side& side = sides_[from];
  Side& other = sides_[1 - from];
  // What a machine sent before it crashed can still arrive.
  const bool passable =
      open_ && conditions_from(from).cuts == 0 && other.life == other.end.machine->life();
  const bool is_read = other.paused_in != other.life;
  while (passable && is_read && !is_plugged(from) && !side.sent.empty() &&
         side.sent.front().arrival <= world_.now()) {
    Bytes& message = side.sent.front().message;
    side.queued -= message.size();
    side.delivered += message.size();
    other.end.machine->post(
        [&other, message = std::move(message)] { other.end.on_message(message); });
    side.sent.pop_front();
  }
  side.pumping = open_ && !side.sent.empty();
  if (!side.pumping) return;
  const Duration wait = passable && !is_plugged(from) ? side.sent.front().arrival - world_.now()
                                                      : world_.random.between(1ms, kResendTimeout);
  pump_after(is_read ? wait : std::max<Duration>(wait, 1ms), from);
}

Link& Network::connect(Link::End first, Link::End second) {
  return links_.emplace_back(*this, std::move(first), std::move(second));
}

void Network::cut(const Machine& from, const Machine& to, Duration span) {
  world_.trace("{} to {} is cut for {} ms", from.name(), to.name(), to_milliseconds(span));
  Conditions& conditions = between(from, to);
  ++conditions.cuts;
  world_.after(span, [this, &conditions, heals = heals_] {
    if (heals == heals_) --conditions.cuts;
  });
}

void Network::narrow(const Machine& from, const Machine& to, Duration span) {
  world_.trace("{} to {} drops large frames for {} ms", from.name(), to.name(),
               to_milliseconds(span));
  Conditions& conditions = between(from, to);
  ++conditions.narrowings;
  world_.after(span, [&conditions] { --conditions.narrowings; });
}

// It is not sent again if it is lost.
void Network::send_segment(const Machine& from, const Machine& to, World::Task arrived) {
  const Conditions& path = between(from, to);
  Random& random = world_.random;
  if (path.cuts > 0 || random.one_in(path.resend_odds) || random.one_in(path.loss_odds)) return;
  const Duration queue = std::clamp(path.busy_until - world_.now(), 0ns, path.longest_queue);
  world_.after(queue + path.delay + random.between(0us, path.jitter), std::move(arrived));
}

void Network::probe(Machine& from, const Machine& to, World::Task answered) {
  send_segment(from, to, [this, &from, &to, life = from.life(), answered = std::move(answered)] {
    if (!to.kernel_runs()) return;
    send_segment(to, from, [&from, life, answered] {
      if (from.life() == life) from.post(answered);
    });
  });
}

void Network::heal() {
  ++heals_;
  for (auto& [machines, conditions] : paths_) conditions.cuts = 0;
}

void Network::sever_links_of(const Machine& machine) {
  for (Link& link : links_) {
    if (link.touches(machine)) link.sever();
  }
}

void Network::sever_any_link() {
  world_.trace("a link breaks");
  std::next(links_.begin(), static_cast<ptrdiff_t>(world_.random.below(links_.size())))->sever();
}

}  // namespace understudy::simulation
