// What may go to a name server that `outbound` does not list. It leaves from the replica's own
// address, which that server may trust with updates and whole zones.
#pragma once

#include <boost/endian/conversion.hpp>

#include "base/bytes.h"

namespace understudy::runtime {

// A standard query for one name (RFC 1035, 4.1), perhaps with EDNS's options and a signature.
inline bool is_dns_lookup(ByteView message) {
  constexpr size_t kHeader = 12;
  constexpr size_t kLargest = 1232;
  constexpr uint8_t kLongestLabel = 63;
  constexpr uint16_t kReplyAndOpcode = 0xf800;
  constexpr uint16_t kIxfr = 251;
  constexpr uint16_t kAxfr = 252;
  const auto word = [&](size_t at) { return boost::endian::load_big_u16(&message[at]); };
  if (message.size() <= kHeader || message.size() > kLargest) return false;
  const bool asks_one_thing = word(4) == 1 && word(6) == 0 && word(8) == 0;
  if ((word(2) & kReplyAndOpcode) != 0 || !asks_one_thing) return false;
  size_t root = kHeader;
  while (root < message.size() && message[root] != 0) {
    if (message[root] > kLongestLabel) return false;
    root += 1 + message[root];
  }
  const size_t end = root + 5;
  if (end > message.size() || word(root + 1) == kIxfr || word(root + 1) == kAxfr) return false;
  return word(10) > 0 || end == message.size();
}

}  // namespace understudy::runtime
