// An SMB 3.0.2 session with one share: its logon, and the header and signature of each message.
#pragma once

#include <functional>

#include "load/client.h"
#include "load/smb_security.h"

namespace understudy::load::smb {

inline constexpr uint16_t kHeaderSize = 64;

enum class Command : uint16_t {
  kNegotiate = 0,
  kSetUpSession = 1,
  kConnectTree = 3,
  kCreate = 5,
  kClose = 6,
  kRead = 8,
  kWrite = 9,
  kLock = 10,
  kList = 14,
  kQuery = 16,
  kSet = 17,
  kBreak = 18,
};

enum class Status : uint32_t {
  kSuccess = 0,
  kPending = 0x103,
  kNoMoreFiles = 0x8000'0006,
  kGoOn = 0xc000'0016,
  kLockRefused = 0xc000'0055,
};

struct Message {
  Fields whole;  // The offsets in a message count from its header's start.

  Status status() const { return whole.at<Status>(8); }
  Command command() const { return whole.at<Command>(12); }
  uint64_t number() const { return whole.at<uint64_t>(24); }
  Fields body() const { return whole.from(kHeaderSize); }
};

class Link {
 public:
  struct Call : Client::NextReply {
    const Link* link;
    Command command;
    Status allowed = Status::kSuccess;

    Call allowing(Status status) const { return {*this, link, command, status}; }
    Message await_resume() const;
  };

  // `on_break` gets the body of each notice that a lease is taken away.
  Link(Client& client, std::function<void(Fields)> on_break)
      : client_(client), on_break_(std::move(on_break)) {}

  Client::Frame find_frame(ByteView input);
  Task log_on();

  template <class... Values>
  Call call(Command command, const Values&... body) {
    return {client_.next_reply(send(command, body...)), this, command};
  }

  // Returns the reply's tag.
  template <class... Values>
  uint16_t send(Command command, const Values&... body) {
    Bytes& out = client_.output();
    const size_t start = out.size();
    put_header(out, command);
    (put(out, body), ...);
    seal(MutableBytes(out).subspan(start));
    return next_number_++;
  }

 private:
  Call set_up_session(ByteView token);
  void put_header(Bytes& out, Command command) const;
  void seal(MutableBytes frame) const;
  void check_signature(ByteView message) const;

  Client& client_;
  std::function<void(Fields)> on_break_;
  uint64_t next_number_ = 0;
  uint64_t session_ = 0;
  uint32_t tree_ = 0;
  Bytes signing_key_;  // Empty while nothing is signed.
};

}  // namespace understudy::load::smb
