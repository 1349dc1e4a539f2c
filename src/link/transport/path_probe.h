// Times a bare TCP handshake. The two kernels do it alone, so busy programs cannot make a short
// path look long.
#pragma once

#include <optional>

#include "link/transport/socket.h"

namespace understudy::link {

class PathProbe {
 public:
  // Call it regularly while an answer is wanted. It returns each handshake's round trip once, and
  // rests before the next.
  std::optional<Duration> poll(Endpoint address, Instant now) {
    if (!socket_ && now >= next_at_) socket_ = start_connecting(address);
    if (!socket_ || is_connecting(socket_.get())) return std::nullopt;
    next_at_ = now + kRest;
    return round_trip_of(std::exchange(socket_, {}).get());
  }

  void cancel() { socket_.reset(); }

 private:
  static constexpr Duration kRest = 200ms;

  Fd socket_;
  Instant next_at_;
};

}  // namespace understudy::link
