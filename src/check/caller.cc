#include "check/caller.h"

#include <algorithm>

namespace understudy::check {
namespace {

constexpr uint8_t kWindowScale = 7;
constexpr uint16_t kSegmentSize = 1460;

}  // namespace

Caller::Caller(const tcp::Segment& syn)
    : local_(syn.destination),
      server_(syn.source),
      next_expected_(syn.sequence + 1),
      server_scale_(syn.window_scale.value_or(0)),
      answers_(true) {}

void Caller::receive(const tcp::Segment& segment) {
  was_reset_ |= segment.has(tcp::kRst);
  if (was_reset_ || segment.opens()) return;
  established_ |= answers_;
  if (segment.has(tcp::kSyn)) {
    if (!established_) next_expected_ = segment.sequence + 1;
    established_ = owes_ack_ = true;
    server_scale_ = segment.window_scale.value_or(0);
    send_limit_ = segment.acknowledgment + segment.window;
    return;
  }

  send_limit_ = segment.acknowledgment + (uint32_t{segment.window} << server_scale_);
  const uint32_t seen = next_expected_ - segment.sequence;
  owes_ack_ |= segment.length() > 0 || seen != 0;
  if (seen >= segment.length()) return;
  append(input, segment.payload.subspan(seen));
  input_ended_ |= segment.has(tcp::kFin);
  next_expected_ = segment.sequence + segment.length();
}

void Caller::transmit(Bytes& batch) {
  if (was_reset_) return;
  if (!std::exchange(sent_syn_, true)) send(batch, answers_ ? tcp::kSyn | tcp::kAck : tcp::kSyn);
  if (!established_) return;

  ByteView unsent = output;
  while (!unsent.empty() && static_cast<int32_t>(send_limit_ - next_to_send_) > 0) {
    const size_t size =
        std::min<size_t>({unsent.size(), send_limit_ - next_to_send_, tcp::kMaxPayloadSize});
    send(batch, tcp::kAck | tcp::kPsh, unsent.first(size));
    unsent = unsent.subspan(size);
  }
  output.erase(output.begin(), output.end() - static_cast<ptrdiff_t>(unsent.size()));

  if (resetting && output.empty()) {
    was_reset_ = true;
    return send(batch, tcp::kAck | tcp::kRst);
  }
  if (closing && output.empty() && !std::exchange(sent_fin_, true)) {
    send(batch, tcp::kAck | tcp::kFin);
  }
  if (owes_ack_ || window() / 2 > advertised_) send(batch, tcp::kAck);
}

uint16_t Caller::window() const {
  return (kBuffer - std::min(kBuffer, input.size())) >> kWindowScale;
}

void Caller::send(Bytes& batch, uint8_t flags, ByteView payload) {
  tcp::Segment segment{.source = local_,
                       .destination = server_,
                       .sequence = next_to_send_,
                       .acknowledgment = next_expected_,
                       .flags = flags,
                       .window = advertised_ = window(),
                       .payload = payload};
  if (segment.has(tcp::kSyn)) {
    segment.mss = kSegmentSize;
    segment.window_scale = kWindowScale;
  }
  tcp::append_segment(batch, segment);
  next_to_send_ += segment.length();
  owes_ack_ = false;
}

}  // namespace understudy::check
