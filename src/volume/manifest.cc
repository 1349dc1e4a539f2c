// The file holds the same record twice, because losing it would mean fetching the whole volume.
#include "volume/manifest.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/report.h"

namespace understudy::volume {
namespace {

constexpr const char* kUnfinishedFile = "unfinished";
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

std::optional<Manifest> decode_manifest(const Envelope& envelope) {
  try {
    auto manifest = Reader(envelope.body, {}, envelope.version).read<Manifest>();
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

Bytes seal(ByteView body, uint64_t checksum) {
  return encode(Envelope{std::string(kMagic), kFormatVersion, body, checksum});
}

// A copy fills whole blocks, so that no lost sector holds a part of both. The padding ends the
// body, because every version must be able to open the envelope. Its last byte is varied until the
// checksum takes the room that was left for it.
Bytes padded_copy(Bytes body) {
  body.push_back(0);
  while (const size_t over = seal(body, UINT64_MAX).size() % kBlockSize) {
    body.resize(body.size() + kBlockSize - over);
  }
  for (;; ++body.back()) {
    Bytes copy = seal(body, hash_of(body, kFormatVersion));
    if (copy.size() % kBlockSize == 0) return copy;
  }
}

void write_manifest(const Folder& folder, const Manifest& manifest) {
  const Bytes copy = padded_copy(encode(manifest));
  Bytes file = copy;
  append(file, copy);
  folder->replace(kManifestFile, file);
}

std::array<ByteView, 2> copies_in(ByteView file) {
  return {file.first(file.size() / 2), file.last(file.size() / 2)};
}

}  // namespace

uint64_t Checkpoint::identity() const {
  return hash_of(encode(*this));
}

uint64_t Checkpoint::files_hash() const {
  Bytes bytes;
  Writer{bytes}(index, file_system, roots[kFiles].hash);
  return hash_of(bytes, seed);
}

bool is_valid_root(const Pointer& root) {
  return root.address == 0 ? root.height == 0 && root.hash == 0 : root.height == kRootHeight;
}

std::optional<Manifest> load_manifest(const Folder& folder) {
  const std::optional<Bytes> file = folder->load(kManifestFile);
  if (!file) return std::nullopt;
  for (const ByteView copy : copies_in(*file)) {
    const std::optional<Envelope> envelope = open_envelope(copy);
    if (!envelope) continue;
    if (envelope->version < kOldestFormatVersion || envelope->version > kFormatVersion) {
      throw Error(
          "{} has format version {}, and this program reads version {}; run the program that wrote "
          "it",
          folder->name(), envelope->version, kFormatVersion);
    }
    if (auto manifest = decode_manifest(*envelope)) return manifest;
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

void mend_manifest(const Folder& folder) {
  const Bytes file = folder->load(kManifestFile).value_or(Bytes());
  const auto [first, second] = copies_in(file);
  if (open_envelope(first).has_value() == open_envelope(second).has_value()) return;
  refresh_manifest(folder);
  report_warning("mended {}/{} from its other copy; check this disk", folder->name(),
                 kManifestFile);
}

Manifest load_unfinished(const Folder& folder) {
  const Bytes file = folder->load(kUnfinishedFile).value_or(Bytes());
  const std::optional<Envelope> envelope = open_envelope(file);
  if (!envelope || envelope->version != kFormatVersion) return {};
  return decode_manifest(*envelope).value_or(Manifest());
}

void save_unfinished(const Folder& folder, const Manifest& manifest) {
  folder->replace(kUnfinishedFile, padded_copy(encode(manifest)));
}

void forget_unfinished(const Folder& folder) {
  if (!folder->load(kUnfinishedFile)) return;
  folder->remove(kUnfinishedFile);
  folder->sync_names();
}

void forget_checkpoint(const Folder& folder) {
  folder->exclusively([&] { folder->remove(kManifestFile); });
  folder->sync_names();
}

bool has_manifest(const Folder& folder) {
  return folder->load(kManifestFile).has_value();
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
  const std::string_view text = text_of(*marker);
  if (text.empty() || text.find('\0') != std::string_view::npos) {
    return fmt::format("{}/{} records damage, and cannot be read", folder->name(), kDamageFile);
  }
  return std::string(text);
}

void forget_damage(const Folder& folder) {
  folder->remove(kDamageFile);
  folder->sync_names();
}

}  // namespace understudy::volume
