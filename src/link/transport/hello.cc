#include "link/transport/hello.h"

namespace understudy::link {

const uint32_t kProtocolVersion = 7;

}  // namespace understudy::link
