#include "fleet/applied.h"

#include "base/hash.h"

namespace understudy::fleet {

Edition Applied::edition() const {
  return {number, hash_of(bytes_of(text), hash_of(bytes_of(Json(foundings).dump())))};
}

uint64_t Applied::founding_of(const std::string& group) const {
  const auto found = foundings.find(group);
  return found == foundings.end() ? 0 : found->second;
}

}  // namespace understudy::fleet
