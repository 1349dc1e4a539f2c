#include "link/transport/hello.h"

namespace understudy::link {

const uint32_t kProtocolVersion = 8;

}  // namespace understudy::link
