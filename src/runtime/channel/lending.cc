// A record is a message's encoding, an offset and a size for each parcel, and the encoding's size.
#include "runtime/channel/lending.h"

#include <cstring>
#include <mutex>

namespace understudy::runtime {
namespace {

constexpr size_t kMostKeptCapacity = kMiB;

ByteView bytes_of_word(const uint64_t& word) {
  return {reinterpret_cast<const uint8_t*>(&word), sizeof word};
}

uint64_t take_last_word(ByteView& bytes) {
  uint64_t word = 0;
  if (bytes.size() < sizeof word) throw DecodeError("a record is cut short");
  std::memcpy(&word, bytes.last(sizeof word).data(), sizeof word);
  bytes = bytes.first(bytes.size() - sizeof word);
  return word;
}

SharedBytes in_pool(SharedBytes bytes) {
  if (process_pool().offset_of(bytes)) return bytes;
  Buffer copy(bytes.size());
  copy.append(bytes);
  return copy.share();
}

}  // namespace

void Lender::write_encoded() {
  const uint64_t size = encoded_.size();
  bytes_sent_ += size;
  for (const Pieces& attachment : attachments_) {
    const SharedBytes& bytes = lent_[parcels_++] = in_pool(attachment.joined());
    Writer{encoded_}(*process_pool().offset_of(bytes), bytes.size());
    bytes_sent_ += bytes.size();
  }
  attachments_.clear();
  append(encoded_, bytes_of_word(size));
  messages_.write(encoded_);
  if (encoded_.capacity() > kMostKeptCapacity) encoded_ = Bytes();
}

void Lender::collect_returns() {
  while (!lent_.empty() && !returns_.empty()) {
    ByteView record = returns_.read();
    if (lent_.erase(take_last_word(record)) == 0) throw DecodeError("a return is garbled");
  }
}

struct Borrower::Shared {
  Shared(std::shared_ptr<Conduit> from, std::shared_ptr<PeerPool> pool)
      : conduit(std::move(from)), peer(std::move(pool)), returns(conduit->returns) {}

  // This wakes nobody: the lender looks when it next has other work.
  void give_back(uint64_t parcel) {
    const std::lock_guard lock(mutex);
    returns.write(bytes_of_word(parcel));
    returns.publish();
  }

  std::shared_ptr<Conduit> conduit;
  std::shared_ptr<PeerPool> peer;
  std::mutex mutex;
  QueueWriter returns;
};

Borrower::Borrower(std::shared_ptr<Conduit> conduit, std::shared_ptr<PeerPool> peer)
    : shared_(std::make_shared<Shared>(std::move(conduit), std::move(peer))),
      messages_(shared_->conduit->messages, *shared_->peer) {}

ByteView Borrower::read_encoded(std::vector<SharedBytes>& attachments) {
  ByteView record = messages_.read();
  const uint64_t size = take_last_word(record);
  if (size > record.size()) throw DecodeError("a size is garbled");
  bytes_received_ += size;
  for (Reader parcels(record.subspan(size)); !parcels.empty();) {
    const auto offset = parcels.read<uint64_t>();
    const ByteView bytes = shared_->peer->at(offset, parcels.read<uint64_t>());
    const auto give_back = [shared = shared_, parcel = parcels_++](const void*) {
      shared->give_back(parcel);
    };
    attachments.emplace_back(std::shared_ptr<const void>(bytes.data(), give_back), bytes);
    bytes_received_ += bytes.size();
  }
  shared_->conduit->bytes_received.store(bytes_received_, std::memory_order_relaxed);
  return record.first(size);
}

}  // namespace understudy::runtime
