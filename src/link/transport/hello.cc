#include "link/transport/hello.h"

namespace understudy::link {

const uint32_t kProtocolVersion = 5;

}  // namespace understudy::link
