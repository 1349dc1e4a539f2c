#include "link/transport/keys.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "base/error.h"

namespace understudy::link {
namespace {

constexpr off_t kLargestKeyFile = 4096;

bool parse_key(const std::string& digits, Key& key) {
  if (digits.size() != 2 * key.secret.size()) return false;
  try {
    boost::algorithm::unhex(digits, key.secret.begin());
    return true;
  } catch (const boost::algorithm::hex_decode_error&) {
    return false;
  }
}

}  // namespace

Key Key::generate() {
  Key key;
  if (RAND_priv_bytes(key.secret.data(), key.secret.size()) != 1) {
    throw Error("OpenSSL cannot produce random bytes");
  }
  return key;
}

std::string Key::fingerprint() const {
  Bytes input = copy_of(bytes_of("understudy key fingerprint"));
  append(input, secret);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(input.data(), input.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

Keys load_keys(const Path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) {
    throw Error(
        "cannot read the cluster's key {0}: {1}; copy it from another node, or for a new "
        "cluster run `understudy keygen {0}`",
        file.string(), std::strerror(errno));
  }
  const bool plausible = S_ISREG(status.st_mode) && status.st_size <= kLargestKeyFile;
  if (plausible && (status.st_mode & S_IRWXO) != 0) {
    throw Error("the cluster's key is open to every user: run `chmod o= {}`", file.string());
  }
  if (faccessat(AT_FDCWD, file.c_str(), R_OK, AT_EACCESS) != 0) {
    throw Error(
        "this user cannot read the cluster's key: use sudo, or for the packaged services run "
        "`chgrp understudy {0}; chmod 640 {0}`",
        file.string());
  }
  std::istringstream words(plausible ? std::string(text_of(read_file(file))) : "");
  Keys keys;
  bool valid = true;
  for (std::string word; valid && words >> word;) valid = parse_key(word, keys.emplace_back());
  if (!valid || keys.empty()) {
    throw Error(
        "{} is not a key file, which has 64 hexadecimal digits a line: copy it again from "
        "another node, or make one with `understudy keygen`",
        file.string());
  }
  return keys;
}

std::string format_keys(const Keys& keys) {
  std::string text;
  for (const Key& key : keys) text += fmt::format("{:02x}\n", fmt::join(key.secret, ""));
  return text;
}

std::vector<Bytes> secrets_of(const Keys& keys) {
  std::vector<Bytes> secrets;
  for (const Key& key : keys) secrets.push_back(copy_of(key.secret));
  return secrets;
}

}  // namespace understudy::link
