// A blocking client that fills a long path with answers of about half a MiB.
//
// Linux gives one connection a window of a few MB, so it has several. After a loss, a window takes
// many seconds to grow back on such a path. So it asks for little more than the path has lately
// carried in a round trip, which also keeps the queue at the source's disk short.
// journal/far-copy.md has the trials.
#pragma once

#include <deque>
#include <map>

#include "link/transport/link.h"

namespace understudy::cli {

// Every failure throws an Error, and is final.
class WideClient {
 public:
  WideClient(const link::Keys& keys, Endpoint address, const link::Hello& hello);

  void send(Bytes request) { unsent_.push_back(std::move(request)); }
  // In the order of the requests.
  Bytes receive();

 private:
  static constexpr size_t kConnections = 8;

  struct Asked {
    size_t number = 0;
    Instant at;
    size_t answered_before = 0;
  };

  struct Way {
    std::deque<Asked> asked;
    link::Dialer dialer;
  };

  void take(Way& way, ByteView answer);
  Instant deal(Instant now);  // Returns when to call it again.
  void wait_until(const std::function<bool()>& is_done);

  EventLoop loop_;
  link::Hub hub_;
  std::string name_;
  std::string failure_;
  std::deque<Bytes> unsent_;
  std::map<size_t, Bytes> answers_;
  std::array<Way, kConnections> ways_;
  size_t sent_ = 0;
  size_t answered_ = 0;
  size_t taken_ = 0;
  Instant next_at_;
  Instant dealt_at_;
  Duration round_trip_ = Duration::max();  // The quickest answer's.
  std::deque<double> rates_;               // Answers a second, as each of the latest found it.
};

}  // namespace understudy::cli
