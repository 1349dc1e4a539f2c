#include "volume/staged.h"

#include "base/hash.h"

namespace understudy::volume {
namespace {

constexpr const char* kStagedFile = "staged";

struct Envelope {
  uint64_t checksum = 0;
  ByteView body;
};

}  // namespace

void save_staged(const Folder& folder, const Staged& staged) {
  const Bytes body = encode(staged);
  folder->replace(kStagedFile, encode(Envelope{hash_of(body), body}));
}

// The commit may remove it in the middle of a read.
std::optional<Staged> load_staged(const Folder& folder) try {
  const std::optional<Bytes> file = folder->load(kStagedFile);
  if (!file) return std::nullopt;
  const auto envelope = decode<Envelope>(*file);
  if (envelope.checksum != hash_of(envelope.body)) {
    throw Error("{}/{} fails its checksum", folder->name(), kStagedFile);
  }
  return Reader(envelope.body).read<Staged>();
} catch (const SystemError& error) {
  if (error.code() != ENOENT) throw;
  return std::nullopt;
}

bool has_staged(const Folder& folder) {
  return folder->load(kStagedFile).has_value();
}

void forget_staged(const Folder& folder) {
  folder->remove(kStagedFile);
}

}  // namespace understudy::volume
