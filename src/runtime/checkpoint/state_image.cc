#include "runtime/checkpoint/state_image.h"

#include <deque>
#include <mutex>

#include "runtime/carrier/layout.h"
#include "runtime/carrier/shared_heap.h"
#include "runtime/checkpoint/side_by_side.h"
#include "runtime/checkpoint/state.h"
#include "runtime/checkpoint/stored_pages.h"
#include "runtime/host/failure.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

constexpr size_t kLeastRoom = 384 * kKiB;
// They come to 24 MiB.
constexpr size_t kMostRoom = 2340 * kKiB;
constexpr size_t kMostRoomForHost = 8 * kMiB;
// They cost nothing until they are touched, and spare a part that has grown from being moved.
constexpr size_t kAddresses = kGiB;

// Gives an encoding's memory back as it is decoded.
class Consumer : public CodingProgress {
 public:
  explicit Consumer(ByteView encoded) : rest_(encoded) {}
  ~Consumer() override { give_back_pages(rest_); }

  void reached(const uint8_t* position) override {
    const size_t done = position - rest_.data();
    if (done < kLeastRoom) return;
    give_back_pages(rest_.first(done));
    rest_ = rest_.subspan(done - kPageSize);
  }

 private:
  ByteView rest_;
};

// Thousands of processes have millions of regions.
void load_regions(volume::Volume& volume) {
  constexpr size_t kMostParts = 8;
  constexpr size_t kLeastInPart = 100;
  const std::span spaces(AddressSpace::all().begin().get_ptr(), AddressSpace::all().size());
  const size_t parts =
      std::min({spaces.size() / kLeastInPart, CoreBinding::usable_cores(), kMostParts});
  std::mutex volume_mutex;
  side_by_side(spaces, parts, [&](auto part) {
    for (const auto& [id, space] : part) {
      std::unique_lock lock(volume_mutex);
      const Bytes encoded = volume.read_attachment(attachment_of_layout(id));
      lock.unlock();
      const auto layout = decode<SpaceLayout>(encoded);
      space->load_regions(layout.regions);
      for (const PooledRun& run : layout.pooled)
        require_mapped(*space, run.start, run.slots.size() * kPageSize);
    }
  });
}

}  // namespace

StateEncoder::StateEncoder() : most_room_(kMostRoom) {
  bytes_.reserve(kAddresses);
  make_room(0);
}

void StateEncoder::begin(size_t part, Attach attach) {
  attach_ = std::move(attach);
  attached_ = 0;
  most_room_ = part == kHostPart ? kMostRoomForHost : kMostRoom;
  busy_ = 1;
  worker_.submit([this, part] {
    or_fail([&] {
      Writer writer(bytes_, *this);
      save_state_part(part, writer);
    });
    busy_ = 0;
    wake_waiters(busy_);
  });
}

void StateEncoder::finish() {
  while (busy_ != 0) wait_while_equal(busy_, 1);
}

void StateEncoder::reached(const uint8_t*) {
  if (bytes_.size() < most_room_) return;
  touched_ = std::max(touched_, bytes_.size());
  const size_t whole = bytes_.size() - bytes_.size() % volume::kBlockSize;
  attach_(std::exchange(attached_, attached_ + whole), ByteView(bytes_).first(whole));
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<ptrdiff_t>(whole));
}

void StateEncoder::attach_rest() {
  attach_(attached_, bytes_);
  make_room((attached_ + bytes_.size()) * 3 / 2);
}

// Touching new pages during the cut would triple the time to encode.
void StateEncoder::make_room(size_t wanted) {
  const size_t room = std::clamp(wanted, kLeastRoom, most_room_);
  const size_t touched = std::max({touched_, bytes_.size(), room});
  bytes_.resize(touched_ = room);
  give_back_pages({bytes_.data() + room, touched - room});
  bytes_.clear();
}

void restore_state(volume::Volume& volume) {
  std::array<Bytes, kStateParts> encoded;
  std::deque<Consumer> consumers;
  std::vector<Reader> readers;
  for (size_t part = 0; part < kStateParts; ++part) {
    encoded[part] = volume.read_attachment(part);
    readers.emplace_back(encoded[part], consumers.emplace_back(encoded[part]));
    if (part == kSchedulerPart) check_versions(readers.back());
  }
  load_state(readers);
  load_regions(volume);
  finish_loading_objects();
}

}  // namespace understudy::runtime
