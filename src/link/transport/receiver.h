// The incoming direction of a socket: it receives, decrypts, and cuts the stream into messages.
//
// The loop does that itself, or lends the receiver to a lane, which leaves whole messages in an
// inbox. The lane gives it back when the bulk has passed, the inbox is full, the loop asks for it,
// or the stream ends.
#pragma once

#include <functional>
#include <mutex>

#include "base/event_loop.h"
#include "link/transport/bulk_meter.h"
#include "link/transport/frames.h"
#include "link/transport/lanes.h"
#include "link/transport/tls.h"

namespace understudy::link {

class Receiver : public Lanes::Job {
 public:
  static constexpr size_t kBytesPerRead = 256 * kKiB;
  // An inbox passes this by one read and one message at most.
  static constexpr size_t kFullInbox = 2 * kMiB;

  // Returns whether to go on. If not, the receiver is of no further use.
  using Deliver = std::function<bool(const Message&)>;

  struct Inbox {
    std::vector<KeptMessage> messages;
    size_t bytes = 0;
    bool given_back = false;
  };

  // `collect` is posted to the loop when take_inbox() has news.
  Receiver(std::shared_ptr<const Fd> socket, std::shared_ptr<Tls> tls, EventLoop& loop,
           std::function<void()> collect);

  Instant heard_at() const { return heard_at_; }

  // These three are for when no lane has it. read() makes one system call, and returns whether
  // that filled `scratch`.
  bool read(MutableBytes scratch, const Deliver& deliver);
  bool is_bulk(Instant now) const { return meter_.is_bulk(now); }
  // Why nothing more will come.
  const std::optional<std::string>& ending() const { return ending_; }

  // While this is set, a lane reads nothing, and gives the receiver back.
  void recall(bool recalled) { recalled_ = recalled; }
  Inbox take_inbox();
  // Nothing more is posted.
  void close();

 private:
  bool take_turn() override;
  void decrypt(ByteView wire, const Deliver& deliver);
  bool hand_over(bool keep_reading);

  const std::shared_ptr<const Fd> socket_;
  const std::function<void()> collect_;
  std::atomic<Instant> heard_at_;
  std::atomic<bool> recalled_ = false;

  std::mutex mutex_;
  EventLoop* loop_;
  Inbox inbox_;

  // These belong to whichever thread has the receiver.
  const std::shared_ptr<Tls> tls_;
  FrameReader frames_;
  BulkMeter meter_;
  std::vector<KeptMessage> kept_;
  std::optional<std::string> ending_;
};

}  // namespace understudy::link
