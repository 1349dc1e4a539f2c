// The links' AES-128-GCM. OpenSSL uses a processor's wide AES instructions only from 3.1 on, so an
// earlier one is given intel-ipsec-mb's cipher as a provider. Records, nonces and keys remain
// OpenSSL's own work. journal/cipher.md has the figures.
#pragma once

namespace understudy::link {

// The property query that makes OpenSSL fetch the fastest.
const char* cipher_properties();

}  // namespace understudy::link
