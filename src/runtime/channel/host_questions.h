// What the runtime may ask of the primary's host, and the answers. Answers are logged, so these are
// stored formats.
#pragma once

#include <cerrno>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/file_time.h"
#include "base/ip_address.h"

namespace understudy::runtime {

inline constexpr uint64_t kHostPieceSize = 256 * kKiB;

// Asks what lies along a path, following symbolic links, so that one commit settles a whole lookup.
struct WalkQuestion {
  std::string path;
  bool with_content = false;  // Also wants the first piece of whatever the path ends at.
  uint64_t reached = 0;  // So many of its bytes are free of links, and name what is needed first.
};

struct HostFacts {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  FileTime modified;
  uint64_t identity = 0;  // Differs once the file is changed or replaced, and between hosts.
  uint64_t machine = 0;
  uint64_t file = 0;   // Differs once it is replaced, and between machines.
  std::string target;  // Of a symbolic link.
  Bytes access_acl;
  // A folder's default list. In `data`, all its attributes that the replica may read.
  Since<6, std::map<std::string, Bytes, std::less<>>> folder_xattrs;
};

// The error for what lies under a cover, and is not in the server's own data folders.
inline constexpr int32_t kCovered = EREMOTE;

struct WalkStep {
  std::string path;  // Free of links and dots.
  int32_t error = 0;
  HostFacts facts;
};

// Part of a regular file's bytes, or of a folder's listing: an encoded vector of HostName.
struct Piece {
  int32_t error = 0;
  uint64_t identity = 0;
  uint64_t file = 0;  // As in HostFacts.
  uint64_t total_size = 0;
  Bytes bytes;
};

struct HostName {
  std::string name;
  uint8_t type = 0;  // DT_*
};

struct WalkAnswer {
  uint64_t observer = 0;         // Names the process that answered.
  Duration time{};               // By its clock, since 1970.
  std::vector<WalkStep> steps;   // Without the folders above what was needed first.
  std::optional<Piece> content;  // Of the last step.
};

// Answered by a Piece.
struct PieceQuestion {
  std::string path;
  uint64_t offset = 0;
};

inline constexpr uint16_t kDnsPort = 53;

// That a runtime has open at once.
constexpr size_t most_dns_questions(uint32_t version = kLatestVersion) {
  return version < 6 ? 1024 : 4096;
}

// Answered by the server's reply as it is, by no bytes if it refused, or else by a DnsSilence.
struct DnsQuestion {
  IpAddress server;
  bool over_tcp = false;
  Bytes message;  // Without TCP's length prefix, as is the reply.
};

// Shorter than any reply.
using DnsSilence = Since<6, bool>;

// Over TCP, each message follows its length, in two bytes.
inline Bytes with_dns_length(ByteView message) {
  Bytes framed(2 + message.size());
  boost::endian::store_big_u16(framed.data(), message.size());
  std::ranges::copy(message, framed.begin() + 2);
  return framed;
}

inline std::optional<ByteView> first_dns_message(ByteView stream) {
  if (stream.size() < 2) return std::nullopt;
  const size_t size = boost::endian::load_big_u16(stream.data());
  return stream.size() < 2 + size ? std::nullopt : std::optional(stream.subspan(2, size));
}

// How a name was when it was last looked at, and when what is remembered of it was fetched.
struct Sighting {
  uint64_t observer = 0;
  uint64_t identity = 0;  // Zero if nothing was there.
  Duration time{};        // By the observer's clock.
  Duration monotonic{};   // The server's.

  bool operator==(const Sighting&) const = default;
};

// Asks which of these have changed since.
struct RecheckQuestion {
  std::vector<std::pair<std::string, Sighting>> names;
  Duration monotonic{};
};

struct RecheckAnswer {
  struct News {
    uint32_t place = 0;  // In the question.
    uint64_t identity = 0;
    bool changed = false;  // If not, it merely has another identity for this observer.
  };

  uint64_t observer = 0;
  Duration time{};
  std::vector<News> news;
};

using HostQuestion = std::variant<WalkQuestion, PieceQuestion, DnsQuestion, RecheckQuestion>;

}  // namespace understudy::runtime
