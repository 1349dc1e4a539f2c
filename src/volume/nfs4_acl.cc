#include "volume/nfs4_acl.h"

#include <boost/endian/conversion.hpp>

namespace understudy::volume {

// After a count, each entry has its type, flags, mask, and a name's length, and then the name.
bool names_someone(ByteView nfs4_acl) {
  constexpr size_t kWord = 4;
  for (size_t at = kWord; at + 4 * kWord <= nfs4_acl.size();) {
    const size_t length = boost::endian::load_big_u32(&nfs4_acl[at + 3 * kWord]);
    const std::string_view who = text_of(nfs4_acl).substr(at + 4 * kWord, length);
    if (who != "OWNER@" && who != "GROUP@" && who != "EVERYONE@") return true;
    at += 4 * kWord + (length + kWord - 1) / kWord * kWord;
  }
  return false;
}

}  // namespace understudy::volume
