// The file holds the same record twice, because losing it would mean fetching the whole volume.
#include "volume/manifest.h"

#include "base/codec.h"
#include "base/hash.h"

namespace understudy::volume {
namespace {

constexpr const char* kManifestFile = "manifest";
constexpr const char* kDamageFile = "damaged";
constexpr std::string_view kMagic = "understudy manifest";

// The same in every version, so that any program can name the version of a sound file.
struct Envelope {
  std::string magic;
  uint32_t version = 0;
  ByteView body;
  uint64_t checksum = 0;
};

std::optional<Envelope> open_envelope(ByteView copy) {
  try {
    auto envelope = decode<Envelope>(copy);
    if (envelope.magic == kMagic && envelope.checksum == hash_of(envelope.body, envelope.version)) {
      return envelope;
    }
  } catch (const DecodeError&) {
    // As bad as a wrong checksum.
  }
  return std::nullopt;
}

std::optional<Manifest> decode_manifest(ByteView body) {
  try {
    auto manifest = decode<Manifest>(body);
    for (const Part part : kParts) {
      uint64_t blocks = 0;
      for (const uint32_t run : manifest.used[part]) blocks += run;
      if (blocks > UINT32_MAX - 63 || !is_valid_root(manifest.checkpoint.roots[part])) {
        return std::nullopt;
      }
    }
    return manifest;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

void write_manifest(const Folder& folder, const Manifest& manifest) {
  const Bytes body = encode(manifest);
  const Envelope envelope{std::string(kMagic), kFormatVersion, body, hash_of(body, kFormatVersion)};
  Bytes file;
  Writer{file}(envelope, envelope);
  folder->replace(kManifestFile, file);
}

}  // namespace

uint64_t Checkpoint::identity() const {
  return hash_of(encode(*this));
}

bool is_valid_root(const Pointer& root) {
  return root.address == 0 ? root.height == 0 && root.hash == 0 : root.height == kRootHeight;
}

std::optional<Manifest> load_manifest(const Folder& folder) {
  const std::optional<Bytes> file = folder->load(kManifestFile);
  if (!file) return std::nullopt;
  const size_t half = file->size() / 2;
  for (const ByteView copy : {ByteView(*file).first(half), ByteView(*file).last(half)}) {
    const std::optional<Envelope> envelope = open_envelope(copy);
    if (!envelope) continue;
    if (envelope->version < kOldestFormatVersion || envelope->version > kFormatVersion) {
      throw Error(
          "{} has format version {}, and this program reads version {}; run the program that wrote "
          "it, or empty the state folder to rebuild this replica from its peers",
          folder->name(), envelope->version, kFormatVersion);
    }
    if (auto manifest = decode_manifest(envelope->body)) return manifest;
  }
  throw Damaged("{}/{} fails its checksum", folder->name(), kManifestFile);
}

Manifest require_manifest(const Folder& folder) {
  std::optional<Manifest> manifest = load_manifest(folder);
  if (!manifest) throw Damaged("{} holds no checkpoint", folder->name());
  return std::move(*manifest);
}

Manifest manifest_or_blank(const Folder& folder) {
  try {
    return require_manifest(folder);
  } catch (const Damaged&) {
    return {};
  }
}

void save_manifest(const Folder& folder, const Manifest& manifest) {
  folder->exclusively([&] { write_manifest(folder, manifest); });
}

void refresh_manifest(const Folder& folder) {
  folder->exclusively([&] { write_manifest(folder, require_manifest(folder)); });
}

void mark_damage(const Folder& folder, const std::string& what) {
  try {
    folder->replace(kDamageFile, bytes_of(what));
  } catch (const SystemError&) {
    // The damage is the news. Without the marker it will be found again.
  }
}

void report_damage(const Folder& folder, const std::string& what) {
  mark_damage(folder, what);
  throw Damaged("{}", what);
}

std::optional<std::string> known_damage(const Folder& folder) {
  const std::optional<Bytes> marker = folder->load(kDamageFile);
  if (!marker) return std::nullopt;
  return std::string(text_of(*marker));
}

void forget_damage(const Folder& folder) {
  folder->remove(kDamageFile);
  folder->sync_names();
}

}  // namespace understudy::volume
