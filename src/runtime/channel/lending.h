// One direction of the channel. Small fields of a message are copied. Large ones are lent: the
// receiver reads them in the sender's pool for as long as it likes, and then says that it is done.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/codec.h"
#include "runtime/channel/queue.h"

namespace understudy::runtime {

// In memory that both ends can write to.
struct Conduit {
  Queue messages;
  Queue returns;  // Apart from the other conduit's messages, which may wait for long.
  alignas(64) std::atomic<uint64_t> bytes_received = 0;
};

class Lender {
 public:
  Lender(Conduit& conduit, PeerPool& peer)
      : conduit_(conduit), messages_(conduit.messages), returns_(conduit.returns, peer) {}

  template <class Message>
  void write(const Message& message, uint32_t version = kLatestVersion) {
    encoded_.clear();
    Writer{encoded_, &attachments_, version}(message);
    write_encoded();
  }
  // Returns whether the receiver has been given anything new.
  bool publish() { return messages_.publish(); }
  // Lets go of what the receiver is done with. Throws DecodeError as QueueReader does.
  void collect_returns();

  uint64_t unreceived_bytes() const { return bytes_sent_ - conduit_.bytes_received; }

 private:
  void write_encoded();

  Conduit& conduit_;
  QueueWriter messages_;
  QueueReader returns_;
  Bytes encoded_;
  std::vector<Pieces> attachments_;
  boost::unordered_flat_map<uint64_t, SharedBytes> lent_;  // Numbered in the order of sending.
  uint64_t parcels_ = 0;
  uint64_t bytes_sent_ = 0;
};

class Borrower {
 public:
  // Borrowed bytes keep both arguments alive, and any thread may drop them.
  Borrower(std::shared_ptr<Conduit> conduit, std::shared_ptr<PeerPool> peer);

  bool empty() const { return messages_.empty(); }
  template <class Message>
  Message read(uint32_t version = kLatestVersion) {
    std::vector<SharedBytes> attachments;
    const ByteView encoded = read_encoded(attachments);
    return decode<Message>(encoded, attachments, version);
  }

 private:
  struct Shared;

  ByteView read_encoded(std::vector<SharedBytes>& attachments);

  std::shared_ptr<Shared> shared_;
  QueueReader messages_;
  uint64_t parcels_ = 0;
  uint64_t bytes_received_ = 0;
};

}  // namespace understudy::runtime
