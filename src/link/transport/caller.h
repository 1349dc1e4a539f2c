// Dials until it gets through: when to try again, with which key, and what to tell the operator.
#pragma once

#include "link/transport/connector.h"
#include "link/transport/handshake.h"

namespace understudy::link {

class Caller {
 public:
  // It starts at the next flush. `through` may destroy it.
  Caller(Switchboard& board, Endpoint address, Hello hello,
         std::function<void(Wire::Handle wire)> through);

  // For when the last wire has ended.
  void call_again(const std::string& reason);

  const std::string& failure() const { return failure_; }
  bool refused() const { return !complaint_.empty() && complaint_ == failure_; }

 private:
  void connect(Instant now);
  void shake_hands(Fd socket);
  void succeed(Wire::Handle wire);
  void fail(const Handshake::Failure& failure);
  void refuse(const std::string& reason);
  void retry(const std::string& reason, Duration after);

  Switchboard& board_;
  const Endpoint address_;
  const Hello hello_;
  const std::function<void(Wire::Handle wire)> through_;
  Alarm redial_;
  Connector connector_;
  std::optional<Handshake> handshake_;

  Duration round_trip_{};  // Of the last TCP handshake.
  Instant through_at_;
  size_t keys_refused_ = 0;
  std::string failure_;
  std::string complaint_;
};

}  // namespace understudy::link
