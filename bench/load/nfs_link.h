// An NFSv4.1 session: its encoding, its setup, and the slots that number its requests.
#pragma once

#include <endian.h>

#include "load/client.h"
#include "load/wire.h"

namespace understudy::load::nfs {

enum class Op : uint32_t {
  kClose = 4,
  kCreate = 6,
  kGetAttributes = 9,
  kGetHandle = 10,
  kLock = 12,
  kUnlock = 14,
  kLookUp = 15,
  kOpen = 18,
  kPutHandle = 22,
  kPutRoot = 24,
  kRead = 25,
  kList = 26,
  kRemove = 28,
  kRename = 29,
  kSaveHandle = 32,
  kWrite = 38,
  kExchangeId = 42,
  kCreateSession = 43,
  kSequence = 53,
  kReclaimComplete = 58,
};

// Bytes whose number both sides know, and which fill whole words.
template <size_t kSize>
using Fixed = std::array<uint8_t, kSize>;

// The operations of one request, each followed by its arguments. An `int` is sent as one word.
class Compound {
 public:
  template <class... Values>
  Compound& add(const Values&... values) {
    (encode(values), ...);
    return *this;
  }

  uint32_t count() const { return count_; }
  ByteView bytes() const { return bytes_; }

 private:
  void encode(int word) { put(bytes_, htobe32(word)); }
  void encode(uint32_t word) { put(bytes_, htobe32(word)); }
  void encode(uint64_t number) { put(bytes_, htobe64(number)); }
  void encode(Op op) {
    ++count_;
    encode(static_cast<uint32_t>(op));
  }
  template <size_t kSize>
  void encode(const Fixed<kSize>& bytes) {
    put(bytes_, bytes);
  }
  void encode(std::string_view text) { encode_sized(bytes_of(text), text.size()); }
  void encode(const Content& content) { encode_sized(content, content.size); }

  void encode_sized(const auto& bytes, uint32_t size) {
    encode(size);
    put(bytes_, bytes);
    bytes_.resize(bytes_.size() + -size % 4);
  }

  Bytes bytes_;
  uint32_t count_ = 0;
};

class Results : public Fields {
 public:
  using Fields::Fields;

  uint32_t word() { return be32toh(take<uint32_t>()); }
  uint64_t number() { return be64toh(take<uint64_t>()); }
  std::string_view text();
  void skip_words(size_t count) { take_bytes(4 * count); }
  // Takes the head of the next result. Returns false if it failed with `allowed`.
  bool enter(Op op, uint32_t allowed = 0);
};

class Link {
 public:
  struct Call : Client::NextReply {
    Link* link;
    std::optional<uint32_t> slot;

    Results await_resume() const;
  };

  explicit Link(Client& client) : client_(client) {}

  static Client::Frame find_frame(ByteView input);
  Task set_up();
  Call call(const Compound& compound);
  Instant last_call() const { return last_call_; }

 private:
  Call send(const Compound& first, const Compound& rest = {});

  Client& client_;
  uint16_t next_tag_ = 0;
  Fixed<16> session_{};
  std::vector<uint32_t> sequences_;  // For each slot.
  std::vector<uint32_t> free_slots_;
  Instant last_call_ = kNever;
};

}  // namespace understudy::load::nfs
