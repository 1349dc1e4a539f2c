#include "link/transport/keys.h"

#include <fcntl.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <iterator>
#include <sstream>

#include "base/error.h"

namespace understudy::link {
namespace {

// Enough for a mirror of each group of a large fleet, during a rotation.
constexpr off_t kLargestKeyFile = 1 * kMiB;
constexpr std::string_view kMirrorMark = "mirror:";

bool parse_key(const std::string& digits, Key& key) {
  if (digits.size() != 2 * key.secret.size()) return false;
  try {
    boost::algorithm::unhex(digits, key.secret.begin());
    return true;
  } catch (const boost::algorithm::hex_decode_error&) {
    return false;
  }
}

std::vector<std::string> read_words(const Path& file) {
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
  std::istringstream text(plausible ? std::string(text_of(read_file(file))) : "");
  return {std::istream_iterator<std::string>(text), {}};
}

Keys parse_keys(const std::vector<std::string>& words, const Path& file) {
  Keys keys;
  bool valid = true;
  for (const std::string& word : words) valid = valid && parse_key(word, keys.emplace_back());
  if (!valid || keys.empty()) {
    throw Error(
        "{} is not a key file, which has 64 hexadecimal digits a line: copy it again from "
        "another node, or make one with `understudy keygen`",
        file.string());
  }
  return keys;
}

bool is_mirrors(const std::string& word) {
  return word.starts_with(kMirrorMark);
}

std::string mark_for(std::string_view group) {
  return fmt::format("{}{}:", kMirrorMark, group);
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
  const std::vector<std::string> words = read_words(file);
  if (std::ranges::any_of(words, is_mirrors)) {
    throw Error("{} holds a mirror's key, which serves only for `understudy mirror`",
                file.string());
  }
  return parse_keys(words, file);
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

Keys mirror_keys(const Keys& keys, std::string_view group) {
  const std::string purpose = fmt::format("understudy mirror of {}", group);
  Keys derived;
  for (const Key& key : keys) {
    if (!HMAC(EVP_sha256(), key.secret.data(), key.secret.size(), bytes_of(purpose).data(),
              purpose.size(), derived.emplace_back().secret.data(), nullptr)) {
      throw Error("OpenSSL on this host refuses HMAC with SHA-256");
    }
  }
  return derived;
}

Keys load_mirror_keys(const Path& file, std::string_view group) {
  const std::vector<std::string> words = read_words(file);
  if (std::ranges::none_of(words, is_mirrors)) return mirror_keys(parse_keys(words, file), group);
  const std::string mark = mark_for(group);
  std::vector<std::string> own;
  for (const std::string& word : words) {
    if (word.starts_with(mark)) own.push_back(word.substr(mark.size()));
  }
  if (own.empty()) {
    throw Error("{} has no key for group \"{}\": make it again with `understudy keygen --mirror`",
                file.string(), group);
  }
  return parse_keys(own, file);
}

std::string format_mirror_keys(const Keys& keys, std::string_view group) {
  std::string text;
  for (const Key& key : mirror_keys(keys, group)) text += mark_for(group) + format_keys({key});
  return text;
}

}  // namespace understudy::link
