#include "link/transport/cipher.h"

#include <openssl/opensslv.h>

#if OPENSSL_VERSION_PREREQ(3, 1)

const char* understudy::link::cipher_properties() {
  return "";
}

#else

#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace understudy::link {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

// Only its table of functions is used, so threads may share it.
IMB_MGR* library() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    INVARIANT(made != nullptr);
    init_mb_mgr_auto(made, nullptr);
    INVARIANT(imb_get_errno(made) == 0);
    return made;
  }();
  return manager;
}

// Takes the calls that TLS 1.3 makes for a record, in their order, and refuses all others. So a
// nonce serves once, and no record is accepted without its tag.
class Gcm {
 public:
  ~Gcm() {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&record_, sizeof record_);
  }

  bool start(bool encrypts, ByteView key, ByteView nonce) {
    encrypts_ = encrypts;
    step_ = Step::kIdle;
    has_tag_ = false;
    if (!key.empty()) {
      has_key_ = key.size() == kKeySize;
      if (!has_key_) return false;
      IMB_AES128_GCM_PRE(library(), key.data(), &key_);
    }
    if (nonce.empty()) return true;
    if (nonce.size() != kNonceSize) return false;
    std::memcpy(nonce_.data(), nonce.data(), kNonceSize);
    step_ = Step::kHasNonce;
    return true;
  }

  bool take_header(ByteView header) {
    if (step_ != Step::kHasNonce || !has_key_) return false;
    IMB_AES128_GCM_INIT(library(), &key_, &record_, nonce_.data(), header.data(), header.size());
    step_ = Step::kInRecord;
    return true;
  }

  bool transform(ByteView from, MutableBytes to) {
    if (step_ != Step::kInRecord || to.size() < from.size()) return false;
    if (encrypts_) {
      IMB_AES128_GCM_ENC_UPDATE(library(), &key_, &record_, to.data(), from.data(), from.size());
    } else {
      IMB_AES128_GCM_DEC_UPDATE(library(), &key_, &record_, to.data(), from.data(), from.size());
    }
    return true;
  }

  bool finish() {
    if (std::exchange(step_, Step::kIdle) != Step::kInRecord) return false;
    if (encrypts_) {
      IMB_AES128_GCM_ENC_FINALIZE(library(), &key_, &record_, tag_.data(), kTagSize);
      return has_tag_ = true;
    }
    std::array<uint8_t, kTagSize> computed{};
    IMB_AES128_GCM_DEC_FINALIZE(library(), &key_, &record_, computed.data(), kTagSize);
    return has_tag_ && CRYPTO_memcmp(computed.data(), tag_.data(), kTagSize) == 0;
  }

  bool set(const OSSL_PARAM& parameter) {
    const std::string_view name = parameter.key;
    if (size_t size = 0; name == OSSL_CIPHER_PARAM_AEAD_IVLEN)
      return OSSL_PARAM_get_size_t(&parameter, &size) == 1 && size == kNonceSize;
    if (name != OSSL_CIPHER_PARAM_AEAD_TAG || encrypts_ || !is_tag(parameter)) return false;
    std::memcpy(tag_.data(), parameter.data, kTagSize);
    return has_tag_ = true;
  }

  bool get_tag(OSSL_PARAM& parameter) const {
    return encrypts_ && has_tag_ && is_tag(parameter) &&
           OSSL_PARAM_set_octet_string(&parameter, tag_.data(), kTagSize) == 1;
  }

 private:
  enum class Step : uint8_t { kIdle, kHasNonce, kInRecord };

  static bool is_tag(const OSSL_PARAM& parameter) {
    return parameter.data != nullptr && parameter.data_size == kTagSize;
  }

  alignas(64) gcm_key_data key_{};
  gcm_context_data record_{};
  std::array<uint8_t, kNonceSize> nonce_{};
  std::array<uint8_t, kTagSize> tag_{};
  Step step_ = Step::kIdle;
  bool encrypts_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

// The rest is what provider-cipher(7) asks for.

std::optional<uint64_t> constant_named(std::string_view name) {
  if (name == OSSL_CIPHER_PARAM_IVLEN) return kNonceSize;
  if (name == OSSL_CIPHER_PARAM_KEYLEN) return kKeySize;
  if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN) return kTagSize;
  if (name == OSSL_CIPHER_PARAM_MODE) return EVP_CIPH_GCM_MODE;
  if (name == OSSL_CIPHER_PARAM_BLOCK_SIZE || name == OSSL_CIPHER_PARAM_AEAD ||
      name == OSSL_CIPHER_PARAM_CUSTOM_IV) {
    return 1;
  }
  return std::nullopt;
}

int get_constants(OSSL_PARAM* parameters) {
  for (; parameters->key != nullptr; ++parameters) {
    const std::optional<uint64_t> value = constant_named(parameters->key);
    if (value && OSSL_PARAM_set_uint64(parameters, *value) != 1) return 0;
  }
  return 1;
}

int get_parameters(void* gcm, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return (tag == nullptr || static_cast<Gcm*>(gcm)->get_tag(*tag)) && get_constants(parameters);
}

int set_parameters(void* gcm, const OSSL_PARAM* parameters) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (!static_cast<Gcm*>(gcm)->set(*parameters)) return 0;
  }
  return 1;
}

void* create(void*) {
  return new (std::nothrow) Gcm;
}

void destroy(void* gcm) {
  delete static_cast<Gcm*>(gcm);
}

template <bool kEncrypts>
int start(void* gcm, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
          const OSSL_PARAM* parameters) {
  return static_cast<Gcm*>(gcm)->start(kEncrypts, {key, key ? key_size : 0},
                                       {nonce, nonce ? nonce_size : 0}) &&
         set_parameters(gcm, parameters);
}

int update(void* gcm, uint8_t* to, size_t* count, size_t room, const uint8_t* from, size_t size) {
  *count = size;
  return to == nullptr ? static_cast<Gcm*>(gcm)->take_header({from, size})
                       : static_cast<Gcm*>(gcm)->transform({from, size}, {to, room});
}

int finish(void* gcm, uint8_t*, size_t* count, size_t) {
  *count = 0;
  return static_cast<Gcm*>(gcm)->finish();
}

template <class Function>
OSSL_DISPATCH offer(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void*, int operation, int* is_fleeting) {
  static const std::array functions{
      offer<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, create),
      offer<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, destroy),
      offer<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start<true>),
      offer<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT, start<false>),
      offer<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update),
      offer<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish),
      offer<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants),
      offer<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
      offer<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
      OSSL_DISPATCH{}};
  static const std::array ciphers{OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6",
                                                 "provider=understudy", functions.data(), nullptr},
                                  OSSL_ALGORITHM{}};
  *is_fleeting = 0;
  return operation == OSSL_OP_CIPHER ? ciphers.data() : nullptr;
}

int open_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered,
                  void** context) {
  static const std::array functions{offer<OSSL_FUNC_provider_query_operation_fn>(
                                        OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                    OSSL_DISPATCH{}};
  *offered = functions.data();
  *context = library();
  return 1;
}

}  // namespace

const char* cipher_properties() {
  // On any other processor OpenSSL's is as fast, and it alone runs without AES instructions.
  if (!__builtin_cpu_supports("avx512f") || !__builtin_cpu_supports("vpclmulqdq")) return "";
  static const bool is_loaded =
      OSSL_PROVIDER_add_builtin(nullptr, "understudy", open_provider) == 1 &&
      OSSL_PROVIDER_try_load(nullptr, "understudy", 1) != nullptr;
  INVARIANT(is_loaded);
  return "?provider=understudy";
}

}  // namespace understudy::link

#endif
