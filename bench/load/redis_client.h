// A Redis connection, and the three kinds that sit idle with state in the server.
#pragma once

#include "load/cell.h"
#include "load/redis_wire.h"

namespace understudy::load::redis {

class Session : public Client {
 public:
  Session(Cell& cell, size_t index) : Client(cell, index), prefix_(cell.plan().name) {}

  // Runs a command for another client, and checks the number that it returns.
  void command_for_other(std::string_view verb, const std::string& key, Content value,
                         int64_t expected) {
    launch(deliver(verb, key, value, expected));
  }

 protected:
  struct Call : NextReply {
    Reply await_resume() const { return Reply(NextReply::await_resume()); }
  };

  Call receive() { return {next_reply()}; }

  template <class... Words>
  Call call(const Words&... words) {
    put_command(output(), words...);
    return receive();
  }

  std::string key(std::string_view kind, size_t number) const {
    return fmt::format("{}:{}:{}", prefix_, kind, number);
  }

  Task operate() override { return ping(); }
  Task ping();
  Task set(std::string key, Content value);
  Task get(std::string key, Content expected);
  Task deliver(std::string_view verb, std::string key, Content value, int64_t expected);

 private:
  Frame find_frame(ByteView input) override { return {reply_size(input)}; }

  const std::string& prefix_;
};

// Leaves a MULTI block open until the end.
class Transaction final : public Session {
 public:
  using Session::Session;

  std::string unwritten_key() const { return key("pending", index()); }

 private:
  Task open() override;
  Task verify() override;

  Content value_{random().next(), 64};
};

// Is always blocked in BLPOP. Its pause runs from the push.
class Consumer final : public Session {
 public:
  Consumer(Cell& cell, size_t index, Session& helper) : Session(cell, index), helper_(helper) {}

  bool waiting() const { return !lost() && !busy(); }
  // Returns what the caller must now push to list().
  Content expect_push();
  const std::string& list() const { return list_; }

 private:
  Task open() override;
  Task verify() override;
  Task pop(Content expected);

  Session& helper_;
  std::string list_ = key("queue", index());
};

// Its pause runs from the publication.
class Subscriber final : public Session {
 public:
  Subscriber(Cell& cell, size_t index, size_t channel)
      : Session(cell, index), channel_(key("channel", channel)) {}

  const std::string& channel() const { return channel_; }
  void expect_message(Content message) { launch(take_message(message)); }

 private:
  Task open() override;
  Task verify() override;
  Task take_message(Content message);

  std::string channel_;
};

}  // namespace understudy::load::redis
