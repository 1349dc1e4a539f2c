// Logging on with NTLMv2, and SMB 3.0's signatures.
#pragma once

#include "load/wire.h"

namespace understudy::load::smb {

// UTF-16, from and to UTF-8.
Bytes widen(std::string_view text);
std::string narrow(ByteView text);

// The first message of a logon, which the server answers with a challenge.
Bytes greeting();

struct Proof {
  Bytes message;
  Bytes signing_key;
};

Proof answer(Fields challenge, std::string user, std::string_view password, uint64_t nonce);

// Of a message that has zeros in its place.
Bytes signature_of(ByteView message, ByteView signing_key);

}  // namespace understudy::load::smb
