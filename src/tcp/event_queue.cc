#include "tcp/event_queue.h"

namespace understudy::tcp {
namespace {

constexpr size_t kSlabSize = 4 * kMiB;
constexpr size_t kUsualSize = 256;

}  // namespace

void EventQueue::add_data(StreamId id, event::Data data, Instant due) {
  if (latest_.size() + data.bytes.size() < kLeastAttachment) return add({id, data}, due);
  add({id, event::Data{data.at}}, due);
  announce_last_field(latest_, data.bytes.size());
  move_to_slab(data.bytes);
}

void EventQueue::move_to_slab(ByteView more) {
  const size_t count = latest_.size() + more.size();
  if (count > slab_.room().size()) {
    Buffer larger(std::max(kSlabSize, 2 * (in_slab_ + count)));
    larger.append({slab_.room().data() - in_slab_, in_slab_});
    slab_ = std::move(larger);
  }
  slab_.append(latest_);
  slab_.append(more);
  in_slab_ += count;
  latest_.clear();
}

Events EventQueue::take() {
  due_ = kNever;
  if (in_slab_ == 0) {
    const MutableBytes head_room(latest_.data(), kHeadRoom);
    const SharedBytes whole(std::exchange(latest_, {}));
    latest_.reserve(std::max(whole.size() + whole.size() / 4, kUsualSize));
    latest_.resize(kHeadRoom);
    return {whole.share(ByteView(whole).subspan(kHeadRoom)), head_room};
  }
  move_to_slab({});
  const MutableBytes whole(slab_.room().data() - in_slab_, in_slab_);
  Events events{slab_.share(whole.subspan(kHeadRoom)), whole.first(kHeadRoom)};
  slab_.fill(-slab_.size() % Buffer::kBlockSize);
  // An entry that outgrows the slab is copied to the next.
  if (slab_.room().size() < whole.size()) slab_ = Buffer();
  in_slab_ = 0;
  latest_.resize(kHeadRoom);
  return events;
}

}  // namespace understudy::tcp
