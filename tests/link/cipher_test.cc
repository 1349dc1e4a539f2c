#include "link/transport/cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <memory>
#include <random>

#include "base/bytes.h"

namespace understudy::link {
namespace {

constexpr int kTagSize = 16;

// Makes the calls that OpenSSL's record layer does.
class Records {
 public:
  Records(const char* properties, const Bytes& key, bool encrypts) : encrypts_(encrypts) {
    EVP_CIPHER* cipher = EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", properties);
    EXPECT_EQ(EVP_CipherInit_ex(context(), cipher, nullptr, key.data(), nullptr, encrypts), 1);
    EVP_CIPHER_free(cipher);
  }

  EVP_CIPHER_CTX* context() { return context_.get(); }

  // In place. The record ends with its tag, or with room for it.
  bool pass(const Bytes& nonce, const Bytes& header, Bytes& record) {
    const int size = static_cast<int>(record.size()) - kTagSize;
    uint8_t* const tag = record.data() + size;
    int count = 0;
    return EVP_CipherInit_ex(context(), nullptr, nullptr, nullptr, nonce.data(), encrypts_) > 0 &&
           (encrypts_ ||
            EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) > 0) &&
           EVP_CipherUpdate(context(), nullptr, &count, header.data(), 5) > 0 &&
           EVP_CipherUpdate(context(), record.data(), &count, record.data(), size) > 0 &&
           count == size && EVP_CipherFinal_ex(context(), tag, &count) > 0 &&
           (!encrypts_ || EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) > 0);
  }

 private:
  const bool encrypts_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

class Cipher : public testing::Test {
 protected:
  Bytes draw(size_t size) {
    Bytes bytes(size);
    for (uint8_t& byte : bytes) byte = random_();
    return bytes;
  }

  std::mt19937 random_{1};
  const Bytes key_ = draw(16);
  Records sender_{cipher_properties(), key_, true};
  Records receiver_{cipher_properties(), key_, false};
};

// Which is what nodes of earlier releases use.
TEST_F(Cipher, AgreesWithOpenSslsOwnAtEverySize) {
  Records reference("provider=default", key_, true);
  for (size_t size = 1; size < 17 * kKiB; size += size < 1600 ? 1 : 1 + random_() % 200) {
    const Bytes nonce = draw(12);
    const Bytes header = draw(5);
    const Bytes plain = draw(size + kTagSize);
    Bytes ours = plain;
    Bytes theirs = plain;
    ASSERT_TRUE(sender_.pass(nonce, header, ours) && reference.pass(nonce, header, theirs));
    ASSERT_EQ(ours, theirs) << size;
    ASSERT_TRUE(receiver_.pass(nonce, header, theirs));
    ASSERT_TRUE(std::equal(plain.begin(), plain.end() - kTagSize, theirs.begin())) << size;
  }
}

TEST_F(Cipher, RefusesEveryFlippedBit) {
  std::array sent{draw(12), draw(5), draw(300)};
  ASSERT_TRUE(sender_.pass(sent[0], sent[1], sent[2]));
  for (size_t part = 0; part < sent.size(); ++part) {
    for (size_t bit = 0; bit < 8 * sent[part].size(); ++bit) {
      std::array changed = sent;
      changed[part][bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(receiver_.pass(changed[0], changed[1], changed[2])) << part << " " << bit;
    }
  }
  EXPECT_TRUE(receiver_.pass(sent[0], sent[1], sent[2]));
}

TEST_F(Cipher, UsesNoNonceTwice) {
  Bytes record = draw(100);
  ASSERT_TRUE(sender_.pass(draw(12), draw(5), record));
  int count = 0;
  EXPECT_LE(EVP_CipherUpdate(sender_.context(), nullptr, &count, record.data(), 5), 0);
  EXPECT_LE(EVP_CipherUpdate(sender_.context(), record.data(), &count, record.data(), 50), 0);
}

}  // namespace
}  // namespace understudy::link
