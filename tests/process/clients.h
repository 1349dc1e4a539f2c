// Clients of a rig's server, as TCP's events in its log.
#pragma once

#include "tests/process/rig.h"

namespace understudy::runtime {

// The server has an address, at which clients reach its port 7000.
Start with_address(Start start);

class Client {
 public:
  // Both settle the rig afterwards.
  Client(Rig& rig, uint16_t number);
  Ran send(std::string_view text);

 private:
  Rig& rig_;
  uint16_t number_;
  uint64_t sent_ = 0;
};

}  // namespace understudy::runtime
