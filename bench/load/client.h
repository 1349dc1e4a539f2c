// One connection, which is never made again. It paces operations, matches replies to requests and
// times them. A protocol derives from it, and supplies the operations and their checks.
//
// A pause is the time from a request to its whole reply, or to now if none has come. A slow reader
// counts only the time that it spent trying to read from an empty socket.
#pragma once

#include <list>
#include <map>

#include "base/fd.h"
#include "load/model.h"
#include "load/tally.h"
#include "load/task.h"
#include "load/workload.h"

namespace understudy::load {

class Cell;

struct Pause {
  Instant start;
  Duration length{};
  bool probed = false;  // The client's own TCP was measuring the path.
};

struct ClientRecord {
  size_t target = 0;
  Role role = Role::kIdle;
  Duration worst_pause{};
  Instant pause_start;
  std::map<int64_t, Pause> worst_by_second;  // In which it began. Only `in_detail`.
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  size_t unanswered = 0;
};

class Client {
 public:
  enum class Stage : uint8_t { kNew, kOpening, kOpen, kVerifying, kVerified, kLost };

  struct Frame {
    size_t size = 0;  // Zero while incomplete.
    uint16_t tag = 0;
    bool awaited = true;  // If not, the protocol has dealt with it.
  };

  // The reply is valid until the coroutine next waits.
  struct NextReply : std::suspend_always {
    Client* client;
    uint16_t tag;

    void await_suspend(std::coroutine_handle<> waiter) const { client->enqueue(tag, waiter); }
    ByteView await_resume() const { return client->reply_; }
  };

  Client(Cell& cell, size_t index);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  virtual ~Client() = default;

  void connect();
  void begin_traffic();
  void begin_verifying();
  void on_timer();
  void flush();

  bool lost() const { return stage_ == Stage::kLost; }
  // A rival has got what this client holds. That is right if the server has closed this connection,
  // which the client may not have seen yet. So it is a wrong reply once a later request is
  // answered. False if no request is to come.
  bool dispute(std::string complaint);
  bool busy() const { return !lost() && !operations_.empty(); }
  // Counts the pause under way, if any.
  void note_stall();
  void forget_pauses() { record_.worst_pause = {}; }
  ClientRecord record() const;
  virtual void keep_alive(Instant /*now*/) {}

  // Append requests here.
  Bytes& output();
  // Replies with equal tags are handed out in order.
  NextReply next_reply(uint16_t tag = 0) { return {{}, this, tag}; }
  // Runs an operation beside those under way.
  void launch(Task operation);

  const Workload& workload() const;
  const ClientPlan& plan() const { return plan_; }
  size_t index() const { return index_; }
  // Differs from that of every other client, also of another run.
  uint64_t identity() const;

 protected:
  virtual Frame find_frame(ByteView input) = 0;
  // Sets up the state that must outlive a crash. The cell's first client finishes this before any
  // other starts.
  virtual Task open() = 0;
  virtual bool may_operate() const { return true; }
  virtual Task operate() = 0;
  // Shows, once the traffic has ended, that the connection and its state are still there.
  virtual Task verify() = 0;

  Random& random() { return random_; }

 private:
  struct Waiter {
    uint16_t tag;
    Instant since;
    std::coroutine_handle<> coroutine;
  };

  void enqueue(uint16_t tag, std::coroutine_handle<> waiter);
  void on_ready(uint32_t epoll_events);
  void receive();
  size_t deliver_replies(ByteView input, Instant now);
  void rest_after_reading(Instant now);
  void reap_operations();
  void advance();
  void schedule_arrival();
  void note_pause(Instant since, Instant now);
  void update_interest();
  void lose(uint64_t& counter, Complaints& complaints, std::string_view reason);
  void lose_to(int error);
  void lose_to(const WrongReply& wrong);

  Cell& cell_;
  const ClientPlan& plan_;
  size_t index_;
  Random random_;
  Random arrivals_;
  Stage stage_ = Stage::kNew;
  ClientRecord record_;
  Instant answered_at_;
  Instant probed_at_;  // When a pause last found its own TCP measuring the path.

  Fd socket_;
  uint32_t interest_ = 0;
  Bytes output_;
  size_t output_sent_ = 0;
  bool flush_due_ = false;
  Bytes input_;
  ByteView reply_;
  std::vector<Waiter> waiters_;
  std::list<Task> operations_;
  std::string dispute_;
  Instant disputed_since_ = kNever;

  Instant next_arrival_;
  double credit_ = 0;  // Arrivals that are yet to be started.
  bool resting_ = false;
  Instant reading_since_;
};

}  // namespace understudy::load
