#include "volume/fetcher.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/codec.h"

namespace understudy::volume {
namespace {

constexpr size_t kCachedBlocks = 64 * kMiB / kBlockSize;
// Bounds what a replica queues for one reader, and what must arrive before an urgent block.
constexpr size_t kMostAwaited = 8 * kMiB / kBlockSize;

template <class Expected>
Expected expect(ByteView bytes) {
  auto answer = decode_transfer<Answer>(bytes);
  auto* expected = std::get_if<Expected>(&answer);
  if (expected == nullptr) throw DecodeError("a replica's answer is of the wrong kind");
  return std::move(*expected);
}

}  // namespace

bool Fetcher::hold(ReplicaSlot replica, std::vector<Index> checkpoints) try {
  const std::lock_guard lock(mutex_);
  call(replica, {std::move(checkpoints)});
  return true;
} catch (const Unreachable&) {
  return false;
}

void Fetcher::let_go(ReplicaSlot replica) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(was_asked_.at(replica), false)) hang_up(replica);
}

Fetcher::Origin Fetcher::hold_latest(ReplicaSlot replica, std::vector<Index> checkpoints) {
  const std::lock_guard lock(mutex_);
  auto offer = expect<Offer>(call(replica, {std::move(checkpoints), true}));
  return {std::move(offer.checkpoint), replica};
}

Bytes Fetcher::call(ReplicaSlot replica, const Hold& request) try {
  while (!in_flight_.at(replica).empty()) take_answer(replica);
  sources_.send(replica, encode(Request(request)));
  Bytes answer = sources_.receive(replica);
  failures_.at(replica).clear();
  return answer;
} catch (const Error& error) {
  give_up_on(replica, error);
  throw Unreachable("{}", error.what());
}

void Fetcher::want(const Origin& origin, std::span<const Located> blocks) {
  const std::lock_guard lock(mutex_);
  std::vector<Located> lacking;
  boost::unordered_flat_set<Key, KeyHash> listed;
  for (const Located& block : blocks) {
    const Key key = key_of(block);
    if (cache_.contains(key) || awaited_.contains(key)) continue;
    if (listed.insert(key).second) lacking.push_back(block);
  }
  ReplicaSlot replica = origin.replica;
  for (int tries = 0; tries < kReplicas && !failures_.at(replica).empty(); ++tries) {
    replica = (replica + 1) % kReplicas;
  }
  for (size_t first = 0; first < lacking.size() && failures_.at(replica).empty();
       first += kMostBlocksPerFetch) {
    const size_t count = std::min(lacking.size() - first, kMostBlocksPerFetch);
    ask(replica, origin, {&lacking[first], count});
    while (awaited_.size() > kMostAwaited && !in_flight_.at(replica).empty()) take_answer(replica);
  }
}

void Fetcher::read(const Origin& origin, const Located& block, MutableBytes into) {
  const std::lock_guard lock(mutex_);
  std::copy_n(get(origin, block).data(), kBlockSize, into.data());
}

ByteView Fetcher::get(const Origin& origin, const Located& block) {
  const Key key = key_of(block);
  const auto arrives = [&] {
    while (awaited_.contains(key)) take_answer(awaited_.at(key));
    return cache_.contains(key);
  };
  if (arrives()) return cache_.at(key);
  // Those that have failed come last, since they may keep us waiting.
  std::array<ReplicaSlot, kReplicas> order{};
  for (ReplicaSlot i = 0; i < kReplicas; ++i) order.at(i) = (origin.replica + i) % kReplicas;
  std::stable_partition(order.begin(), order.end(),
                        [&](ReplicaSlot slot) { return failures_.at(slot).empty(); });
  bool is_damaged = true;
  for (const ReplicaSlot replica : order) {
    ask(replica, origin, {&block, 1});
    if (arrives()) return cache_.at(key);
    is_damaged &= has_met_damage_.at(replica) || !failures_.at(replica).empty();
  }
  if (std::ranges::none_of(failures_, &std::string::empty)) {
    throw Unreachable("{}", failures_.at(origin.replica));
  }
  if (is_damaged) throw Damaged("a block is damaged on every replica that answers");
  throw Overtaken("no replica that answers still has the files as of log entry {}",
                  origin.checkpoint.index);
}

void Fetcher::ask(ReplicaSlot replica, const Origin& origin, std::span<const Located> blocks) try {
  Batch batch{origin.checkpoint.seed, {blocks.begin(), blocks.end()}};
  sources_.send(replica, encode(Request(Find{origin.checkpoint.roots[kFiles], batch.blocks})));
  for (const Located& block : blocks) awaited_[key_of(block)] = replica;
  was_asked_.at(replica) = true;
  in_flight_.at(replica).push_back(std::move(batch));
} catch (const Error& error) {
  give_up_on(replica, error);
}

void Fetcher::take_answer(ReplicaSlot replica) try {
  const SharedBytes answer(sources_.receive(replica));
  const auto found = expect<Found>(answer);
  const Batch& batch = in_flight_.at(replica).front();
  if (found.each.size() != batch.blocks.size())
    throw DecodeError("a replica's answer is cut short");
  for (size_t i = 0; i < batch.blocks.size(); ++i) {
    const ByteView bytes = found.each[i];
    const Key key = key_of(batch.blocks[i]);
    awaited_.erase(key);
    bytes_fetched_ += bytes.size();
    if (bytes.size() != kBlockSize || !is_sound(bytes, batch.blocks[i].pointer, batch.seed))
      continue;
    if (cache_.emplace(key, answer.share(bytes)).second) arrivals_.push_back(key);
  }
  in_flight_.at(replica).pop_front();
  has_met_damage_.at(replica) = found.has_met_damage;
  failures_.at(replica).clear();
  for (; arrivals_.size() > kCachedBlocks; arrivals_.pop_front()) cache_.erase(arrivals_.front());
} catch (const Error& error) {
  give_up_on(replica, error);
}

void Fetcher::give_up_on(ReplicaSlot replica, const Error& error) {
  failures_.at(replica) = error.what();
  hang_up(replica);
}

void Fetcher::hang_up(ReplicaSlot replica) {
  sources_.hang_up(replica);
  if (!std::exchange(in_flight_.at(replica), {}).empty()) ++setbacks_;
  erase_if(awaited_, [&](const auto& each) { return each.second == replica; });
}

}  // namespace understudy::volume
