// The first message on every link: who calls whom, and what for.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace understudy::link {

// Raise it with any change to a message that crosses a link, and make the new member a Since.
extern const uint32_t kProtocolVersion;
// A link speaks the lower of its ends' versions, down to this one. Administration is JSON and is
// let through below it too, so that `status` and `switchover` work during any upgrade.
inline constexpr uint32_t kOldestProtocolVersion = 5;

enum class Purpose : uint8_t {
  kPeerControl,
  kPeerData,
  kGatewayControl,
  kGatewayData,
  kTransfer,
  kAdmin,
  kStrand,  // One more connection for the data link between the same two nodes.
  kJob,
  kGatewayPeer,  // From one gateway to another.
  kRollCall,     // From a replica to whoever is at the address of a peer's seat.
};

inline bool is_control(Purpose purpose) {
  return purpose == Purpose::kPeerControl || purpose == Purpose::kGatewayControl;
}

inline bool can_speak(uint32_t version, Purpose purpose) {
  return version >= kOldestProtocolVersion || purpose == Purpose::kAdmin;
}

// Only these may use lanes.
inline bool carries_bulk(Purpose purpose) {
  return purpose == Purpose::kPeerData || purpose == Purpose::kGatewayData ||
         purpose == Purpose::kStrand || purpose == Purpose::kTransfer;
}

// The far end of these may be a blocking Client, which is silent while it works.
inline bool is_unhurried(Purpose purpose) {
  return purpose == Purpose::kAdmin || purpose == Purpose::kTransfer;
}
inline constexpr Duration kUnhurriedPatience = 60s;

// This layout is the same in every version.
struct Hello {
  Purpose purpose = Purpose::kAdmin;
  std::string group;  // Empty when the receiver is a gateway.
  std::string sender;
  std::string receiver;
  uint32_t version = kProtocolVersion;  // The newest that the sender speaks.
};

}  // namespace understudy::link
