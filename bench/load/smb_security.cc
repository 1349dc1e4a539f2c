#include "load/smb_security.h"

#include <openssl/evp.h>
#include <openssl/provider.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>

namespace understudy::load::smb {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kMark = "NTLMSSP\0"sv;
constexpr size_t kKeySize = 16;
// Unicode, the target's name, signing, NTLM, extended session security and keys of 128 bits.
constexpr uint32_t kFeatures = 0x2008'0215;

// Its first 128 bits.
Bytes mac(const char* kind, const char* algorithm, ByteView key, ByteView message) {
  Bytes result(EVP_MAX_MD_SIZE);
  expect(
      EVP_Q_mac(nullptr, kind, nullptr, algorithm, nullptr, key.data(), key.size(), message.data(),
                message.size(), result.data(), result.size(), nullptr) != nullptr,
      "OpenSSL has no {} with {}", kind, algorithm);
  result.resize(kKeySize);
  return result;
}

Bytes md4(ByteView message) {
  static const bool kLoaded = OSSL_PROVIDER_try_load(nullptr, "legacy", 1) != nullptr;
  Bytes result(kKeySize);
  expect(kLoaded && EVP_Q_digest(nullptr, "MD4", nullptr, message.data(), message.size(),
                                 result.data(), nullptr) == 1,
         "OpenSSL has no MD4");
  return result;
}

}  // namespace

Bytes widen(std::string_view text) {
  Bytes wide;
  for (const char16_t unit : boost::locale::conv::utf_to_utf<char16_t>(text.begin(), text.end()))
    put(wide, unit);
  return wide;
}

std::string narrow(ByteView text) {
  std::u16string units;
  for (Fields fields(text); !fields.rest().empty();) units += fields.take<char16_t>();
  return boost::locale::conv::utf_to_utf<char>(units);
}

Bytes greeting() {
  return joined(bytes_of(kMark), uint32_t{1}, kFeatures, uint64_t{0}, uint64_t{0});
}

Proof answer(Fields challenge, std::string user, std::string_view password, uint64_t nonce) {
  const Bytes name = widen(user);
  boost::to_upper(user);
  const Bytes user_key = mac("HMAC", "MD5", md4(widen(password)), widen(user));
  const ByteView target =
      challenge.from(challenge.at<uint32_t>(44)).take_bytes(challenge.at<uint16_t>(40));
  constexpr uint64_t kVersion = 0x0101;
  constexpr uint64_t kNoTime = 0;
  const Bytes claim = joined(kVersion, kNoTime, nonce, uint32_t{0}, target, uint32_t{0});
  const Bytes proof = mac("HMAC", "MD5", user_key, joined(challenge.at<uint64_t>(24), claim));

  // The old response, the new one, the domain, the user, the machine and an encrypted key.
  const std::array<Bytes, 6> parts{Bytes(24), joined(proof, claim), {}, name, {}, {}};
  Bytes message = joined(bytes_of(kMark), uint32_t{3});
  uint32_t offset = 64;
  for (const Bytes& part : parts) {
    const auto size = static_cast<uint16_t>(part.size());
    put(message, joined(size, size, offset));
    offset += size;
  }
  put(message, kFeatures);
  for (const Bytes& part : parts) put(message, part);

  // One round of SP 800-108: a counter, a label, a context and the number of bits.
  constexpr std::string_view kPurpose = "\0\0\0\1SMB2AESCMAC\0\0SmbSign\0\0\0\0\x80"sv;
  return {message, mac("HMAC", "SHA256", mac("HMAC", "MD5", user_key, proof), bytes_of(kPurpose))};
}

Bytes signature_of(ByteView message, ByteView signing_key) {
  return mac("CMAC", "AES-128-CBC", signing_key, message);
}

}  // namespace understudy::load::smb
