// The order in which connections send. Each route has its own queues, so that a full one holds up
// no other. Small flows go first, and bulk ones then take turns. A turn is about one full packet,
// and a flow whose windows cut it short has the rest as soon as they open.
#pragma once

#include <deque>
#include <map>

#include "base/packet_batch.h"
#include "tcp/connection.h"

namespace understudy::tcp {

class Scheduler {
 public:
  // Queues a connection that wants to send, unless it is queued already.
  void add(Connection& connection) {
    if (connection.Link<ToSend>::is_linked()) return;
    Lane& lane = lanes_[connection.outlet()];
    if (!connection.is_bulk()) {
      lane.small.push_back(connection);
    } else if (connection.filing().left_of_turn > 0) {
      lane.bulk.push_front(connection);
    } else {
      lane.bulk.push_back(connection);
    }
    lane.has_news = true;
  }

  static void remove(Connection& connection) { connection.Link<ToSend>::unlink(); }

  // Queues a batch of one packet that no connection sends, unless `limit` bytes of them wait.
  bool add_loose(Route route, Bytes packet, size_t limit) {
    Lane& lane = lanes_[route];
    if (lane.loose_bytes >= limit) return false;
    lane.loose_bytes += packet.size();
    lane.loose.push_back(std::move(packet));
    lane.has_news = true;
    return true;
  }

  // Whether something waits for a route that was not found full.
  bool ready() const {
    return std::any_of(lanes_.begin(), lanes_.end(), [](const auto& entry) {
      return entry.second.has_news && !entry.second.full;
    });
  }

  // Calls `send(connection, batch)` with each connection in its turn, having taken it off its
  // queue. Returns how many loose packets went.
  template <class Send>
  size_t run(const Stack::Outlet& outlet, Send&& send) {
    size_t loose_sent = 0;
    for (auto& [route, lane] : lanes_) {
      lane.full = false;
      while (!lane.small.empty() || !lane.loose.empty() || !lane.bulk.empty()) {
        Pieces* batch = outlet(route);
        lane.full = batch == nullptr;
        if (lane.full) break;
        if (Connection* connection = take_turn(lane)) {
          send(*connection, *batch);
        } else {
          batch->copy(lane.loose.front());
          lane.loose_bytes -= lane.loose.front().size();
          lane.loose.pop_front();
          ++loose_sent;
        }
      }
      lane.has_news = false;
    }
    return loose_sent;
  }

 private:
  using Queue = LinkedList<Connection, ToSend>;

  static constexpr uint16_t kTurn = 48 * kKiB;

  struct Lane {
    Queue small;
    std::deque<Bytes> loose;
    Queue bulk;
    size_t loose_bytes = 0;
    size_t bulk_passed_over = 0;
    bool has_news = false;
    bool full = false;
  };

  // Returns null when it is a loose packet's turn.
  static Connection* take_turn(Lane& lane) {
    // However many small packets there are, bulk flows get a turn this often.
    constexpr size_t kMostPassedOver = 1024;
    const bool bulk = !lane.bulk.empty() && ((lane.small.empty() && lane.loose.empty()) ||
                                             ++lane.bulk_passed_over > kMostPassedOver);
    if (bulk) lane.bulk_passed_over = 0;
    Queue& queue = bulk ? lane.bulk : lane.small;
    if (queue.empty()) return nullptr;
    Connection& connection = queue.front();
    queue.pop_front();
    if (uint16_t& left = connection.filing().left_of_turn; bulk && left == 0) left = kTurn;
    return &connection;
  }

  std::map<Route, Lane> lanes_;
};

}  // namespace understudy::tcp
