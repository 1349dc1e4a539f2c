// Fetches single blocks of a running group's files. They are asked for by place and hash, so
// whichever replica has one can give it, and none can give another version's.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>

#include "base/position.h"
#include "volume/transfer_protocol.h"

namespace understudy::volume {

using ReplicaSlot = understudy::Slot;  // Not a tree's.

// No replica that may have a block answers.
class Unreachable : public Error {
 public:
  using Error::Error;
};

// The replicas' Sources. Each answers in order. A failure throws an Error.
class Sources {
 public:
  virtual ~Sources() = default;

  virtual void send(ReplicaSlot replica, ByteView request) = 0;
  virtual Bytes receive(ReplicaSlot replica) = 0;
  // Drops the answers that are owed.
  virtual void hang_up(ReplicaSlot replica) = 0;
};

// Keeps requests in flight, and the latest blocks in memory, for any number of checkpoints. Calls
// from several threads take turns.
class Fetcher {
 public:
  // A checkpoint, and the replica that offered it.
  struct Origin {
    Checkpoint checkpoint;
    ReplicaSlot replica = 0;
  };

  explicit Fetcher(Sources& sources) : sources_(sources) {}

  // Has the replica keep those checkpoints readable, and no others for us. False if it fails.
  bool hold(ReplicaSlot replica, std::vector<Index> checkpoints);
  // Likewise, and also its latest one.
  Origin hold_latest(ReplicaSlot replica, std::vector<Index> checkpoints);

  // Hangs up, unless the replica has been asked something since the last such call.
  void let_go(ReplicaSlot replica);

  // Starts to fetch those that are neither here nor on their way.
  void want(const Origin& origin, std::span<const Located> blocks);
  // Checks it. Throws Overtaken if no replica has it any longer, Damaged if it is bad on all that
  // answer, and Unreachable if that cannot be known.
  void read(const Origin& origin, const Located& block, MutableBytes into);

  // Moves whenever blocks that were on their way are given up.
  uint64_t setbacks() const { return setbacks_; }
  uint64_t bytes_fetched() const { return bytes_fetched_; }

 private:
  using Key = std::pair<Place, uint64_t>;
  struct KeyHash {
    size_t operator()(const Key& key) const {
      return key.second + key.first.object + key.first.block;
    }
  };
  struct Batch {
    uint64_t seed = 0;
    std::vector<Located> blocks;
  };

  static Key key_of(const Located& block) { return {block.place, block.pointer.hash}; }
  ByteView get(const Origin& origin, const Located& block);
  Bytes call(ReplicaSlot replica, const Hold& request);
  void ask(ReplicaSlot replica, const Origin& origin, std::span<const Located> blocks);
  void take_answer(ReplicaSlot replica);
  void hang_up(ReplicaSlot replica);
  void give_up_on(ReplicaSlot replica, const Error& error);

  std::mutex mutex_;
  Sources& sources_;
  std::array<std::deque<Batch>, kReplicas> in_flight_;
  std::array<std::string, kReplicas> failures_;  // Empty while it answers.
  std::array<bool, kReplicas> was_asked_{};
  std::array<bool, kReplicas> has_met_damage_{};  // In its last answer.
  boost::unordered_flat_map<Key, ReplicaSlot, KeyHash> awaited_;
  boost::unordered_flat_map<Key, SharedBytes, KeyHash> cache_;  // Parts of the answers.
  std::deque<Key> arrivals_;
  std::atomic<uint64_t> setbacks_ = 0;
  std::atomic<uint64_t> bytes_fetched_ = 0;
};

}  // namespace understudy::volume
