#include "fleet/applied.h"

#include "base/hash.h"

namespace understudy::fleet {

Edition Applied::edition() const {
  return {number, hash_of(bytes_of(text))};
}

}  // namespace understudy::fleet
