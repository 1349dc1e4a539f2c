// Numbers the IPv4 packets that a router might cut up, as some do in spite of Don't Fragment. A
// client joins the pieces by this number alone, and only TCP's weak checksum would notice a piece
// of another packet (RFC 4963). So all connections to an address count up together, and a number
// returns only after all the others.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/hash.h"
#include "base/time.h"
#include "tcp/keyed_hash.h"
#include "tcp/packet.h"

namespace understudy::tcp {

class Identifications {
 public:
  // A count is kept until at least this many other addresses have been served after it.
  static constexpr size_t kRemembered = 65536;

  // No leader knows where the last one stopped, so each starts every address at random.
  Identifications(uint64_t seed, Instant now)
      : seed_(seed),
        draws_(now.time_since_epoch().count()),
        recent_(0, AddressHash{seed}),
        older_(0, AddressHash{seed}) {}

  // The kernel or the network card gives each further piece of a large segment the next number.
  void number(Segment& segment, size_t payload_size) {
    if (!segment.destination.address.is_v4()) return;
    // Were acknowledgments counted, a neighbour behind the client's NAT could see which of its
    // forged segments drew one, and so find the connection's sequence numbers.
    if (payload_size == 0 && kV4HeaderSize + kTcpHeaderSize + segment.options_size() <= kNeverCut)
      return;
    const size_t pieces = segment.piece_size == 0 || payload_size == 0
                              ? 1
                              : (payload_size + segment.piece_size - 1) / segment.piece_size;
    segment.identification = take(segment.destination.address.v4(), pieces);
  }

  uint16_t take(Ipv4 address, size_t count) {
    auto found = recent_.find(address);
    if (found == recent_.end()) found = remember(address);
    return std::exchange(found->second, static_cast<uint16_t>(found->second + count));
  }

 private:
  static constexpr size_t kNeverCut = 68;  // Every link carries this much whole (RFC 791).

  struct AddressHash {
    uint64_t seed = 0;
    size_t operator()(Ipv4 address) const {
      return hash_of({reinterpret_cast<const uint8_t*>(&address), sizeof address}, seed);
    }
  };
  using Counts = boost::unordered_flat_map<Ipv4, uint16_t, AddressHash>;

  Counts::iterator remember(Ipv4 address) {
    const auto known = older_.find(address);
    const uint16_t next =
        known != older_.end() ? known->second : keyed_hash(seed_, 1, address, draws_++);
    if (recent_.size() == kRemembered) {
      std::swap(recent_, older_);
      recent_.clear();
    }
    return recent_.emplace(address, next).first;
  }

  uint64_t seed_;
  uint64_t draws_;
  Counts recent_;
  Counts older_;
};

}  // namespace understudy::tcp
