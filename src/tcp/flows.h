// A leader's connections, by their addresses and ports. It holds only each key's hash, since the
// row has the key.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "base/hash.h"
#include "tcp/table.h"

namespace understudy::tcp {

class Flows {
 public:
  Flows(size_t expected, uint64_t seed) : seed_(seed), rows_(expected) {}

  Table::Row* find(const FlowKey& key) const { return row_of({hash(key), &key}); }
  // Without touching the row, so it may be another's.
  Table::Row* guess(const FlowKey& key) const { return row_of({hash(key)}); }
  // Its SYN is on its way through the log.
  bool is_opening(const FlowKey& key) const { return opening_.contains(key); }
  bool contains(const FlowKey& key) const { return find(key) != nullptr || is_opening(key); }
  size_t opening() const { return opening_.size(); }
  size_t size() const { return rows_.size() + opening(); }

  void expect(const FlowKey& key) { opening_.insert(key); }
  void add(Table::Row& row) {
    const FlowKey key = flow_key(row.record.handshake);
    INVARIANT(find(key) == nullptr);
    opening_.erase(key);
    rows_.insert({hash(key), &row});
  }
  void remove(Table::Row& row) { rows_.erase(Entry{hash(flow_key(row.record.handshake)), &row}); }

 private:
  struct Query {
    uint64_t hash = 0;
    const FlowKey* key = nullptr;
  };
  struct Entry {
    uint64_t hash = 0;
    Table::Row* row = nullptr;

    bool operator==(const Entry&) const = default;
    bool operator==(const Query& query) const {
      return hash == query.hash && (!query.key || *query.key == flow_key(row->record.handshake));
    }
  };
  struct Hash {
    using is_transparent = void;
    using is_avalanching = void;
    size_t operator()(const auto& either) const { return either.hash; }
  };

  [[gnu::flatten]] uint64_t hash(const FlowKey& key) const {
    // In whole words, since a load that spans two fresh stores must wait for both.
    const std::array<uint64_t, 3> words{key.peer.high(), key.peer.low(), key.ports};
    return hash_of({reinterpret_cast<const uint8_t*>(&words), sizeof words}, seed_);
  }
  Table::Row* row_of(const Query& query) const {
    const auto found = rows_.find(query);
    return found == rows_.end() ? nullptr : found->row;
  }

  uint64_t seed_;
  boost::unordered_flat_set<Entry, Hash, std::equal_to<>> rows_;
  std::set<FlowKey> opening_;
};

}  // namespace understudy::tcp
