#include "link/transport/hello.h"

namespace understudy::link {

const uint32_t kProtocolVersion = 6;

}  // namespace understudy::link
