// What a transfer's sink and source say to each other. The source keeps no state between requests,
// but for which checkpoints it should keep readable, and the preview that it has offered.
#pragma once

#include <variant>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "volume/reader.h"

namespace understudy::volume {

inline constexpr size_t kMostBlocksPerFetch = 128;

// Asks for an Offer.
struct Ask {
  uint32_t format_version = kFormatVersion;
  Index awaited = 0;  // If the committed checkpoint is earlier, the preview of a later one will do.

  void fields(Writer& archive) const { archive(format_version, awaited); }
  void fields(Reader& archive) {
    archive(format_version);
    if (!archive.empty()) archive(awaited);
  }
};

// Asks for Blocks. The answer is an Offer instead if a newer checkpoint has reused any of them.
struct Fetch {
  uint64_t identity = 0;
  std::vector<Located> blocks;  // As the source stores them.
  bool despite_damage = false;  // In the files.
};

// Asks for Loans, from whichever checkpoint the source has.
struct Borrow {
  std::vector<Located> blocks;  // Their addresses mean nothing to it.
  bool search = false;          // For those not in their place, though it may read everything.
  // Sharing or emptying a file moves blocks, so one that is not in its place may be damaged in
  // another. Finding that out reads all of the index.
  bool may_have_moved = false;
};

// Names the checkpoints whose files a reader still needs, the most pressing first.
struct Hold {
  std::vector<Index> checkpoints;
  bool and_latest = false;  // Which is then answered with an Offer. Otherwise with empty Blocks.
};

// Asks for Found: blocks of the files, from the checkpoint with that root or else from the latest.
// So any replica can give what has not changed since.
struct Find {
  Pointer root;
  std::vector<Located> blocks;  // Their addresses mean nothing to it.
};

using Request = std::variant<Ask, Fetch, Borrow, Hold, Find>;

struct Offer {
  uint64_t identity = 0;  // Of the checkpoint, and so also its checksum.
  Checkpoint checkpoint;
  PerPart<uint64_t> blocks{};
  uint64_t blanks = 0;
  bool is_preview = false;  // Its blocks can be fetched, but it may never be committed.

  void fields(Writer& archive) const { archive(identity, checkpoint, blocks, blanks, is_preview); }
  void fields(Reader& archive) {
    archive(identity, checkpoint, blocks, blanks);
    if (!archive.empty()) archive(is_preview);
  }
};

struct Blocks {
  ByteView bytes;                 // Whole blocks, in the order wanted.
  std::vector<uint32_t> damaged;  // Which of them are only zeros, since the source's are bad.
  Duration held{};                // Since the request came to the source.

  void fields(Writer& archive) const { archive(bytes, damaged, held); }
  void fields(Reader& archive) {
    archive(bytes, damaged);
    if (!archive.empty()) archive(held);
  }
};

struct Loan {
  Holding holding = Holding::kOther;
  Bytes block;
};

struct Loans {
  std::vector<Loan> each;  // In the order wanted.
};

struct Found {
  std::vector<ByteView> each;   // In the order wanted. Empty if it is not here.
  bool has_met_damage = false;  // One of those should be.

  void fields(Writer& archive) const { archive(each, has_met_damage); }
  void fields(Reader& archive) {
    archive(each);
    if (!archive.empty()) archive(has_met_damage);
  }
};

// Answers an Ask of another version. It stays the first alternative in every version.
struct OtherVersion {
  uint32_t format_version = kFormatVersion;
};

using Answer = std::variant<OtherVersion, Offer, Blocks, Loans, Found>;

// Replicas, exports and views of any two releases exchange these. A later one may add members at
// the end of each, whose absence must be safe, and this one skips them.
template <class Message>
Message decode_transfer(ByteView bytes) {
  return Reader(bytes).read<Message>();
}

}  // namespace understudy::volume
