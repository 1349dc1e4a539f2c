// Puts back in order what a Bundle has spread over its connections. It does no I/O.
#pragma once

#include <functional>
#include <map>

#include "link/transport/frames.h"

namespace understudy::link {

// A whole message follows it, or else a piece of a stream of frames, as SharedBytes.
struct PartHeader {
  static constexpr uint64_t kPadding = 0;

  uint64_t number = kPadding;
  bool whole = false;

  bool operator==(const PartHeader&) const = default;
};

// To the end that dials, before a Narrowness::Degree. Earlier releases take it for padding.
inline constexpr PartHeader kAskForStrands{PartHeader::kPadding, true};

// Its calls throw DecodeError. If the handler throws, nothing later is delivered.
class Reassembly {
 public:
  explicit Reassembly(std::function<void(const Message&)> handler) : handler_(std::move(handler)) {}

  bool started() const { return next_.has_value(); }
  // Parts may come before this does.
  void start(uint64_t first_number);
  // A part may come more than once.
  void add(const Message& part);
  void reset();

 private:
  struct Early {
    bool whole = false;
    KeptMessage rest;
  };

  void deliver(bool whole, const Message& rest);
  void deliver_early_parts();

  const std::function<void(const Message&)> handler_;
  std::optional<uint64_t> next_;
  std::map<uint64_t, Early> early_;
  size_t early_bytes_ = 0;
  FrameReader frames_;
};

}  // namespace understudy::link
