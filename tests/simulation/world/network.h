// Links between simulated machines, which behave as src/link's do: ordered while they last, no
// faster than their path, late and slower where TCP would resend, stalled by a cut, dropped after a
// silence, and redialled.
#pragma once

#include <array>
#include <deque>
#include <list>
#include <map>
#include <optional>

#include "link/transport/delivery.h"
#include "tests/simulation/world/machine.h"

namespace understudy::simulation {

// One direction between two machines.
struct Conditions {
  Duration delay = 100us;
  Duration jitter = 50us;
  uint64_t resend_odds = 0;  // One message in this many is lost once, and holds up its link.
  int cuts = 0;
  int narrowings = 0;  // While there are any, only small frames pass.

  uint64_t bytes_per_second = 0;  // Shared by its links. Zero for no limit.
  Duration longest_queue{};       // That one link's bytes can make another's wait.
  uint64_t loss_odds = 0;         // For each segment.
  Duration busy_until{};
};

// Mathis's estimate of what a loss-based sender keeps in flight.
uint64_t window_under_loss(uint64_t loss_odds);

class Network;

class Link {
 public:
  struct End {
    Machine* machine = nullptr;
    std::function<void()> on_up;
    std::function<void()> on_down;
    std::function<void(ByteView)> on_message;
    std::function<bool()> is_willing = [] { return true; };  // To dial, or to accept.
  };

  Link(Network& network, End first, End second);

  bool is_up_at(const Machine& machine) const { return sides_[side_of(machine)].is_up(); }
  uint64_t queued_bytes(const Machine& sender) const { return sides_[side_of(sender)].queued; }
  link::Delivery delivery(const Machine& sender) const;
  // Dropped unless the link is up at the sender's end.
  // It takes as long as `timed_size` bytes would, if that is given.
  void send(const Machine& sender, Bytes message, std::optional<size_t> timed_size = {});
  // What is sent to that end then stays queued at the other. It lasts until a crash.
  void pause_reading(const Machine& reader, bool paused);
  // Both ends are told, as by a reset, if they can be reached.
  void sever();
  bool touches(const Machine& machine) const;

 private:
  struct InFlight {
    Duration due;  // On a path that is only long.
    Duration arrival;
    Bytes message;
  };

  struct Side {
    End end;
    uint64_t life = 0;        // Of the machine, when it joined the connection.
    uint64_t connection = 0;  // The one that its loop believes to be up, or zero.
    std::deque<InFlight> sent;
    uint64_t queued = 0;
    uint64_t delivered = 0;
    Duration sent_by{};      // When the last of them will have left.
    uint64_t paused_in = 0;  // The machine's life in which it does not read, if any.
    bool pumping = false;
    bool told_down = true;

    bool is_up() const { return connection != 0 && life == end.machine->life(); }
  };

  size_t side_of(const Machine& machine) const { return sides_[0].end.machine == &machine ? 0 : 1; }
  Conditions& conditions_from(size_t side) const { return *paths_[side]; }
  bool is_intact() const;
  bool is_plugged(size_t from) const;
  void supervise();
  void connect();
  void tell_down(Side& side);
  Duration transit(size_t from, size_t bytes);
  Duration loss_delay(const Conditions& conditions, Duration round_trip, size_t bytes);
  void pump_after(Duration delay, size_t from);
  void pump(size_t from);

  Network& network_;
  World& world_;
  std::array<Conditions*, 2> paths_;
  std::array<Side, 2> sides_;
  uint64_t connection_ = 0;
  bool open_ = false;
  Duration last_progress_{};
};

class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  World& world() const { return world_; }
  Link& connect(Link::End first, Link::End second);
  Conditions& between(const Machine& from, const Machine& to) { return paths_[{&from, &to}]; }
  void cut(const Machine& from, const Machine& to, Duration span);
  void narrow(const Machine& from, const Machine& to, Duration span);
  // As link::KernelProbe. `answered` runs in the loop of `from`.
  void probe(Machine& from, const Machine& to, World::Task answered);
  // Ends every cut now.
  void heal();
  // As when a process dies and its kernel closes its sockets.
  void sever_links_of(const Machine& machine);
  void sever_any_link();

  Duration link_timeout = 1s;

 private:
  void send_segment(const Machine& from, const Machine& to, World::Task arrived);

  World& world_;
  std::list<Link> links_;
  // Ordered by address, which differs from run to run: nothing may depend on the order.
  std::map<std::pair<const Machine*, const Machine*>, Conditions> paths_;
  uint64_t heals_ = 0;
};

}  // namespace understudy::simulation
