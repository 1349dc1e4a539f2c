#include "link/transport/reassembly.h"

namespace understudy::link {

void Reassembly::start(uint64_t first_number) {
  next_ = first_number;
  deliver_early_parts();
}

void Reassembly::add(const Message& part) {
  Reader reader(part.bytes);
  const auto header = reader.read<PartHeader>();
  const Message rest{reader.rest(), part.attachments};
  if (header.number < next_.value_or(PartHeader::kPadding + 1) || early_.contains(header.number)) {
    return;
  }
  if (header.number == next_) {
    deliver(header.whole, rest);
    return deliver_early_parts();
  }
  KeptMessage kept{SharedBytes(copy_of(rest.bytes)),
                   {rest.attachments.begin(), rest.attachments.end()}};
  early_bytes_ += kept.cost();
  if (early_bytes_ > 2 * kMaxMessageSize) throw DecodeError("a part is missing");
  early_[header.number] = {header.whole, std::move(kept)};
}

void Reassembly::reset() {
  next_.reset();
  early_.clear();
  early_bytes_ = 0;
  frames_ = {};
}

void Reassembly::deliver_early_parts() {
  while (const auto early = early_.extract(*next_)) {
    early_bytes_ -= early.mapped().rest.cost();
    deliver(early.mapped().whole, early.mapped().rest.view());
  }
}

void Reassembly::deliver(bool whole, const Message& rest) {
  if (whole) {
    handler_(rest);
  } else {
    const auto piece = rest.as<SharedBytes>();
    for (ByteView left = piece; !left.empty();) {
      left = frames_.fill_from(left);
      while (const std::optional<Message> message = frames_.next()) handler_(*message);
    }
  }
  ++*next_;
}

}  // namespace understudy::link
